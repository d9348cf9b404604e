use super::*;

const EVENTS: &str = "text/event-stream; charset=utf-8";

#[tokio::test]
async fn an_engine_gets_the_request_whole_and_its_stream_is_passed_on() {
    let pieces = vec![Ok("data: {\"a\":"), Ok("1}\n\n"), Ok("data: [DONE]\n\n")];
    let router = Router::start(Script::Relay(200, EVENTS, pieces));
    let body = r#"{ "model": "engine", "prompt": "hi", "stream": true, "novel": 1 }"#;
    let headers = [("traceparent", "00-ab"), ("x-request-id", "r"), ("authorization", "Bearer k")];
    let got = router.post(COMPLETIONS, &headers, body).await;
    assert_eq!(got.body, "data: {\"a\":1}\n\ndata: [DONE]\n\n");
    assert_eq!(got.header("content-type"), EVENTS);
    let request = router.fleet.last_relayed.lock().take().unwrap();
    let sent = &request.wordings.for_engine(None).unwrap().body;
    assert_eq!((request.path, &sent[..]), (COMPLETIONS, body.as_bytes()));
    let passed = [("x-request-id".into(), "r".into()), ("traceparent".into(), "00-ab".into())];
    assert_eq!(request.headers, passed);
    router.post(COMPLETIONS, &[("last-event-id", "a:1")], body).await.assert_error(400, "engine");
}

#[tokio::test]
async fn a_routers_only_stream_is_asked_for_in_batches_too() {
    let router = Router::start(Script::Relay(200, EVENTS, vec![Ok("data: [DONE]\n\n")]));
    router.complete(json!({"model": "engine", "stream": true})).await;
    assert_eq!(router.fleet.last_relayed.lock().take().unwrap().batch, Duration::from_millis(100));
}

#[tokio::test]
async fn an_engines_broken_response_never_looks_whole() {
    let pieces = vec![Ok("data: {\"a"), Err(NO_WORKER)];
    let router = Router::start(Script::Relay(200, EVENTS, pieces.clone()));
    let stream = router.complete(json!({"model": "engine", "stream": true})).await;
    assert!(stream.body.starts_with("data: {\"a\n\nevent: error\ndata: "), "{stream:?}");
    *router.fleet.script.lock() = Script::Relay(200, "application/json", pieces);
    router.complete(json!({"model": "engine"})).await.assert_error(503, "worker");
}

#[tokio::test]
async fn an_engines_own_refusal_gains_a_retry_hint() {
    let router = Router::start(Script::Relay(429, "text/plain", vec![Ok("full")]));
    let got = router.complete(json!({"model": "engine", "stream": true})).await;
    assert_eq!((got.status.as_u16(), &got.body[..]), (429, "full"));
    assert!(got.headers.contains_key("retry-after-ms"));
}
