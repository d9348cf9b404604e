use super::*;

const MESSAGES: &str = "/v1/messages";
const RESPONSES: &str = "/v1/responses";
const EVENTS: &str = "text/event-stream";

/// The same conversation, as each endpoint takes it.
fn hello(path: &str, fields: Value) -> Value {
    let mut body = match path {
        RESPONSES => json!({"instructions": "Be brief.", "input": "Hello", "max_output_tokens": 8}),
        MESSAGES => json!({"system": "Be brief.", "max_tokens": 8,
            "messages": [{"role": "user", "content": "Hello"}]}),
        _ => json!({"max_tokens": 8, "messages": [
            {"role": "system", "content": "Be brief."}, {"role": "user", "content": "Hello"}]}),
    };
    body["model"] = "stand-in".into();
    body.as_object_mut().unwrap().extend(fields.as_object().unwrap().clone());
    body
}

/// The id and data of each event, without what differs between responses.
fn events(got: &Got) -> Vec<(Option<String>, Value)> {
    let event = |text: &str| {
        let field = |name| text.lines().find_map(|line: &str| line.strip_prefix(name));
        let mut data: Value = serde_json::from_str(field("data: ")?).expect(text);
        assert_eq!(data["type"].as_str(), field("event: "), "{text}");
        data.pointer_mut("/response/created_at").map(Value::take);
        Some((field("id: ").map(str::to_owned), data))
    };
    got.body.split("\n\n").filter_map(event).collect()
}

fn data(got: &Got) -> Vec<Value> {
    events(got).into_iter().map(|(_, data)| data).collect()
}

fn joined(events: &[Value], pointer: &str) -> String {
    events.iter().filter_map(|data| data.pointer(pointer)?.as_str()).collect()
}

#[tokio::test]
async fn every_format_gives_the_answer_of_the_same_chat() {
    let router = Router::start(Script::Whole);
    let ask = async |path, fields| router.post(path, &[], hello(path, fields)).await;
    let chat = ask(CHAT, json!({})).await.json();
    let text = chat["choices"][0]["message"]["content"].as_str().unwrap();
    let tokens = chat["usage"]["prompt_tokens"].as_u64().unwrap();

    let message = ask(MESSAGES, json!({})).await.json();
    assert_eq!(message["content"], json!([{"type": "text", "text": text}]));
    assert_eq!(message["stop_reason"], "max_tokens");
    let usage = json!({"input_tokens": tokens - 6, "cache_creation_input_tokens": 0,
        "cache_read_input_tokens": 6, "output_tokens": 8});
    assert_eq!(message["usage"], usage);
    let counted = router.post("/v1/messages/count_tokens", &[], hello(MESSAGES, json!({}))).await;
    assert_eq!(counted.json(), json!({"input_tokens": tokens}));
    let stream = data(&ask(MESSAGES, json!({"stream": true})).await);
    assert_eq!(joined(&stream, "/delta/text"), text);
    assert_eq!(stream[stream.len() - 2]["usage"], usage);
    let stopped = ask(MESSAGES, json!({"stop_sequences": ["x", &text[20..30]]})).await.json();
    assert_eq!(stopped["content"][0]["text"], text[..20]);
    assert_eq!(stopped["stop_sequence"], text[20..30]);

    let response = ask(RESPONSES, json!({})).await.json();
    assert_eq!(response["output"][0]["content"][0]["text"], text);
    assert_eq!(response["incomplete_details"]["reason"], "max_output_tokens");
    assert_eq!(response["usage"]["total_tokens"], tokens + 8);
    let stream = data(&ask(RESPONSES, json!({"stream": true})).await);
    assert_eq!(joined(&stream, "/delta"), text);
    assert!(stream.iter().enumerate().all(|(at, data)| data["sequence_number"] == at));
    assert_eq!(joined(&stream, "/response/output/0/content/0/text"), text);
}

