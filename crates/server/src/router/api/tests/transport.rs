use async_compression::tokio::bufread::{GzipEncoder, ZlibEncoder, ZstdEncoder};
use hyper::client::conn::http2;
use hyper_util::rt::TokioExecutor;

use super::*;

async fn compressed(encoding: &str, plain: &[u8]) -> Vec<u8> {
    let mut out = Vec::new();
    match encoding {
        "gzip" => GzipEncoder::new(plain).read_to_end(&mut out).await,
        "deflate" => ZlibEncoder::new(plain).read_to_end(&mut out).await,
        _ => ZstdEncoder::new(plain).read_to_end(&mut out).await,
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
        let whole = compressed(encoding, padded(16 << 20).as_bytes()).await;
        assert_eq!(post(encoding, whole.clone()).await.json()["choices"][0]["text"], expected(16));
        let bomb = compressed(encoding, padded((16 << 20) + 1).as_bytes()).await;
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

#[tokio::test]
async fn unread_errors_do_not_pile_up_on_an_http2_connection() {
    let router = Router::start(Script::Whole);
    let mut sender = http2(&router, 0).await;
    let mut bad = Vec::new();
    while let Ok(response) = sender.send_request(post(json!({"max_tokens": 0}))).await {
        assert!(bad.len() < 100);
        bad.push(response);
    }
    assert_eq!(bad[0].status(), 400);
}

#[tokio::test]
async fn a_refused_http2_request_may_still_be_sent_to_its_end() {
    let router = Router::start(Script::Whole);
    let (mut sender, connection) =
        http2::handshake(TokioExecutor::new(), TokioIo::new(router.connect().await)).await.unwrap();
    tokio::spawn(connection);
    let sent = Arc::new(AtomicUsize::new(0));
    let count = sent.clone();
    let pieces = futures_util::stream::iter((0..32).map(move |_| {
        count.fetch_add(1, SeqCst);
        std::io::Result::Ok(hyper::body::Frame::data(Bytes::from(vec![b' '; 1 << 20])))
    }));
    let request = hyper::Request::post(format!("http://localhost{COMPLETIONS}"));
    let response =
        sender.send_request(request.body(http_body_util::StreamBody::new(pieces)).unwrap());
    assert_eq!(response.await.unwrap().status(), 413);
    eventually("all is sent", async || sent.load(SeqCst) == 32).await;
}
