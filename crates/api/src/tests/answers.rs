use super::*;

fn streamed(mut fields: Value) -> Value {
    fields["stream"] = true.into();
    fields["stream_options"] = json!({"include_usage": true});
    completion(fields)
}

#[tokio::test]
async fn a_completion_has_the_models_answer_its_usage_and_its_sources() {
    let got = Router::start(Script::Whole).complete(json!({"temperature": 2, "new": []})).await;
    let choice =
        json!({"index": 0, "text": expected(16), "logprobs": null, "finish_reason": "length"});
    assert_eq!(got.json()["choices"], json!([choice]));
    assert_eq!(
        got.json()["usage"],
        json!({"prompt_tokens": 40, "completion_tokens": 16, "total_tokens": 56,
               "prompt_tokens_details": {"cached_tokens": 6}})
    );
    assert_eq!(got.header("x-quillpath-worker"), "worker-7");
    assert_eq!(got.header("x-quillpath-tokens"), "fast=1,peer=2,store=3,computed=4");
}

#[tokio::test]
async fn chat_answers_the_tokens_that_tokenize_reports_streamed_or_not() {
    let router = Router::start(Script::Whole);
    let mut body = json!({"model": "stand-in", "cache_salt": "s", "max_completion_tokens": 700,
        "messages": [{"role": "user", "content": [{"type": "text", "text": "héllo ".repeat(9000)}]}]});
    let listed = router.post("/tokenize", &[], &body).await.json();
    let tokens: Vec<u32> = serde_json::from_value(listed["tokens"].clone()).unwrap();
    assert_eq!(listed["count"], tokens.len());
    let answer = seed(&Namespace::new("default", "s"), &tokens).text(700);
    let whole = router.post(CHAT, &[], &body).await.json();
    assert_eq!(whole["choices"][0]["message"], json!({"role": "assistant", "content": answer}));
    body["stream"] = true.into();
    let stream = router.post(CHAT, &[], &body).await;
    assert_eq!(stream.streamed_text(), answer);
    let events = stream.events();
    assert_eq!(events[0].1["choices"][0]["delta"]["role"], "assistant");
    assert!(events.iter().all(|(_, data)| data["object"] == "chat.completion.chunk"));
    assert!(events.iter().all(|(_, data)| data.get("usage").is_none()));
}

#[tokio::test]
async fn a_stream_has_an_event_for_each_token_then_the_finish_and_the_usage() {
    let options = json!({"include_usage": true, "continuous_usage_stats": true});
    let fields = json!({"max_tokens": 3, "stream": true, "stream_options": options});
    let got = Router::start(Script::Whole).complete(fields).await;
    assert_eq!(got.header("content-type"), "text/event-stream");
    let events = got.events();
    for ((id, data), count) in events.iter().zip([1, 2, 3, 3, 3]) {
        assert_eq!(*id, format!("{}:{count}", &events[0].0[..32]));
        assert_eq!(data["usage"]["completion_tokens"], count);
    }
    assert_eq!(events[3].1["choices"][0]["finish_reason"], "length");
    assert_eq!(events[4].1["choices"], json!([]));
    assert!(got.body.ends_with("}\n\ndata: [DONE]\n\n"));
}

#[tokio::test]
async fn a_stop_string_that_spans_tokens_cuts_the_text() {
    let (router, text) = (Router::start(Script::Whole), expected(16));
    let fields = json!({"stop": ["never", &text[22..40]]});
    let whole = router.complete(fields.clone()).await.json();
    assert_eq!(whole["choices"][0]["text"], text[..22]);
    assert_eq!(whole["choices"][0]["finish_reason"], "stop");
    assert_eq!(whole["usage"]["completion_tokens"], 5);
    assert_eq!(router.post(COMPLETIONS, &[], streamed(fields)).await.streamed_text(), text[..22]);
}

#[tokio::test]
async fn a_stream_is_not_accepted_while_its_first_token_may_begin_a_stop_string() {
    let router = Router::start(Script::FailAt(1));
    for (stop, status) in [(format!("{}!", expected(1)), 503), ("never".to_owned(), 200)] {
        let got = router.post(COMPLETIONS, &[], streamed(json!({"stop": stop}))).await;
        assert_eq!(got.status, status);
    }
}

#[tokio::test]
async fn another_router_resumes_a_stream_after_any_event() {
    let (first, second) = (Router::start(Script::Whole), Router::start(Script::Whole));
    for stop in [Value::Null, expected(8)[22..40].into(), expected(8)[..3].into()] {
        let body = streamed(json!({"max_tokens": 8, "stop": stop}));
        let events = first.post(COMPLETIONS, &[], &body).await.events();
        for (at, (id, _)) in events.iter().enumerate() {
            let rest = second.post(COMPLETIONS, &[("last-event-id", id)], &body).await;
            assert_eq!(rest.events(), events[(at + 1).min(events.len() - 2)..]);
            assert!(rest.body.ends_with("data: [DONE]\n\n"));
        }
    }
}

#[tokio::test]
async fn an_event_id_survives_any_spelling_of_the_same_request() {
    let router = Router::start(Script::Whole);
    let plain = r#"{"model":"stand-in","prompt":"é/","stream":true,"stop":["x","y"]}"#;
    let respelt = r#"{ "stop": ["y", "x"], "stream": true, "prompt": "\u00e9\/", "max_tokens": 16,
        "cache_salt": "", "model": "stand-in" }"#;
    let events = router.post(COMPLETIONS, &[], plain).await.events();
    let rest = router.post(COMPLETIONS, &[("last-event-id", &events[4].0)], respelt).await;
    assert_eq!(rest.events(), events[5..]);
}

