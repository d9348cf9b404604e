use std::io;

use flate2::bufread::{GzEncoder, ZlibEncoder};
use futures_util::FutureExt;
use futures_util::future::join_all;
use hyper::client::conn::http2;
use hyper_util::rt::TokioExecutor;

use super::*;
use crate::admission::offload::{Patience, WorkLine};

pub fn compressed(encoding: &str, plain: &[u8]) -> Vec<u8> {
    let (mut out, level) = (Vec::new(), flate2::Compression::fast());
    match encoding {
        "gzip" => io::copy(&mut GzEncoder::new(plain, level), &mut out).map(drop),
        "deflate" => io::copy(&mut ZlibEncoder::new(plain, level), &mut out).map(drop),
        _ => zstd::stream::copy_encode(plain, &mut out, 1),
    }
    .unwrap();
    out
}

#[tokio::test]
async fn a_compressed_body_is_served_up_to_the_limit_on_its_plain_size() {
    let router = Router::start(Script::Whole);
    let post = async |encoding, body: Vec<u8>| {
        let headers = [("content-encoding", encoding)];
        exchange(router.connect().await, "POST", COMPLETIONS, &headers, body).await
    };
    let body = completion(json!({})).to_string();
    let padded = |bytes: usize| " ".repeat(bytes - body.len()) + &body;
    for encoding in ["gzip", "deflate", "zstd"] {
        let whole = compressed(encoding, padded(16 << 20).as_bytes());
        assert_eq!(post(encoding, whole.clone()).await.json()["choices"][0]["text"], expected(16));
        let bomb = compressed(encoding, padded((16 << 20) + 1).as_bytes());
        post(encoding, bomb).await.assert_error(413, "16 MiB");
        post(encoding, whole[..whole.len() - 5].into()).await.assert_error(400, "Content-Encoding");
        post(encoding, body.clone().into()).await.assert_error(400, "Content-Encoding");
    }
    post("br", body.into()).await.assert_error(415, "gzip, deflate or zstd");
}

async fn http2(router: &Router, window: u32) -> http2::SendRequest<Full<Bytes>> {
    let mut builder = http2::Builder::new(TokioExecutor::new());
    let handshake = builder.initial_stream_window_size(window);
    let (sender, connection) =
        handshake.handshake(TokioIo::new(router.connect().await)).await.unwrap();
    tokio::spawn(connection);
    sender
}

fn post(fields: Value) -> hyper::Request<Full<Bytes>> {
    let request = hyper::Request::post(format!("http://localhost{COMPLETIONS}"));
    request.body(completion(fields).to_string().into()).unwrap()
}

#[tokio::test]
async fn a_tenants_line_keeps_no_other_tenants_body_out_of_a_shared_connection() {
    let mut account = None;
    let router = Router::configured(Script::Whole, &[], |api| {
        let tenant = api.tenants.identify(Some(b"stranger")).ok().unwrap().tenant;
        let room = api.accounts.reserve(&tenant, &quillpath_node::http::Connection::detached());
        account = Some(room.unwrap().account.clone());
    });
    let turns = &account.as_ref().unwrap().turns;
    let take = || turns.take(WorkLine::Entry, Patience::usual()).now_or_never();
    let all_its_turns = Vec::from_iter(std::iter::from_fn(take));
    let mut sender = http2(&router, 65_535).await;
    let padded = || post(json!({"padding": " ".repeat(600_000)}));
    let in_line = Vec::from_iter((0..4).map(|_| {
        let mut request = padded();
        request.headers_mut().insert(STRANGER[0].0, STRANGER[0].1.parse().unwrap());
        tokio::spawn(sender.send_request(request))
    }));
    eventually("the line", async || router.fleet.received.load(SeqCst) == 4).await;
    assert_eq!(sender.send_request(padded()).await.unwrap().status(), 200);
    assert!(!in_line.iter().any(JoinHandle::is_finished));
    drop(all_its_turns);
    for response in in_line {
        assert_eq!(response.await.unwrap().unwrap().status(), 200);
    }
}