#[tokio::test]
async fn another_router_resumes_either_format_after_any_token() {
    let (first, second) = (Router::start(Script::Whole), Router::start(Script::Whole));
    for (path, openings) in [(MESSAGES, 2), (RESPONSES, 4)] {
        let body = hello(path, json!({"stream": true}));
        let whole = events(&first.post(path, &[], &body).await);
        assert!(whole[..openings].iter().all(|(id, _)| id.is_none()));
        for at in openings..openings + 8 {
            let id = whole[at].0.as_deref().unwrap();
            let rest = second.post(path, &[("last-event-id", id)], &body).await;
            assert_eq!(events(&rest), whole[at + 1..]);
        }
    }
}

#[tokio::test]
async fn a_resumed_response_sends_new_tokens_before_the_old_are_decoded_again() {
    let router = Router::start(Script::Whole);
    let body = hello(RESPONSES, json!({"stream": true})).to_string();
    let id = events(&router.post(RESPONSES, &[], &body).await).swap_remove(8).0.unwrap();
    *router.fleet.script.lock() = Script::PauseAt(2);
    let head = format!("POST {RESPONSES} HTTP/1.1\r\nconnection: close\r\nlast-event-id: {id}");
    let request = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    let (mut socket, mut early) = (router.send(&request).await, Vec::new());
    while !String::from_utf8_lossy(&early).contains(":8\nevent: response.output_text.delta") {
        assert_ne!(socket.read_buf(&mut early).await.unwrap(), 0);
    }
    router.fleet.gate.cancel();
    assert!(read_to_close(socket).await.contains("event: response.incomplete"));
}

#[tokio::test]
async fn failures_are_spelt_as_each_format_does() {
    let router = Router::start(Script::FailAt(3));
    for path in [MESSAGES, RESPONSES] {
        let stream = data(&router.post(path, &[], hello(path, json!({"stream": true}))).await);
        let last = stream.last().unwrap();
        assert!(last["type"] == "error" && last["error"]["message"].is_string(), "{last}");
    }
    let refused = router.post(MESSAGES, &[], hello(MESSAGES, json!({}))).await;
    assert_eq!(refused.json()["error"]["type"], "overloaded_error");
    assert!(refused.headers.contains_key("retry-after-ms"));
    let bad = router.post(MESSAGES, &[], hello(MESSAGES, json!({"max_tokens": null}))).await;
    bad.assert_error(400, "max_tokens");
    assert_eq!(bad.json()["type"], "error");
    let stored = hello(RESPONSES, json!({"previous_response_id": "resp_1"}));
    router.post(RESPONSES, &[], stored).await.assert_error(400, "stored");
    router.get("/v1/responses/resp_1").await.assert_error(404, "stored state");
}

/// Reasoning, text, and two calls whose pieces are mixed and cut anywhere.
fn engine_stream() -> Script {
    let pieces = vec![
        "data: {\"choices\":[{\"delta\":{\"role\":\"assistant\",\"content\":\"\"}}]}\n\n",
        "data: {\"choices\":[{\"delta\":{\"reasoning\":\"Hm\",\"reasoning_content\":\"Hm\"}}]}\n\ndata: {\"choi",
        "ces\":[{\"delta\":{\"content\":\"A \\\"b\\\"\"}}]}\n\n",
        ": alive\n\n",
        r#"data: {"choices":[{"delta":{"tool_calls":[{"index":0,"id":"c0","function":{"name":"ls"}}]}}]}"#,
        "\n\n",
        r#"data: {"choices":[{"delta":{"tool_calls":[{"index":0,"function":{"arguments":"{\"a\":"}},
            {"index":1,"id":"c1","function":{"name":"patch","arguments":"{\"input\":\"x\"}"}}]}}]}"#
            .replace('\n', "")
            .leak(),
        "\n\n",
        r#"data: {"choices":[{"delta":{"content":"\n","tool_calls":[{"index":0,"function":{"arguments":"1}"}}]},"finish_reason":"tool_calls"}]}"#,
        "\n\n",
        r#"data: {"choices":[],"usage":{"prompt_tokens":50,"completion_tokens":9,"prompt_tokens_details":{"cached_tokens":32}}}"#,
        "\n\ndata: [DONE]\n\n",
    ];
    Script::Relay(200, EVENTS, pieces.into_iter().map(Ok).collect())
}

