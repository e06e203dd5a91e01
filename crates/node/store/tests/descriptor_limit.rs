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
    for fixture in Fixture::create_on_disk_and_tmpfs().await {
        let [stored, new] = [1, 2].map(|counter| Projection::generate(counter, 1000, 1));
        stored.upload_to(&fixture.store).await.unwrap();
        // The extent is not open after a restart.
        let Fixture {
            store,
            directory: _directory,
            ..
        } = fixture.reopen_store().await;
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
        let stat = || store.stat_projections(vec![stored.header, new.header]);
        assert!(matches!(stat().await, Err(StoreError::TooManyOpenFiles)));
        setrlimit(Resource::Nofile, limit).unwrap();
        assert_eq!(stat().await.unwrap(), [Presence::Stored, Presence::Absent]);

        assert_eq!(store.take_damage_reports(), Default::default());
        assert_eq!(store.get_status().health, DiskHealth::Healthy);
        stored.read_from(&store).await.unwrap();
        new.upload_to(&store).await.unwrap();
    }
}