#[tokio::test]
async fn an_unread_http2_stream_is_reset_and_its_neighbours_go_on() {
    let brief = Duration::from_secs(1);
    let router = Router::configured(Script::Whole, &[], |api| api.limits.write_time = brief);
    let mut sender = http2(&router, 65_535).await;
    let unread = sender.send_request(post(json!({"stream": true, "max_tokens": 131_072}))).await;
    eventually("it ends", async || !router.fleet.ended.lock().is_empty()).await;
    assert_eq!((router.fleet.ended.lock()[0].0, router.in_flight()), (Outcome::Cancelled, 0));
    assert!(unread.unwrap().collect().await.is_err());
    let got = sender.send_request(post(json!({"max_tokens": 9000}))).await.unwrap();
    let got: Value = serde_json::from_slice(&got.collect().await.unwrap().to_bytes()).unwrap();
    assert_eq!(got["choices"][0]["text"], expected(9000));
}

/// The refusals that wait on a new connection whose window stays shut, of `count` sent together.
async fn unread_refusals(router: &Router, key: &str, count: usize) -> Vec<impl Sized + use<>> {
    let mut sender = http2(router, 0).await;
    let burst = (0..count).map(|_| {
        let mut request = post(json!({"max_tokens": 0}));
        request.headers_mut().insert("x-api-key", key.parse().unwrap());
        sender.send_request(request)
    });
    let refusals = Vec::from_iter(join_all(burst).await.into_iter().flatten());
    assert!(refusals.iter().all(|it| it.status() == if key.is_empty() { 401 } else { 400 }));
    refusals
}

#[tokio::test]
async fn unread_errors_wait_for_their_window_but_do_not_pile_up_without_end() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[tenants.a]\nkeys = [\"a\"]\n[tenants.b]\nkeys = [\"b\"]").unwrap();
    let flags = ["--tenants", file.path().to_str().unwrap()];
    let router = Router::configured(Script::Whole, &flags, |api| api.limits.write_time *= 10);
    // Also gives how many of them wait beyond the 16 of each connection.
    let flood = async |key, connections: usize| {
        let mut held = Vec::new();
        for _ in 0..connections {
            held.extend(unread_refusals(&router, key, 216).await);
        }
        (held.len() - 16 * connections, held)
    };
    // Each owner may take seven eighths of what it finds free of the 8,192.
    let (keyless, first, second) = (flood("", 42).await, flood("a", 6).await, flood("b", 2).await);
    assert_eq!((keyless.0, first.0, second.0), (7168, 896, 112));
    for key in ["", "a", "b"] {
        assert_eq!(unread_refusals(&router, key, 250).await.len(), 16);
    }
    drop((keyless, first, second));
    eventually("places come back", async || flood("", 1).await.0 == 200).await;
    eventually("all of them do", async || flood("a", 42).await.0 == 7168).await;
}

#[tokio::test]
async fn a_disconnect_is_noticed_behind_bytes_that_are_not_yet_read() {
    let router = Router::start(Script::PauseAt(2));
    let body = completion(json!({})).to_string();
    let head =
        format!("POST {COMPLETIONS} HTTP/1.1\r\nhost: localhost\r\ncontent-length: {}", body.len());
    let client = router.send(&format!("{head}\r\n\r\n{body}\r\n")).await;
    eventually("it starts", async || router.in_flight() == 1).await;
    drop(client);
    eventually("it is cancelled", async || router.in_flight() == 0).await;
}

#[tokio::test]
async fn a_client_that_leaves_after_it_has_stopped_sending_is_noticed() {
    for (stream, version) in [(false, "1.1"), (true, "1.1"), (false, "1.0"), (true, "1.0")] {
        let router = Router::start(Script::PauseAt(2));
        let body = completion(json!({"stream": stream})).to_string();
        let head =
            format!("POST {COMPLETIONS} HTTP/{version}\r\nhost: localhost\r\ncontent-length");
        let mut client = router.send(&format!("{head}: {}\r\n\r\n{body}", body.len())).await;
        client.shutdown().await.unwrap();
        // With nothing unread, closing sends no reset of its own.
        let mut got = Vec::new();
        let reading =
            tokio::time::timeout(Duration::from_millis(300), client.read_to_end(&mut got));
        assert!(reading.await.is_err());
        assert_eq!(router.in_flight(), 1);
        drop(client);
        eventually("it is cancelled", async || router.in_flight() == 0).await;
    }
}