#[tokio::test]
async fn an_engines_chunks_become_whole_blocks_of_a_message() {
    let router = Router::start(engine_stream());
    let body = hello(MESSAGES, json!({"model": "engine", "stream": true}));
    let stream = data(&router.post(MESSAGES, &[], body).await);
    let request = router.fleet.last_relayed.lock().take().unwrap();
    let sent: Value =
        serde_json::from_slice(&request.wordings.iter().next().unwrap().body).unwrap();
    assert_eq!((request.path, &sent["messages"]), (CHAT, &hello(CHAT, json!({}))["messages"]));
    assert_eq!(joined(&stream, "/content_block/type"), "thinkingtexttool_usetool_use");
    let block =
        |index: u32| Vec::from_iter(stream.iter().filter(|it| it["index"] == index).cloned());
    assert_eq!(joined(&block(0), "/delta/thinking"), "Hm");
    assert_eq!(joined(&block(1), "/delta/text"), "A \"b\"");
    assert_eq!(joined(&block(2), "/delta/partial_json"), "{\"a\":1}");
    assert_eq!(joined(&block(3), "/content_block/name"), "patch");
    assert!(stream.iter().filter_map(|data| data["index"].as_u64()).is_sorted());
    assert!(stream.contains(&json!({"type": "ping"})));
    let ending = &stream[stream.len() - 2];
    assert_eq!(ending["delta"]["stop_reason"], "tool_use");
    assert_eq!(ending["usage"]["input_tokens"], 18);
    assert_eq!(*router.fleet.ended.lock(), [(Outcome::Answered, 9)]);
}

#[tokio::test]
async fn calls_come_back_as_the_kind_of_tool_that_was_offered() {
    let router = Router::start(engine_stream());
    let tools = json!([{"type": "function", "name": "ls"}, {"type": "custom", "name": "patch"}]);
    let body = hello(RESPONSES, json!({"model": "engine", "stream": true, "tools": tools}));
    let stream = data(&router.post(RESPONSES, &[], body).await);
    let last = stream.last().unwrap();
    assert_eq!(last["type"], "response.completed");
    let output = last["response"]["output"].as_array().unwrap();
    assert_eq!(joined(output, "/type"), "reasoningmessagefunction_callcustom_tool_call");
    assert_eq!((&output[2]["arguments"], &output[3]["input"]), (&json!("{\"a\":1}"), &json!("x")));
    let done = stream.iter().filter(|data| data["type"] == "response.output_item.done");
    assert!(done.map(|data| &data["item"]).eq(output));
}

#[tokio::test]
async fn an_engines_error_or_early_end_is_never_an_answer() {
    let error = r#"{"error":{"message":"This model's maximum context length is 9 tokens"}}"#;
    let router = Router::start(Script::Relay(400, "application/json", vec![Ok(error)]));
    let body = hello(MESSAGES, json!({"model": "engine", "stream": true}));
    router.post(MESSAGES, &[], &body).await.assert_error(400, "prompt is too long: This model");
    let error = r#"{"error":{"message":"m is not a multimodal model"}}"#;
    *router.fleet.script.lock() = Script::Relay(400, "application/json", vec![Ok(error)]);
    let image = json!({"type": "image", "source": {"type": "url", "url": "a"}});
    let shown = json!({"model": "engine", "max_tokens": 1, "messages": [{"role": "user", "content": [image]}]});
    router.post(MESSAGES, &[], &shown).await.assert_error(400, "Could not process image: m is");
    let cut = "data: {\"choices\":[{\"delta\":{\"content\":\"A\"}}]}\n\n";
    let failed = "event: error\ndata: {\"error\":{\"message\":\"out of memory\"}}\n\n";
    for (last, cause) in [("", "broke off"), (failed, "out of memory")] {
        *router.fleet.script.lock() = Script::Relay(200, EVENTS, vec![Ok(cut), Ok(last)]);
        let stream = data(&router.post(MESSAGES, &[], &body).await);
        assert!(joined(&stream[stream.len() - 1..], "/error/message").contains(cause));
    }
}

