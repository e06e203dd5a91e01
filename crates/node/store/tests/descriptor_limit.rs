//! Exhausted file descriptors. The limit applies to the process, so this test has its own binary.

#[allow(dead_code)]
#[path = "store/fixture.rs"]
mod fixture;

use coravel_store::{Presence, StoreError};
use coravel_types::DiskHealth;
use fixture::{Fixture, Projection};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

#[tokio::test]
async fn exhausted_descriptors_are_neither_absence_nor_damage() {
    for Fixture {
        store,
        directory: _directory,
        ..
    } in Fixture::create_on_disk_and_tmpfs()
    {
        let [stored, new] = [1, 2].map(|counter| Projection::generate(counter, 1000, 1));
        stored.upload_to(&store).await.unwrap();
        let limit = getrlimit(Resource::Nofile);
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: Some(0),
                ..limit
            },
        )
        .unwrap();
        for _ in 0..20 {
            assert!(matches!(
                stored.read_from(&store).await,
                Err(StoreError::TooManyOpenFiles)
            ));
            assert!(matches!(
                new.upload_to(&store).await,
                Err(StoreError::TooManyOpenFiles)
            ));
        }
        let presences = store
            .stat_projections(vec![stored.header, new.header])
            .await
            .unwrap();
        assert_eq!(presences, [Presence::Stored, Presence::Absent]);
        setrlimit(Resource::Nofile, limit).unwrap();

        assert_eq!(store.take_damage_reports(), Default::default());
        assert_eq!(store.get_status().health, DiskHealth::Healthy);
        stored.read_from(&store).await.unwrap();
        new.upload_to(&store).await.unwrap();
    }
}