#[tokio::test]
async fn a_draining_router_tells_an_http2_client_at_its_next_request() {
    let router = Router::start(Script::PauseAt(2));
    let (mut idle, mut client) = (Raw::open(&router, 255).await, Raw::open(&router, 255).await);
    idle.next().await;
    client.send(request(1, json!({}))).await;
    eventually("it starts", async || router.in_flight() == 1).await;
    router.stop.cancel();
    idle.expect_goaway_and_close().await;
    client.send(request(3, json!({}))).await;
    while client.next().await.expect("the connection stays open").0 != GOAWAY {}
    eventually("both are served", async || router.in_flight() == 2).await;
}

#[tokio::test]
async fn a_refused_http2_request_may_still_be_sent_to_its_end() {
    let router = Router::start(Script::Whole);
    let (mut sender, connection) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(router.connect().await)).await.unwrap();
    tokio::spawn(connection);
    let sent = Arc::new(AtomicUsize::new(0));
    let count = sent.clone();
    let pieces = futures_util::stream::iter((0..272).map(move |_| {
        count.fetch_add(1, SeqCst);
        io::Result::Ok(hyper::body::Frame::data(Bytes::from(vec![b' '; 1 << 20])))
    }));
    let request = hyper::Request::post(format!("http://localhost{COMPLETIONS}"));
    let response =
        sender.send_request(request.body(http_body_util::StreamBody::new(pieces)).unwrap());
    assert_eq!(response.await.unwrap().status(), 413);
    eventually("all is sent", async || sent.load(SeqCst) == 272).await;
}

#[tokio::test]
async fn what_a_body_expands_to_counts_against_the_routers_memory() {
    let router = Router::configured(Script::Whole, &["--request-mib=32"], |_| {});
    for encoding in ["gzip", "deflate", "zstd"] {
        let (headers, body) = ([("content-encoding", encoding)], vec![b' '; 15 << 20]);
        let body = compressed(encoding, &body);
        let got = exchange(router.connect().await, "POST", COMPLETIONS, &headers, body).await;
        got.assert_error(413, "memory");
    }
}

const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const GOAWAY: u8 = 7;
const WINDOW_UPDATE: u8 = 8;

/// An HTTP/2 client that acknowledges nothing, as one does that is not being run.
struct Raw(TcpStream);

fn frame(kind: u8, flags: u8, stream: u32, payload: &[u8]) -> Vec<u8> {
    let length = (payload.len() as u32).to_be_bytes();
    [&length[1..], &[kind, flags], &stream.to_be_bytes(), payload].concat()
}

fn request(stream: u32, fields: Value) -> Vec<u8> {
    let head = b"\x83\x86\x04\x0f/v1/completions\x01\x09localhost";
    let body = completion(fields).to_string();
    [frame(HEADERS, 4, stream, head), frame(DATA, 1, stream, body.as_bytes())].concat()
}