/// An engine's stream of these deltas, and then of this finish reason.
fn stream_of(deltas: &[Value], reason: &str) -> Script {
    let choices = deltas.iter().map(|delta| json!({"delta": delta}));
    let event = |choice| Ok(&*format!("data: {}\n\n", json!({"choices": [choice]})).leak());
    Script::Relay(
        200,
        EVENTS,
        choices.chain([json!({"finish_reason": reason})]).map(event).collect(),
    )
}

fn piece(id: Option<&str>, name: Option<&str>, arguments: &str) -> Value {
    json!({"tool_calls": [{"index": 0, "id": id, "function": {"name": name, "arguments": arguments}}]})
}

#[tokio::test]
async fn no_answer_that_was_broken_off_is_called_complete() {
    let router = Router::start(Script::Whole);
    let (text, cut) = (json!({"content": "A"}), piece(Some("c"), Some("ls"), r#"{"path": "/ho"#));
    for (delta, reason, is_whole) in [
        (&text, "stop", true),
        (&text, "abort", false),
        (&text, "server_interrupted", false),
        (&text, "error", false),
        (&text, "repetition", false),
        (&text, "a word of the future", false),
        (&text, "", false),
        (&cut, "tool_calls", false),
        (&cut, "stop", false),
    ] {
        let whole = json!({"choices": [{"message": delta, "finish_reason": reason}]});
        for (path, stream) in
            [(MESSAGES, true), (MESSAGES, false), (RESPONSES, true), (RESPONSES, false)]
        {
            *router.fleet.script.lock() = match stream {
                true => stream_of(std::slice::from_ref(delta), reason),
                false => Script::Relay(200, "application/json", vec![Ok(whole.to_string().leak())]),
            };
            let body = hello(path, json!({"model": "engine", "stream": stream}));
            let got = router.post(path, &[], body).await.body;
            let signs = ["end_turn", r#""stop_reason":"tool_use""#, r#""completed""#];
            assert_eq!(signs.iter().any(|sign| got.contains(sign)), is_whole, "{reason}: {got}");
        }
    }
}

#[tokio::test]
async fn calls_that_share_an_index_stay_separate() {
    let router = Router::start(Script::Whole);
    let (a, b, f, g) = (Some("a"), Some("b"), Some("f"), Some("g"));
    let (one, two) = (r#"{"n":1}"#, r#"{"n":2}"#);
    let both = [("f", one), ("f", two)];
    for (pieces, calls) in [
        (&[(a, f, ""), (None, None, one), (b, f, ""), (None, None, two)][..], &both[..]),
        (&[(a, f, one), (a, f, ""), (None, None, two)], &both),
        (&[(None, f, one), (None, f, two)], &both),
        (&[(a, f, "{"), (b, f, "{"), (a, None, &one[1..]), (b, None, &two[1..])], &both),
        (&[(a, f, ""), (b, g, "")], &[("f", "{}"), ("g", "{}")]),
        // These are one call, whose name or id the engine repeats or cuts.
        (&[(a, f, "{"), (a, f, &one[1..]), (a, f, "")], &both[..1]),
        (&[(a, f, "{"), (b, None, &one[1..])], &both[..1]),
        (&[(a, f, ""), (None, g, one)], &[("fg", one)]),
    ] {
        let deltas = Vec::from_iter(pieces.iter().map(|&(id, name, text)| piece(id, name, text)));
        *router.fleet.script.lock() = stream_of(&deltas, "tool_calls");
        let body = hello(RESPONSES, json!({"model": "engine", "stream": true}));
        let last = data(&router.post(RESPONSES, &[], body).await).pop().unwrap();
        let output = last["response"]["output"].as_array().unwrap();
        let got = output.iter().map(|it| json!([it["name"], it["arguments"]]));
        assert_eq!(Value::from_iter(got), json!(calls), "{pieces:?}");
        assert!(output.len() == 1 || output[0]["call_id"] != output[1]["call_id"]);
    }
}

#[tokio::test]
async fn what_follows_a_call_is_kept() {
    let deltas = [piece(None, Some("f"), "{}"), json!({"reasoning": "Hm.", "content": "So."})];
    let router = Router::start(stream_of(&deltas, "tool_calls"));
    let body = hello(MESSAGES, json!({"model": "engine", "stream": true}));
    let stream = data(&router.post(MESSAGES, &[], body).await);
    assert_eq!(joined(&stream, "/delta/thinking") + &joined(&stream, "/delta/text"), "Hm.So.");
}

#[tokio::test]
async fn notice_of_a_turn_reaches_a_worker_even_if_its_client_leaves() {
    let router = Router::start(Script::Whole);
    let got = router.post("/v1/completions/prefetch", &[], completion(json!({}))).await;
    assert_eq!(got.json(), json!({"prompt_tokens": 40, "cached_tokens": 6}));
    *router.fleet.script.lock() = Script::NeverBegin;
    let body = hello(MESSAGES, json!({})).to_string();
    let head = format!("POST {MESSAGES}/prefetch HTTP/1.1\r\ncontent-length: {}", body.len());
    let socket = router.send(&format!("{head}\r\n\r\n{body}")).await;
    eventually("it starts", async || router.in_flight() == 1).await;
    let routers_end = other_end(&socket);
    drop(socket);
    let is_open = || {
        let mut files = std::fs::read_dir("/proc/self/fd").unwrap().flatten();
        files.any(|file| file.path().read_link().is_ok_and(|it| it == routers_end))
    };
    eventually("the router drops the connection", async || !is_open()).await;
    assert_eq!(router.in_flight(), 1);
}

/// What the kernel calls the accepted end of a connection within this process.
fn other_end(socket: &TcpStream) -> std::path::PathBuf {
    let [own, peer] = [socket.local_addr(), socket.peer_addr()].map(|it| it.unwrap().port());
    let ends = format!(":{peer:04X} 0100007F:{own:04X} 01 ");
    // A reading may skip a line while other sockets come and go.
    let inode = (0..10).find_map(|_| {
        let table = std::fs::read_to_string("/proc/self/net/tcp").unwrap();
        let line = table.lines().find(|line| line.contains(&ends))?;
        line.split_whitespace().nth(9).map(str::to_owned)
    });
    format!("socket:[{}]", inode.expect("the router has accepted it")).into()
}

#[tokio::test]
async fn removing_a_tenant_ends_its_requests_at_any_stage() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let other = "[tenants.other]\nkeys = ['other']\n";
    std::fs::write(&file, format!("{other}[tenants.acme]\nkeys = ['k']")).unwrap();
    let flags = ["--tenants", file.path().to_str().unwrap()];
    let router = Router::configured(Script::PauseAt(2), &flags, |_| {});
    let ask = |stream| {
        router.post(MESSAGES, &[("x-api-key", "k")], hello(MESSAGES, json!({"stream": stream})))
    };
    let remove = async {
        eventually("they start", async || router.in_flight() == 2).await;
        std::fs::write(&file, other).unwrap();
    };
    let (stream, whole, ()) = tokio::join!(ask(true), ask(false), remove);
    assert_eq!(data(&stream).last().unwrap()["type"], "error");
    whole.assert_error(503, "removed");
    ask(false).await.assert_error(401, "no tenant");
}
