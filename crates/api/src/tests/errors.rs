use std::collections::HashSet;

use super::*;
use crate::port::WARM_UP_TIME;

#[tokio::test]
async fn a_bad_request_is_told_its_cause() {
    let router = Router::start(Script::Whole);
    router.post(COMPLETIONS, &[], "{\"prompt\":").await.assert_error(400, "not valid JSON");
    router.complete(json!({"model": "gpt"})).await.assert_error(404, "`gpt` does not exist");
    router.complete(json!({"model": null})).await.assert_error(400, "engine, stand-in");
    router.complete(json!({"prompt": []})).await.assert_error(400, "empty");
    router.complete(json!({"n": 2})).await.assert_error(400, "`n`");
    router.complete(json!({"max_tokens": 0})).await.assert_error(400, "`max_tokens`");
    router.complete(json!({"prompt": vec![1; 262_145]})).await.assert_error(400, "262144");
    assert_eq!(router.complete(json!({"prompt": vec![1; 262_144]})).await.status, 200);
    router.get("/v2").await.assert_error(404, "/v1/completions");
    router.get(CHAT).await.assert_error(405, "POST");
}

#[tokio::test]
async fn a_refusal_says_when_to_retry_with_jitter() {
    for (kind, status) in [(RefusalKind::Queues, 429), (RefusalKind::NoWorker, 503)] {
        let retry_after = Duration::from_secs(2);
        let router = Router::start(Script::Refuse(Refusal { kind, retry_after }));
        let mut hints = HashSet::new();
        for _ in 0..10 {
            let got = router.complete(json!({"stream": true})).await;
            got.assert_error(status, "worker");
            assert!(
                !got.headers.contains_key("connection"),
                "a refusal must cost no new connection"
            );
            let millis: u32 = got.header("retry-after-ms").parse().unwrap();
            assert!((2000..=3000).contains(&millis));
            assert_eq!(got.header("retry-after"), millis.div_ceil(1000).to_string());
            hints.insert(millis);
        }
        assert!(hints.len() > 1);
    }
}

#[tokio::test]
async fn a_router_without_workers_is_unavailable_and_denies_no_model() {
    let router = Router::start(Script::Whole);
    assert_eq!(router.get("/health").await.status, 200);
    assert_eq!(router.get("/v1/models").await.json()["data"][1]["id"], "stand-in");
    assert_eq!(router.get("/v1/models/stand%2Din").await.json()["id"], "stand-in");
    router.get("/v1/models/other").await.assert_error(404, "does not exist");
    *router.fleet.is_empty.lock() = true;
    assert_eq!(router.get("/health").await.status, 503);
    router.complete(json!({})).await.assert_error(503, "no worker");
}

#[tokio::test]
async fn a_router_that_is_catching_up_holds_a_request_and_then_answers_or_refuses_it() {
    let router = Router::start(Script::Whole);
    *router.fleet.is_catching_up.lock() = true;
    router.complete(json!({})).await.assert_error(503, "not ready");
    let catch_up = async {
        eventually("it has arrived", async || router.fleet.received.load(SeqCst) == 2).await;
        *router.fleet.is_catching_up.lock() = false;
    };
    assert_eq!(tokio::join!(router.complete(json!({})), catch_up).0.status, 200);
}

#[tokio::test]
async fn a_starting_router_holds_a_request_for_a_model_that_links_late() {
    let router = Router::start(Script::Refuse(RefusalKind::Queues.into()));
    *router.fleet.is_catching_up.lock() = true;
    let catch_up = async {
        eventually("it has arrived", async || router.fleet.received.load(SeqCst) == 1).await;
        tokio::time::sleep(Duration::from_millis(200)).await;
        *router.fleet.is_catching_up.lock() = false;
    };
    assert_eq!(tokio::join!(router.complete(json!({"model": "engine"})), catch_up).0.status, 429);
}

#[tokio::test]
async fn a_router_that_never_catches_up_answers_after_its_warm_up() {
    let router = Router::configured(Script::Whole, &[], |api| api.warm_by -= WARM_UP_TIME);
    *router.fleet.is_catching_up.lock() = true;
    assert_eq!(router.complete(json!({})).await.status, 200);
}