impl Raw {
    async fn open(router: &Router, window: u8) -> Self {
        let mut client = Self(router.send("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await);
        client.send(frame(4, 0, 0, &[0, 4, 0, 0, window, 0])).await;
        client
    }

    async fn send(&mut self, bytes: Vec<u8>) {
        self.0.write_all(&bytes).await.unwrap();
    }

    /// The next frame's kind, flags and stream, or `None` once the router has closed the connection.
    async fn next(&mut self) -> Option<(u8, u8, u32)> {
        let mut header = [0; 9];
        let read = tokio::time::timeout(Duration::from_secs(20), self.0.read_exact(&mut header));
        read.await.expect("the router sends or closes").ok()?;
        let [a, b, c, kind, flags, stream @ ..] = header;
        let mut payload = vec![0; u32::from_be_bytes([0, a, b, c]) as usize];
        self.0.read_exact(&mut payload).await.unwrap();
        Some((kind, flags, u32::from_be_bytes(stream)))
    }

    async fn expect_ends(&mut self, mut count: usize) {
        while count > 0 {
            let (kind, flags, _) = self.next().await.expect("the connection stays open");
            assert_ne!(kind, GOAWAY);
            count -= usize::from((kind, flags) == (DATA, 1));
        }
    }

    async fn expect_goaway_and_close(&mut self) {
        while self.next().await.expect("a GOAWAY comes first").0 != GOAWAY {}
        while self.next().await.is_some() {}
    }
}

#[tokio::test]
async fn any_number_of_cancelled_http2_requests_leave_the_others_alone() {
    let router = Router::start(Script::PauseAt(2));
    let mut client = Raw::open(&router, 255).await;
    client.send(request(1, json!({}))).await;
    eventually("it starts", async || router.in_flight() == 1).await;
    let cancelled = |stream| {
        [frame(HEADERS, 4, stream, b"\x83\x86\x84"), frame(RST_STREAM, 0, stream, &[0, 0, 0, 8])]
    };
    client.send((3..20_000).step_by(2).flat_map(cancelled).flatten().collect()).await;
    client.send(request(20_001, json!({}))).await;
    router.fleet.gate.cancel();
    client.expect_ends(2).await;
}

#[tokio::test]
async fn http2_connections_stay_open_after_a_burst() {
    let router = Router::start(Script::Whole);
    let served = async |count: u32, window| {
        let mut client = Raw::open(&router, window).await;
        client.send((0..count).flat_map(|at| request(2 * at + 1, json!({}))).collect()).await;
        client.expect_ends(if window > 0 { count as usize } else { 0 }).await;
        client
    };
    let (mut idle, mut slow) =
        (join_all((0..66).map(|_| served(40, 255))).await, served(40, 0).await);
    tokio::time::sleep(Duration::from_secs(1)).await;
    for client in &mut idle {
        client.send(request(1001, json!({}))).await;
        client.expect_ends(1).await;
    }
    slow.send((0..40).flat_map(|at| frame(WINDOW_UPDATE, 0, 2 * at + 1, &[0, 1, 0, 0])).collect())
        .await;
    slow.expect_ends(40).await;
}

#[tokio::test]
async fn a_draining_router_waits_for_http2_streams_and_not_for_idle_clients() {
    let router = Router::start(Script::PauseAt(2));
    let (mut idle, mut sender) = (Raw::open(&router, 255).await, http2(&router, 65_535).await);
    idle.next().await;
    let stream = sender.send_request(post(json!({"stream": true}))).await.unwrap();
    router.stop.cancel();
    idle.expect_goaway_and_close().await;
    router.fleet.gate.cancel();
    assert!(stream.collect().await.unwrap().to_bytes().ends_with(b"data: [DONE]\n\n"));
    router.serving.await.unwrap();
}

#[tokio::test]
async fn a_draining_router_stays_until_an_http2_client_has_taken_its_answer() {
    let mut router = Router::start(Script::Whole);
    let mut client = Raw::open(&router, 255).await;
    client.send(request(1, json!({}))).await;
    client.expect_ends(1).await;
    router.stop.cancel();
    client.expect_goaway_and_close().await;
    assert!(tokio::time::timeout(Duration::from_millis(300), &mut router.serving).await.is_err());
    drop(client);
    router.serving.await.unwrap();
}

#[tokio::test]
async fn a_drain_lasts_as_long_as_a_bridges_unless_it_is_set() {
    assert_eq!(args(&[]).drain_s, 300);
    let router = Router::configured(Script::PauseAt(2), &["--drain-s=0"], |_| {});
    let _stream = router.begin(json!({"stream": true})).await;
    eventually("it starts", async || router.in_flight() == 1).await;
    router.stop.cancel();
    router.serving.await.unwrap();
}

#[test]
fn an_event_id_of_another_seed_has_no_prompt_read_again_on_a_sockets_thread() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    builder.enable_all().max_blocking_threads(1).build().unwrap().block_on(async {
        let (router, body) = (Router::start(Script::Whole), completion(json!({"stream": true})));
        let (release, released) = std::sync::mpsc::channel::<()>();
        tokio::task::spawn_blocking(move || released.recv());
        let id = [("last-event-id", &*format!("{}:1", "1".repeat(32)))];
        let mut resumed = std::pin::pin!(router.post(COMPLETIONS, &id, &body));
        assert!(tokio::time::timeout(Duration::from_millis(300), &mut resumed).await.is_err());
        assert_eq!(router.post(COMPLETIONS, &[], &body).await.status, 200);
        drop(release);
        resumed.await.assert_error(400, "another request");
    });
}
