mod rig;

use std::convert::Infallible;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use quillpath_core::Namespace;
use quillpath_core::wire::{EngineResponse, Order, Update};
use serde_json::{Value, json};
use tokio::sync::mpsc;

use self::rig::{ENDED, Rig, batch, eventually, stored};

/// Requests, responses and raw ZeroMQ frames of vLLM 0.33.0, with blocks of 32 tokens.
const RECORDING: &str = include_str!("vllm-0.33.0.jsonl");
const QUIET: &[&str] = &["--let-engine-idle"];

fn open() -> Namespace {
    Namespace::new("default", "")
}

fn answer(prompt: usize, cached: usize) -> Response {
    let details = json!({"cached_tokens": cached});
    let usage =
        json!({"prompt_tokens": prompt, "completion_tokens": 1, "prompt_tokens_details": details});
    Json(json!({"choices": [{"text": "a"}], "usage": usage})).into_response()
}

/// A streamed response, and the way to write it.
fn stream() -> (mpsc::UnboundedSender<&'static str>, Response) {
    let (write, mut pieces) = mpsc::unbounded_channel();
    let body = futures_util::stream::poll_fn(move |context| {
        pieces.poll_recv(context).map(|piece| piece.map(Ok::<_, Infallible>))
    });
    (write, Body::from_stream(body).into_response())
}

impl Rig {
    async fn expect_credit(&self, hash: u32, tokens: usize) {
        let what = format!("{tokens} tokens of block {hash} are credited");
        eventually(&what, async || self.credit(&open(), &[hash; 16]) == tokens).await;
    }

    /// Publishes a block and waits for its credit, by when the router has all earlier events too.
    async fn store(&mut self, hash: u32) {
        self.stream.publish(stored(hash, Some(&self.salt(&open())))).await;
        self.expect_credit(hash, 16).await;
    }
}

/// A recorded batch, as it would be had its request gone through a bridge.
fn with_salt(mut payload: &[u8], salt: &str) -> Vec<u8> {
    use rmpv::Value::{Array, Map};
    let (mut batch, mut salted) = (rmpv::decode::read_value(&mut payload).unwrap(), Vec::new());
    let Array(parts) = &mut batch else { panic!("{batch}") };
    let Array(events) = &mut parts[1] else { panic!("{batch}") };
    for event in events.iter_mut().filter(|it| it["parent_block_hash"].is_nil()) {
        let Map(fields) = event else { panic!("{event}") };
        if let Some((_, Array(keys))) = fields.iter_mut().find(|it| it.0 == "extra_keys".into()) {
            keys[0] = Array(vec![salt.into()]);
        }
    }
    rmpv::encode::write_value(&mut salted, &batch).unwrap();
    salted
}

#[tokio::test]
async fn credit_agrees_with_every_hit_of_a_recorded_vllm() {
    let mut rig = Rig::start(QUIET).await;
    let lines = RECORDING.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (mut request, mut chat_tokens) = (Value::Null, Value::Null);
    let (mut batches, mut compared) = (Vec::new(), Vec::new());
    for (number, line) in (1_000_000..).zip(lines) {
        match line["kind"].as_str().unwrap() {
            "engine_killed" => rig.stream.restart().await,
            "request" => request = line["body"].clone(),
            "pub" => {
                batches.push(BASE64_STANDARD.decode(line["frames"][2].as_str().unwrap()).unwrap())
            }
            "response" if line["body"]["tokens"].is_array() => {
                chat_tokens = line["body"]["tokens"].clone();
            }
            "response" if line["body"]["usage"].is_object() => {
                let prompt = request.get("prompt").unwrap_or(&chat_tokens);
                let prompt: Vec<u32> = serde_json::from_value(prompt.clone()).unwrap();
                let salt = request["cache_salt"].as_str().unwrap_or_default();
                let namespace = Namespace::new("default", salt);
                rig.store(number).await;
                // vLLM hits whole blocks of 32, and always computes the last token.
                let credit = rig.credit(&namespace, &prompt).min(prompt.len() - 1) / 32 * 32;
                let hit = &line["body"]["usage"]["prompt_tokens_details"]["cached_tokens"];
                compared.push((line["step"].clone(), credit, hit.as_u64().unwrap() as usize));

                eventually("its salts are tried", async || rig.takes_jobs()).await;
                rig.relay(&namespace, &request, prompt.len(), 0);
                let (received, respond) = rig.call().await;
                if line["step"] == "report_mode_full" {
                    request["vllm_xargs"] = json!({});
                }
                let salt = rig.salt(&namespace);
                (request["model"], request["cache_salt"]) = (json!("m"), json!(salt));
                // The recording has only whole responses, which a bridge takes in place of a stream.
                if received["stream"] == true {
                    request["stream"] = json!(true);
                    request["stream_options"] = json!({"include_usage": true});
                }
                assert_eq!(received, request);
                for payload in batches.drain(..) {
                    rig.stream.publish(with_salt(&payload, &salt).into()).await;
                }
                respond.send(Json(&line["body"]).into_response()).unwrap();
                let expected = (Some(200), line["body"].to_string(), ENDED);
                assert_eq!(rig.response().await, expected);
            }
            _ => {}
        }
    }
    assert_eq!(compared.len(), 27);
    compared.retain(|(_, credit, hit)| credit != hit);
    // The recorded engine was left idle after its reset, and so withheld the news until this one.
    assert_eq!(compared, [(json!("after_reset"), 320, 0)]);
}