#[tokio::test]
async fn an_event_id_resumes_no_other_request() {
    let router = Router::start(Script::Whole);
    let body = streamed(json!({}));
    let id = router.post(COMPLETIONS, &[], &body).await.events().swap_remove(2).0;
    let resume = ("last-event-id", &id[..]);
    let edited = |at: usize| {
        let mut tokens = prompt();
        tokens[at] += 1;
        json!({"prompt": tokens})
    };
    let others = [json!({"max_tokens": 17}), json!({"cache_salt": "s"}), json!({"stop": "x"})];
    for other in others.into_iter().chain([0, 31, 32, 39].map(edited)) {
        let got = router.post(COMPLETIONS, &[resume], streamed(other)).await;
        got.assert_error(400, "another request");
    }
    let stranger = router.post(COMPLETIONS, &[resume, ("authorization", "Bearer b")], &body).await;
    stranger.assert_error(400, "another request");
    let unstreamed = router.post(COMPLETIONS, &[resume], completion(json!({}))).await;
    unstreamed.assert_error(400, "`stream`");
    for (count, cause) in [(":17", "max_tokens is 16"), (":-1", "must be"), ("", "must be")] {
        let id = format!("{}{count}", &id[..32]);
        router.post(COMPLETIONS, &[("last-event-id", &id)], &body).await.assert_error(400, cause);
    }
}

#[tokio::test]
async fn an_answer_that_cannot_be_finished_never_looks_whole() {
    for script in [Script::FailAt(5), Script::EndAt(5)] {
        let router = Router::start(script);
        let stream = router.post(COMPLETIONS, &[], streamed(json!({}))).await;
        assert_eq!(stream.streamed_text(), expected(5));
        let (_, last) = stream.body.trim_end().rsplit_once("\n\n").unwrap();
        assert!(last.starts_with("event: error\ndata: {\"error\":{\"message\""), "{last}");
        let whole = router.complete(json!({})).await;
        whole.assert_error(503, "worker");
        assert!(whole.headers.contains_key("retry-after"));
        assert_eq!(*router.fleet.ended.lock(), [(Outcome::Failed, 5), (Outcome::NoWorker, 0)]);
    }
}

#[tokio::test]
async fn request_ids_and_trace_context_come_back() {
    let router = Router::start(Script::Whole);
    let headers = [("x-request-id", "mine"), ("traceparent", "00-ab-cd-01")];
    let got = router.post(COMPLETIONS, &headers, "not json").await;
    assert_eq!((got.header("x-request-id"), got.header("traceparent")), ("mine", "00-ab-cd-01"));
    let (one, two) = (router.get("/health").await, router.get("/health").await);
    assert_ne!(one.header("x-request-id"), two.header("x-request-id"));
}

#[tokio::test]
async fn the_log_has_each_requests_counts_and_neither_its_prompt_nor_its_key() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let flags = ["--request-log", file.path().to_str().unwrap()];
    let router = Router::configured(Script::Whole, &flags, |_| {});
    let body = completion(json!({"prompt": "private words", "prompt_cache_key": "private user"}));
    for key in ["Bearer private-a", "Bearer private-a", "Bearer private-b"] {
        router.post(COMPLETIONS, &[("authorization", key), ("x-request-id", "r\"1")], &body).await;
    }
    *router.fleet.script.lock() = Script::Refuse(NO_WORKER);
    router.complete(json!({})).await;
    router.stop.cancel();
    router.serving.await.unwrap();

    let text = std::fs::read_to_string(&file).unwrap();
    let lines: Vec<Value> = text.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    let [first, second, stranger, refused] = &lines[..] else { panic!("{text}") };
    let wanted = json!({"id": "r\"1", "endpoint": COMPLETIONS, "model": "stand-in",
        "worker": "worker-7", "outcome": "answered", "output_tokens": 16,
        "prompt_tokens": {"fast": 1, "peer": 2, "store": 3, "computed": 4}});
    assert!(
        wanted.as_object().unwrap().iter().all(|(name, value)| first[name] == *value),
        "{text}"
    );
    assert!(first["first_token_ms"].as_f64().unwrap() <= first["total_ms"].as_f64().unwrap());
    assert!(first["session"] == second["session"] && first["session"] != stranger["session"]);
    assert!(refused["tenant"] == "default" && refused["cause"] == "no_worker");
    assert!(!text.contains("private"));
}

#[tokio::test]
async fn a_router_that_turns_new_work_away_unread_still_resumes_a_stream() {
    let (router, body) = (Router::start(Script::Whole), completion(json!({"stream": true})));
    let events = router.post(COMPLETIONS, &[], &body).await.events();
    *router.fleet.is_congested.lock() = true;
    assert_eq!(router.post(COMPLETIONS, &[], &body).await.status, 429);
    let rest = router.post(COMPLETIONS, &[("last-event-id", &events[1].0)], &body).await;
    assert_eq!(rest.status, 200);
}

#[tokio::test]
async fn an_event_id_spares_no_notice_from_being_shed() {
    let (router, body) = (Router::start(Script::Whole), completion(json!({"stream": true})));
    let (path, id) = (format!("{COMPLETIONS}/prefetch"), [("last-event-id", "made up")]);
    assert_eq!(router.post(&path, &id, &body).await.status, 200);
    *router.fleet.is_congested.lock() = true;
    assert_eq!(router.post(&path, &id, &body).await.status, 429);
}
