//! A listener that runs out of file descriptors. The limit is per process, so this test has its own.

use coravel_pki::TestCluster;
use coravel_runtime::Executors;
use coravel_transport::{Endpoint, StreamOptions};
use coravel_types::Identity;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::{fs::File, net::TcpListener, time::Duration};

#[tokio::test]
async fn listener_survives_exhausted_descriptors() {
    let credentials = TestCluster::new().issue_credentials(Identity::Admin);
    let endpoint = Endpoint::new(credentials, Executors::from_current_runtime()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let _unaccepted = std::net::TcpStream::connect(&address).unwrap();
    let limit = Rlimit {
        current: Some(64),
        ..getrlimit(Resource::Nofile)
    };
    setrlimit(Resource::Nofile, limit).unwrap();
    let files: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();

    let mut serving = Box::pin(endpoint.serve_streams(listener, async |mut stream| {
        stream.send_message("reply").await.unwrap();
    }));
    let result = tokio::time::timeout(Duration::from_millis(100), &mut serving).await;
    assert!(result.is_err(), "the listener ended with {result:?}");
    drop(files);

    let call = async {
        let stream = endpoint.open_stream(Identity::Admin, &address, StreamOptions::default());
        stream.await?.receive_message::<String>().await
    };
    tokio::select! {
        result = serving => panic!("the listener ended with {result:?}"),
        reply = call => assert_eq!(reply.unwrap(), "reply"),
    }
}