#[tokio::test]
async fn an_idle_engine_is_made_to_publish_a_withheld_reset() {
    let mut rig = Rig::start(&[]).await;
    rig.store(1).await;
    let (request, respond) = rig.call().await;
    assert_eq!(request, json!({"model": "m", "prompt": [1], "max_tokens": 1}));
    rig.stream.publish(batch(json!({"type": "AllBlocksCleared"}))).await;
    respond.send(answer(1, 0)).unwrap();
    rig.expect_credit(1, 0).await;
}

#[tokio::test]
async fn a_hung_scheduler_behind_a_healthy_server_loses_its_credit_and_lets_its_requests_go_elsewhere()
 {
    let mut rig = Rig::start(&[]).await;
    rig.store(1).await;
    *rig.metrics_page.lock() = "vllm:generation_tokens_total 7".into();
    rig.relay(&open(), &json!({"max_tokens": 1000}), 10, 0);
    let _unanswered = (rig.call().await, rig.call().await);
    rig.expect_credit(1, 0).await;
    assert_eq!(rig.update().await, Update::Stalled { may_be_cause: true });
    eventually("routers hear of it", async || rig.is_stalled()).await;
}

#[tokio::test]
async fn a_model_can_be_offered_under_a_name_that_the_engine_does_not_list() {
    let mut rig = Rig::start(&["--let-engine-idle", "--model", "alias"]).await;
    rig.relay(&open(), &json!({"model": "alias"}), 10, 0);
    assert_eq!(rig.call().await.0["model"], "alias");
}

#[tokio::test]
async fn an_engine_that_returns_with_another_model_gets_no_requests() {
    let rig = Rig::start(QUIET).await;
    *rig.is_healthy.lock() = false;
    eventually("it is out", async || !rig.takes_jobs()).await;
    *rig.card.lock() = json!({"id": "other"});
    *rig.is_healthy.lock() = true;
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert!(!rig.takes_jobs());
    *rig.card.lock() = json!({"id": "m"});
    eventually("it is back", async || rig.takes_jobs()).await;
}

#[tokio::test]
async fn an_engine_that_returns_ignoring_salts_serves_its_owner_only() {
    let mut rig = Rig::start(&[QUIET, &["--engine-owner=acme"]].concat()).await;
    let acme = Namespace::new("acme", "");
    rig.relay(&acme, &json!({}), 10, 0);
    rig.call().await.1.send(answer(10, 0)).unwrap();
    assert_eq!(rig.response().await.0, Some(200));

    *rig.is_healthy.lock() = false;
    eventually("it is out", async || !rig.takes_jobs()).await;
    *rig.ignores_salts.lock() = true;
    *rig.is_healthy.lock() = true;
    eventually("it is back", async || rig.takes_jobs()).await;
    rig.relay(&acme, &json!({"user": "acme"}), 10, 0);
    let (body, reply) = rig.call().await;
    assert_eq!(body["user"], "acme");
    reply.send(answer(10, 0)).unwrap();
    assert_eq!(rig.response().await.0, Some(200));
    for other in [Namespace::new("globex", ""), open()] {
        rig.relay(&other, &json!({}), 10, 0);
        let (_, _, end) = rig.response().await;
        let (Update::Declined(refusal) | Update::EngineError(refusal)) = &end else {
            panic!("{end:?}")
        };
        assert_eq!(refusal.status, 403);
    }
}

