//! Measures plain TCP and tokio-rustls on loopback, for comparison with `link_benchmark pair
//! --concurrency 1` in the same run. Each end has one thread.

use anyhow::Result;
use rustix::time::{ClockId, clock_gettime};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::{ClientConfig, RootCertStore, ServerConfig, pki_types::PrivateKeyDer};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::{TlsAcceptor, TlsConnector};

const MESSAGE_SIZE: usize = 256 << 10;
const MESSAGE_COUNT: usize = 8192;

async fn send_messages(mut stream: impl AsyncWrite + Unpin) -> Result<()> {
    let message = vec![1; MESSAGE_SIZE];
    for _ in 0..MESSAGE_COUNT {
        stream.write_all(&message).await?;
    }
    Ok(stream.flush().await?)
}

async fn receive_messages(name: &str, mut stream: impl AsyncRead + Unpin) -> Result<()> {
    let get_cpu_time = || Duration::try_from(clock_gettime(ClockId::ProcessCPUTime));
    let (initial_cpu_time, started_at) = (get_cpu_time()?, Instant::now());
    let mut message = vec![0; MESSAGE_SIZE];
    for _ in 0..MESSAGE_COUNT {
        stream.read_exact(&mut message).await?;
    }
    let gigabytes = (MESSAGE_SIZE * MESSAGE_COUNT) as f64 / 1e9;
    let cost = (get_cpu_time()? - initial_cpu_time).as_secs_f64() / gigabytes;
    let rate = gigabytes / started_at.elapsed().as_secs_f64();
    println!("{name}: {cost:.3} CPU-s per GB, {rate:.2} GB/s");
    Ok(())
}

fn build_tls_ends() -> Result<(TlsAcceptor, TlsConnector)> {
    let provider = Arc::new(CryptoProvider {
        cipher_suites: vec![aws_lc_rs::cipher_suite::TLS13_AES_128_GCM_SHA256],
        ..aws_lc_rs::default_provider()
    });
    let certified = rcgen::generate_simple_self_signed(["localhost".to_owned()])?;
    let key = PrivateKeyDer::Pkcs8(certified.signing_key.serialize_der().into());
    let mut roots = RootCertStore::empty();
    roots.add(certified.cert.der().clone())?;
    let mut server = ServerConfig::builder_with_provider(provider.clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(vec![certified.cert.into()], key)?;
    server.send_tls13_tickets = 0;
    let client = ClientConfig::builder_with_provider(provider)
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok((Arc::new(server).into(), Arc::new(client).into()))
}

#[tokio::main(flavor = "multi_thread", worker_threads = 1)]
async fn main() -> Result<()> {
    let (acceptor, connector) = build_tls_ends()?;
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    socket2::SockRef::from(&listener).set_tcp_congestion(b"reno")?;
    let address = listener.local_addr()?;
    let receiver = std::thread::spawn(move || {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            receive_messages("TCP", TcpStream::connect(address).await?).await?;
            let socket = TcpStream::connect(address).await?;
            let stream = connector.connect("localhost".try_into()?, socket).await?;
            receive_messages("tokio-rustls", stream).await
        })
    });
    let sender = tokio::spawn(async move {
        send_messages(listener.accept().await?.0).await?;
        send_messages(acceptor.accept(listener.accept().await?.0).await?).await
    });
    sender.await??;
    receiver.join().expect("the receiving thread panicked")
}