#[tokio::test]
async fn the_key_alone_decides_the_tenant_and_the_file_is_followed() {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, "[tenants.acme]\nkeys = [\"old\"]").unwrap();
    let flags = ["--tenants", file.path().to_str().unwrap()];
    let router = Router::configured(Script::Whole, &flags, |_| {});
    let ask = async |authorization: &str| {
        let body = completion(json!({"tenant": "other", "user": "other"}));
        router.post(COMPLETIONS, &[("authorization", authorization)], body).await
    };
    let answer = seed(&Namespace::new("acme", ""), &prompt()).text(16);
    assert_eq!(ask("bearer old").await.json()["choices"][0]["text"], answer);
    ask("Bearer new").await.assert_error(401, "no tenant");
    router.get("/v1/models").await.assert_error(401, "no API key");
    router.post("/tokenize", &[], completion(json!({}))).await.assert_error(401, "no API key");
    assert_eq!(router.get("/health").await.status, 200);

    // A bad file grants no key, and revokes just those that it lacks.
    for (keys, old) in [("\"old\", \"new", 200), ("\"new", 401)] {
        std::fs::write(&file, format!("[tenants.acme]\nkeys = [{keys}")).unwrap();
        tokio::time::sleep(Duration::from_millis(1500)).await;
        assert_eq!(ask("Bearer old").await.status, old);
        assert_eq!(ask("Bearer new").await.status, 401);
    }
    std::fs::write(&file, "[tenants.acme]\nkeys = [\"new\"]").unwrap();
    eventually("the new key works", async || ask("Bearer new").await.status == 200).await;
    assert_eq!(ask("Bearer old").await.status, 401);
}

#[tokio::test]
async fn listening_beyond_loopback_needs_a_tenants_file() {
    let error = api(&["--http=0.0.0.0:0"]).err().unwrap();
    assert!(error.to_string().contains("--tenants"));
}

#[tokio::test]
async fn without_a_tenants_file_no_web_page_is_served() {
    let router = Router::start(Script::Whole);
    for header in [("origin", "https://site.example"), ("host", "site.example:8000")] {
        router.post(COMPLETIONS, &[header], completion(json!({}))).await.assert_error(403, "sites");
    }
    assert_eq!(router.fleet.received.load(SeqCst), 0);
}

#[tokio::test]
async fn the_file_decides_a_requests_share_whatever_its_body_says() {
    use quillpath_core::scheduler::Priority;
    use quillpath_routing::admission::Share;

    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(
        &file,
        "[tenants.a]\nkeys = ['k']\nweight = 3\npriority = 'batch'\n[tenants.b]\nkeys = []",
    )
    .unwrap();
    let script = Script::Relay(200, "application/json", vec![Ok("{}")]);
    let router = Router::configured(script, &["--tenants", file.path().to_str().unwrap()], |_| {});
    let body = r#"{"model": "engine", "prompt": "hi", "priority": -100}"#;
    assert_eq!(router.post(COMPLETIONS, &[("authorization", "Bearer k")], body).await.status, 200);
    let share = router.fleet.last_relayed.lock().take().unwrap().share;
    assert_eq!(share, Share { weight: 3.0, priority: Priority::Batch });
}

#[tokio::test]
async fn a_connection_that_is_turned_away_unread_gets_a_whole_refusal() {
    let (near, mut far) = tokio::io::duplex(4096);
    let (mut sender, link) =
        hyper::client::conn::http1::handshake(TokioIo::new(near)).await.unwrap();
    tokio::spawn(link);
    let response = sender.send_request(hyper::Request::new(String::new()));
    far.read_u8().await.unwrap();
    far.write_all(&crate::error::ApiError::from(RefusalKind::Connections).last_words())
        .await
        .unwrap();
    let (head, body) = response.await.unwrap().into_parts();
    assert!(head.status == 429 && head.headers.contains_key("retry-after"));
    let body: Value = serde_json::from_slice(&body.collect().await.unwrap().to_bytes()).unwrap();
    assert_eq!(body["error"]["code"], "overloaded");
}