#[tokio::test]
async fn a_stream_that_has_begun_outlives_a_pause_of_its_engine() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({"stream": true}), 10, 0);
    let (write, response) = stream();
    rig.call().await.1.send(response).unwrap();
    write.send("data: 1\n\n").unwrap();
    *rig.is_healthy.lock() = false;
    eventually("it is lost", async || rig.metrics().await.contains("engine_up 0")).await;
    write.send("data: [DONE]\n\n").unwrap();
    let relayed = "data: 1\n\ndata: [DONE]\n\n".to_owned();
    assert_eq!(rig.response().await, (Some(200), relayed, ENDED));
}

#[tokio::test]
async fn an_answer_that_the_engine_aborts_does_not_look_whole() {
    let mut rig = Rig::start(QUIET).await;
    for reason in [r#""abort""#, r#" "server_interrupted""#, r#""error""#, "null"] {
        let aborted = format!(r#"{{"choices":[{{"text":"a","finish_reason":{reason}}}]}}"#);
        rig.relay(&open(), &json!({"stream": true}), 10, 0);
        let events = format!("data: 1\n\ndata: {aborted}\n\ndata: [DONE]\n\n");
        rig.call().await.1.send(events.into_response()).unwrap();
        let (status, relayed, end) = rig.response().await;
        let check_end = |end| match reason {
            r#""abort""# => assert!(matches!(end, Update::Declined(it) if it.status == 503)),
            _ => assert_eq!(end, Update::Failed),
        };
        assert_eq!((status, relayed.contains("[DONE]")), (Some(200), false));
        check_end(end);
        if reason != "null" {
            assert_eq!(relayed, "data: 1\n\n");
            rig.relay(&open(), &json!({}), 10, 0);
            rig.call().await.1.send(aborted.into_response()).unwrap();
            let (status, relayed, end) = rig.response().await;
            assert_eq!((status, &*relayed), (None, ""));
            check_end(end);
        }
    }
}

#[tokio::test]
async fn bad_requests_are_rejected_with_no_retry_and_no_slices() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay_bytes(&open(), b"{\"novel\":\"\xff\"}"[..].into(), 10, 0);
    assert!(matches!(rig.response().await, (Some(400), _, Update::RelayEnd(_))));
    rig.relay(&open(), &json!({"name": "too long"}), 500_000, 0);
    assert_eq!(rig.call().await.0["name"], "too long");
    assert!(!rig.has_update());
}

#[tokio::test]
async fn a_lost_last_batch_of_an_idle_engine_ends_credit() {
    let mut rig = Rig::start(QUIET).await;
    rig.store(1).await;
    rig.store(2).await;
    rig.stream.publish_unheard(batch(json!({"type": "BlockRemoved", "block_hashes": [1]})));
    rig.expect_credit(1, 0).await;
    rig.expect_credit(2, 16).await;
}

#[tokio::test]
async fn a_restart_ends_credit_even_if_the_new_numbers_overtake_the_old() {
    let mut rig = Rig::start(QUIET).await;
    rig.store(1).await;
    rig.stream.restart().await;
    let salt = rig.salt(&open());
    (2..6).for_each(|hash| rig.stream.publish_unheard(stored(hash, Some(&salt))));
    rig.expect_credit(2, 16).await;
    assert_eq!(rig.credit(&open(), &[1; 16]), 0);
}

#[tokio::test]
async fn a_dead_engine_loses_its_credit_and_its_requests() {
    let mut rig = Rig::start(QUIET).await;
    rig.store(1).await;
    rig.relay(&open(), &json!({"stream": true}), 10, 0);
    let _unanswered = rig.call().await;
    *rig.is_healthy.lock() = false;
    rig.stream.kill().await;
    rig.expect_credit(1, 0).await;
    assert_eq!(rig.update().await, Update::Failed);
    eventually("routers hear of it", async || !rig.takes_jobs()).await;
}

