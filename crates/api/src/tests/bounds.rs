use futures_util::future::join_all;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::crypto::aws_lc_rs;
use tokio_rustls::rustls::{ClientConfig, RootCertStore};

use super::*;
use crate::args::Sizes;

const LIMIT: usize = 16 << 20;
const BRIEF: Duration = Duration::from_millis(200);

fn padded(model: &str, bytes: usize) -> String {
    let body =
        json!({"model": model, "prompt": "a", "messages": [{"role": "user", "content": "a"}]});
    let body = body.to_string();
    " ".repeat(bytes - body.len()) + &body
}

#[tokio::test]
async fn every_endpoint_takes_bodies_up_to_the_limit_sized_or_chunked() {
    let router = Router::start(Script::Whole);
    for path in [COMPLETIONS, CHAT, "/tokenize"] {
        for (bytes, status) in [(3 << 20, 200), (LIMIT, 200), (LIMIT + 1, 413), (2 * LIMIT, 413)] {
            let body = padded("stand-in", bytes);
            let sized = format!("content-length: {bytes}\r\n\r\n{body}");
            let chunked =
                format!("transfer-encoding: chunked\r\n\r\n{bytes:x}\r\n{body}\r\n0\r\n\r\n");
            for rest in [sized, chunked] {
                let raw = format!("POST {path} HTTP/1.1\r\nconnection: close\r\n{rest}");
                let response = read_to_close(router.send(&raw).await).await;
                assert!(response.starts_with(&format!("HTTP/1.1 {status}")), "{response}");
                assert_eq!(response.contains("16 MiB"), status == 413);
            }
        }
    }
}

#[tokio::test]
async fn a_declared_length_over_the_limit_is_refused_before_the_body_is_sent() {
    let router = Router::start(Script::Whole);
    let head = format!("POST {CHAT} HTTP/1.1\r\ncontent-length: 99999999999\r\n\r\n");
    assert!(read_to_close(router.send(&head).await).await.starts_with("HTTP/1.1 413"));
}

#[tokio::test]
async fn a_client_that_leaves_cancels_its_request_at_any_stage() {
    let stages =
        [(Script::NeverBegin, true), (Script::PauseAt(2), false), (Script::PauseAt(2), true)];
    for (script, stream) in stages {
        let router = Router::start(script);
        let socket = router.begin(json!({"stream": stream})).await;
        eventually("it starts", async || router.in_flight() == 1).await;
        drop(socket);
        eventually("it is cancelled", async || router.in_flight() == 0).await;
        eventually("it is counted", async || !router.fleet.ended.lock().is_empty()).await;
        assert_eq!(router.fleet.ended.lock()[0].0, Outcome::Cancelled);
        assert_eq!(router.fleet.received.load(SeqCst), 1);
    }
}

#[tokio::test]
async fn nothing_is_sent_before_the_first_token_or_unstreamed_the_last() {
    for (script, stream) in [(Script::NeverBegin, true), (Script::PauseAt(15), false)] {
        let router = Router::start(script);
        let mut socket = router.begin(json!({"stream": stream})).await;
        eventually("it starts", async || router.in_flight() == 1).await;
        assert!(tokio::time::timeout(BRIEF, socket.read_u8()).await.is_err());
    }
}

#[tokio::test]
async fn a_client_that_stops_reading_is_dropped() {
    let router = Router::configured(Script::Whole, &[], |api| api.limits.write_time = BRIEF);
    let _socket = router.begin(json!({"stream": true, "max_tokens": 131_072})).await;
    eventually("it ends", async || !router.fleet.ended.lock().is_empty()).await;
    assert_eq!((router.fleet.ended.lock()[0].0, router.in_flight()), (Outcome::Cancelled, 0));
}

#[tokio::test]
async fn a_slow_or_long_head_and_a_slow_body_end_the_connection() {
    let router = Router::configured(Script::Whole, &[], |api| api.limits.head_time = BRIEF);
    read_to_close(router.connect().await).await;
    read_to_close(router.send("POST /v1/comp").await).await;
    let router = Router::configured(Script::Whole, &[], |api| api.body_time = BRIEF);
    let slow = router.send(&format!("POST {CHAT} HTTP/1.1\r\ncontent-length: 9\r\n\r\n{{")).await;
    assert!(read_to_close(slow).await.starts_with("HTTP/1.1 408"));
    let long = format!("GET /health HTTP/1.1\r\ncookie: {}\r\n\r\n", "a".repeat(1 << 20));
    assert!(read_to_close(router.send(&long).await).await.starts_with("HTTP/1.1 431"));
}

