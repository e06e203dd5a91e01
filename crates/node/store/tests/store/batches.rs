//! Batched reads and verified records.

use crate::fixture::{Fixture, GROUP, Projection};
use coravel_store::{Corruption, StoreError};
use coravel_types::{BatchItem, GroupId, WorkClass};

#[tokio::test]
async fn batch_yields_items_in_order_with_an_error_per_item() {
    let fixture = Fixture::new();
    let projections = [3, 1, 4, 2].map(|counter| Projection::generate(counter, 100_000, 1));
    let absent = projections[2].get_id();
    let stored = projections.iter().rev().filter(|it| it.get_id() != absent);
    let records = stored.map(|it| it.build_record(&fixture.store).unwrap());
    let append = (fixture.store).append_batch(GROUP, records.collect(), WorkClass::Repair);
    append.await.unwrap();

    let items = projections.each_ref().map(|projection| BatchItem {
        segment: projection.get_descriptor(),
        stripes: 2..5,
    });
    let mut batch = fixture.store.read_batch(&items, WorkClass::Repair, 1 << 20);
    for projection in &projections {
        match batch.open_next().await.unwrap() {
            Ok(reader) => {
                let blocks = reader.read_blocks(2..5).await.unwrap();
                assert_eq!(reader.get_header(), projection.header);
                assert!(blocks[..] == projection.get_blocks(2..5)[..]);
            }
            Err(StoreError::NotFound) => assert_eq!(projection.get_id(), absent),
            Err(error) => panic!("{error}"),
        }
    }
    assert!(batch.open_next().await.is_none());
}

#[tokio::test]
async fn only_a_whole_record_with_the_catalogs_digest_is_verified() {
    let fixture = Fixture::new();
    let [projection, forgery] = [1, 2].map(|seed| Projection::generate(1, 50_000, seed));
    let all = projection.get_stripes();
    for (source, stripes, digests, mask) in [
        (&forgery, all.clone(), forgery.digests, 0),
        (&forgery, all.clone(), projection.digests, 0),
        (&projection, 0..all.end - 1, projection.digests, 0),
        (&projection, all.clone(), projection.digests, 1),
    ] {
        let mut record = fixture.store.create_record(projection.header).unwrap();
        (record.append_blocks(&source.get_blocks(stripes), |_, block| block[0] ^= mask)).unwrap();
        let error = record.verify(&projection.get_descriptor(), digests).err();
        assert!(
            matches!(
                error,
                Some(StoreError::Corrupt {
                    cause: Corruption::Digest,
                    ..
                })
            ),
            "{error:?}"
        );
    }

    let records = vec![projection.build_record(&fixture.store).unwrap()];
    let append = (fixture.store).append_batch(GroupId(0), records, WorkClass::Repair);
    assert!(matches!(
        append.await,
        Err(StoreError::InvalidArgument { .. })
    ));
}