#[tokio::test]
async fn hits_return_after_a_gap_that_replay_cannot_fill() {
    let mut rig = Rig::start(QUIET).await;
    rig.store(1).await;
    *rig.stream.log.lock() = vec![None; 5];
    rig.stream.publish(stored(2, None)).await;
    rig.expect_credit(1, 0).await;
    rig.relay(&open(), &json!({}), 16, 0);
    let (request, _respond) = rig.call().await;
    rig.stream.publish(stored(1, Some(request["cache_salt"].as_str().unwrap()))).await;
    rig.expect_credit(1, 16).await;
}

#[tokio::test]
async fn a_full_engine_that_publishes_nothing_keeps_its_silent_answers() {
    let mut rig = Rig::start(&[]).await;
    rig.relay(&open(), &json!({"stream": true}), 10, 0);
    let (write, response) = stream();
    rig.call().await.1.send(response).unwrap();
    write.send("data: 1\n\n: keep-alive\n\n").unwrap();
    let _waits_for_a_seat = rig.call().await;
    tokio::time::sleep(Duration::from_millis(2500)).await;
    assert!(rig.takes_jobs());
    write.send("data: [DONE]\n\n").unwrap();
    let relayed = "data: 1\n\n: keep-alive\n\ndata: [DONE]\n\n".to_owned();
    assert_eq!(rig.response().await, (Some(200), relayed, ENDED));
}

#[tokio::test]
async fn a_prompt_that_the_engine_renders_otherwise_is_credited_once_it_is_served() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({}), 1000, 992);
    let (_, respond) = rig.call().await;
    rig.store(1).await;
    respond.send(answer(1200, 0)).unwrap();
    eventually("it is credited", async || rig.credit(&open(), &[0; 1000]) == 992).await;
    rig.stream.publish(batch(json!({"type": "BlockRemoved", "block_hashes": [1]}))).await;
    eventually("it is evicted", async || rig.credit(&open(), &[0; 1000]) == 0).await;
}

#[tokio::test]
async fn a_stream_begins_at_its_first_token_and_fails_on_an_event_boundary() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({"stream": true}), 10, 0);
    let (write, response) = stream();
    rig.call().await.1.send(response).unwrap();
    write.send(": waiting\n\ndata: {\"choices\":").unwrap();
    tokio::time::sleep(Duration::from_millis(100)).await;
    assert!(!rig.has_update());
    write.send("[1]}\n\ndata: {\"cho").unwrap();
    drop(write);
    let first = "data: {\"choices\":[1]}\n\n".to_owned();
    assert_eq!(rig.response().await, (Some(200), first, Update::Failed));
}

#[tokio::test]
async fn a_client_sees_no_usage_event_that_it_did_not_ask_for() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({"stream": true}), 10, 0);
    let (write, response) = stream();
    rig.call().await.1.send(response).unwrap();
    let usage = "data: {\"choices\":[],\"usage\":{\"prompt_tokens\":10}}\n\n";
    for event in ["data: 1\n\n", usage, "data: [DONE]\n\n"] {
        write.send(event).unwrap();
    }
    let relayed = "data: 1\n\ndata: [DONE]\n\n".to_owned();
    assert_eq!(rig.response().await, (Some(200), relayed, ENDED));
}

#[tokio::test]
async fn a_clients_error_is_relayed_and_an_engines_error_fails_the_job() {
    let mut rig = Rig::start(QUIET).await;
    let response = |status| EngineResponse { status, content_type: "".into(), body: "".into() };
    let erred = |status| Update::EngineError(response(status));
    let in_stream = "data: {\"error\":{\"code\":400}}\n\n";
    for (status, body, expected) in [
        (400, "too long", (Some(400), "too long", ENDED)),
        (200, in_stream, (Some(400), "{\"error\":{\"code\":400}}", ENDED)),
        (404, "no such model", (None, "", erred(502))),
        (500, "broken", (None, "", erred(500))),
        (429, "full", (None, "", Update::Refused(Box::default()))),
        (503, "full", (None, "", Update::Declined(response(503)))),
    ] {
        rig.relay(&open(), &json!({"stream": true}), 10, 0);
        let status = StatusCode::from_u16(status).unwrap();
        rig.call().await.1.send((status, body).into_response()).unwrap();
        let mut response = rig.response().await;
        if let Update::Refused(load) = &mut response.2 {
            **load = Default::default();
        }
        assert_eq!(response, (expected.0, expected.1.to_owned(), expected.2));
    }
    assert!(rig.takes_jobs());
}