#[tokio::test]
async fn idle_connections_make_way_for_a_request() {
    let router = Router::configured(Script::Whole, &["--max-connections=16"], |_| {});
    let mut idle = join_all((0..40).map(|_| router.send("POST /v1/comp"))).await;
    assert_eq!(router.complete(json!({})).await.status, 200);
    assert_eq!(read_to_close(idle.remove(0)).await, "");
}

#[tokio::test]
async fn one_tenants_streams_cannot_take_every_connection() {
    let router = Router::configured(Script::PauseAt(2), &["--max-connections=16"], |_| {});
    let _streams = join_all((0..40).map(|_| router.begin(json!({"stream": true})))).await;
    let settled = async || router.in_flight() + router.fleet.ended.lock().len() == 40;
    eventually("each is accepted or refused", settled).await;
    *router.fleet.script.lock() = Script::Whole;
    router.complete(json!({})).await.assert_error(429, "connections");
    assert_eq!(router.post(COMPLETIONS, STRANGER, completion(json!({}))).await.status, 200);
    assert_eq!(router.in_flight(), 13);
}

#[tokio::test]
async fn unread_answers_count_against_their_tenants_share_of_memory() {
    for stream in [false, true] {
        let router = Router::configured(Script::Whole, &["--request-mib=32"], |_| {});
        let long = json!({"stream": stream, "max_tokens": 131_072});
        let mut unread = Vec::new();
        let refusal = loop {
            let mut socket = router.begin(long.clone()).await;
            let mut status = [0; 12];
            socket.read_exact(&mut status).await.unwrap();
            if !status.ends_with(b"200") {
                socket.shutdown().await.unwrap();
                break read_to_close(socket).await;
            }
            assert!(unread.len() < 56, "32 MiB cannot hold so many");
            unread.push(socket);
        };
        assert!(refusal.contains("request memory is full"), "{refusal}");
        assert_eq!(router.post(COMPLETIONS, STRANGER, completion(long.clone())).await.status, 200);
        drop(unread);
        eventually("there is room", async || router.complete(long.clone()).await.status == 200)
            .await;
    }
}

#[tokio::test]
async fn a_request_that_could_never_fit_is_not_told_to_retry() {
    let router = Router::configured(Script::Whole, &["--request-mib=32"], |_| {});
    let body =
        json!({"model": "engine", "messages": [{"role": "user", "content": "a".repeat(15 << 20)}]});
    router.post(CHAT, &[], body).await.assert_error(413, "28 MiB");
}

#[test]
fn defaults_follow_the_memory_and_open_files_that_the_process_may_use() {
    let sizes = |memory, files| Sizes::new(&args(&[]), memory, files);
    let small = Sizes { memo_bytes: 96 << 20, request_bytes: 256 << 20, connections: 3072 };
    assert_eq!(sizes(768 << 20, 10_000), small);
    assert_eq!([16, 31, 40].map(|gib| sizes(gib << 30, 512).memo_bytes >> 20), [1600, 1600, 2048]);
    let large = Sizes { memo_bytes: 4 << 30, request_bytes: 24 << 30, connections: 512 };
    assert_eq!(sizes(512 << 30, 512), large);
}

#[tokio::test]
async fn a_draining_router_finishes_its_streams_and_takes_no_more() {
    let router = Router::start(Script::PauseAt(2));
    let (idle, stream) = (router.connect().await, router.begin(json!({"stream": true})).await);
    eventually("it starts", async || router.in_flight() == 1).await;
    router.stop.cancel();
    assert_eq!(read_to_close(idle).await, "");
    assert!(TcpStream::connect(router.address).await.is_err() && !router.serving.is_finished());
    router.fleet.gate.cancel();
    assert!(read_to_close(stream).await.contains("data: [DONE]"));
    router.serving.await.unwrap();
}

#[tokio::test]
async fn clients_are_served_over_tls() {
    let made = rcgen::generate_simple_self_signed(["localhost".to_owned()]).unwrap();
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, made.cert.pem() + &made.signing_key.serialize_pem()).unwrap();
    let path = file.path().to_str().unwrap();
    let router =
        Router::configured(Script::Whole, &["--tls-cert", path, "--tls-key", path], |_| {});
    let mut roots = RootCertStore::empty();
    roots.add(made.cert.der().clone()).unwrap();
    let config = ClientConfig::builder_with_provider(Arc::new(aws_lc_rs::default_provider()))
        .with_safe_default_protocol_versions()
        .unwrap()
        .with_root_certificates(roots)
        .with_no_client_auth();
    let connector = TlsConnector::from(Arc::new(config));
    let socket = connector.connect("localhost".try_into().unwrap(), router.connect().await).await;
    let body = completion(json!({"stream": true, "max_tokens": 5000})).to_string();
    let got = exchange(socket.unwrap(), "POST", COMPLETIONS, &[], body).await;
    assert_eq!(got.streamed_text(), expected(5000));
}