#[tokio::test]
async fn an_answer_too_long_to_relay_is_not_left_for_other_engines_to_try() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({}), 10, 0);
    let answer = "x".repeat(super::engine::MAX_REPLY_BYTES + 1);
    rig.call().await.1.send(answer.into_response()).unwrap();
    let (status, body, last) = rig.response().await;
    assert_eq!((status, last), (Some(400), ENDED));
    assert!(body.contains("16 MiB"), "{body}");
}

#[tokio::test]
async fn a_cancelled_request_is_withdrawn_from_the_engine_and_frees_the_queue() {
    let mut rig = Rig::start(QUIET).await;
    let cold = rig.relay(&open(), &json!({"stream": true}), 30_000, 0);
    let (_, mut respond) = rig.call().await;
    rig.relay(&open(), &json!({"name": "next"}), 20_000, 0);
    rig.order(cold, Order::Cancel);
    respond.closed().await;
    assert_eq!(rig.update().await, Update::Cancelled { computed: 30_000 });
    assert_eq!(rig.call().await.0["name"], "next");
}

#[tokio::test]
async fn a_hit_passes_a_cold_prompt_whose_usage_stays_true() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({"name": "shows that the tokens agree"}), 10, 0);
    rig.call().await.1.send(answer(10, 0)).unwrap();
    rig.response().await;
    let cold = rig.relay(&open(), &json!({"name": "cold"}), 100_000, 0);
    assert_eq!(rig.update().await, Update::NeedTokens);
    rig.order(cold, Order::Tokens(vec![7; 100_000]));
    let (mut request, mut respond) = rig.call().await;
    rig.relay(&open(), &json!({"name": "hit"}), 10, 0);
    let (hit, respond_to_hit) = rig.call().await;
    assert_eq!(hit["name"], "hit");
    respond_to_hit.send(answer(10, 0)).unwrap();
    rig.response().await;

    let mut held = 0;
    while let Some(prefix) = request["prompt"].as_array() {
        respond.send(answer(prefix.len(), held)).unwrap();
        held = prefix.len();
        (request, respond) = rig.call().await;
    }
    assert!(held > 0 && request["name"] == "cold");
    respond.send(answer(100_000, held)).unwrap();
    assert!(rig.response().await.1.contains("\"cached_tokens\":0"));
}

#[tokio::test]
async fn a_prompt_that_was_rendered_wrongly_is_credited_from_its_first_token() {
    let mut rig = Rig::start(QUIET).await;
    rig.relay(&open(), &json!({}), 151, 0);
    rig.call().await.1.send(answer(163, 0)).unwrap();
    rig.response().await;
    rig.relay(&open(), &json!({"stream": true}), 151, 144);
    let (write, response) = stream();
    rig.call().await.1.send(response).unwrap();
    write.send("data: 1\n\n").unwrap();
    eventually("it is credited", async || rig.credit(&open(), &[0; 151]) == 144).await;
}

#[tokio::test]
async fn a_wrong_template_raises_the_alarm() {
    let mut rig = Rig::start(QUIET).await;
    for _ in 0..8 {
        rig.relay(&open(), &json!({}), 151, 0);
        rig.call().await.1.send(answer(163, 128)).unwrap();
        rig.response().await;
    }
    let raised = "quillpath_bridge_mismatch_alarm{cause=\"prompt_length\"} 1";
    eventually("the alarm is raised", async || rig.metrics().await.contains(raised)).await;
}

#[tokio::test]
async fn misses_raise_the_alarm_on_an_engine_that_leaves_out_a_count_of_zero() {
    let mut rig = Rig::start(QUIET).await;
    let block = json!({"type": "BlockStored", "block_hashes": [1], "block_size": 992,
        "token_ids": vec![0; 992], "cache_salt": rig.salt(&open())});
    rig.stream.publish(batch(block)).await;
    rig.expect_credit(0, 16).await;
    let uncounted = || Json(json!({"usage": {"prompt_tokens": 1000}})).into_response();
    for response in [answer(1000, 992)].into_iter().chain((0..8).map(|_| uncounted())) {
        rig.relay(&open(), &json!({}), 1000, 992);
        rig.call().await.1.send(response).unwrap();
        rig.response().await;
    }
    let raised = "quillpath_bridge_mismatch_alarm{cause=\"missed_hits\"} 1";
    eventually("the alarm is raised", async || rig.metrics().await.contains(raised)).await;
}
