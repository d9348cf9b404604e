//! The whole client, against a router that recomputes every prompt and misbehaves on demand.

use std::future::pending;
use std::io::Write;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use clap::Parser;
use futures_util::{StreamExt, stream};
use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_load::{Args, Report};
use quillpath_prompt::{Kind, Tokenizer};
use serde_json::json;

/// What the mock does to every fifth request.
#[derive(Clone, Copy, PartialEq)]
enum Fault {
    None,
    Refuse,
    /// Refuses every prompt of 550 tokens, and no other.
    RefuseOne,
    /// Refuses every prompt but the greeting, and asks for fewer.
    RefuseAll,
    Lie,
    /// Lies in every answer, and in the rest of a resumed stream too.
    AlwaysLie,
    EndEarly,
    BreakMidStream,
    OnlyPing,
    Dawdle,
}

struct Mock {
    fault: Fault,
    tokenizer: Tokenizer,
    requests: AtomicU32,
}

async fn answer(State(mock): State<Arc<Mock>>, headers: HeaderMap, body: Bytes) -> Response {
    let resumed = headers.get("last-event-id").map(|id| id.to_str().unwrap()[2..].parse().unwrap());
    let is_due = resumed.is_none() && mock.requests.fetch_add(1, Relaxed) % 5 == 4;
    let fault = if is_due { mock.fault } else { Fault::None };
    let body = quillpath_prompt::Body::parse(Kind::Tokenize, body).unwrap();
    let prompt = mock.tokenizer.encode(&body).unwrap();
    let is_refused = match mock.fault {
        Fault::RefuseOne => prompt.len() == 550,
        Fault::RefuseAll => prompt.len() > 100,
        _ => fault == Fault::Refuse,
    };
    if is_refused {
        let headers = [("retry-after-ms", "1"), ("x-quillpath-weight", "1")];
        return (StatusCode::TOO_MANY_REQUESTS, headers).into_response();
    }
    let lies = fault == Fault::Lie || mock.fault == Fault::AlwaysLie;
    let tenant = if lies { "stranger" } else { "default" };
    let seed = ModelSpec::light("stand-in").recompute(&Namespace::new(tenant, ""), &prompt);
    let count = body.max_tokens.unwrap();
    let usage = json!({"prompt_tokens": prompt.len(), "completion_tokens": count});
    let chunk = |text: &str, is_last: bool| {
        let choice = json!({"text": text, "finish_reason": is_last.then_some("length")});
        json!({"choices": [choice], "usage": usage})
    };
    if !body.stream {
        return chunk(&seed.text(count), true).to_string().into_response();
    }
    let event = |i| {
        let text = seed.token(i).text();
        let data = chunk(str::from_utf8(&text).unwrap(), i + 1 == count);
        Ok(format!("id: d:{}\ndata: {data}\n\n", i + 1))
    };
    let mut events: Vec<_> = (resumed.unwrap_or(0)..count).map(event).collect();
    match fault {
        Fault::EndEarly => {}
        Fault::BreakMidStream => events[2] = Err(std::io::Error::other("cut")),
        _ => events.push(Ok("data: [DONE]\n\n".into())),
    }
    let mut pause = Duration::from_millis(if fault == Fault::Dawdle { 400 } else { 1 });
    if fault == Fault::OnlyPing {
        events.splice(..0, (0..60).map(|_| Ok(": ping\n\n".into())));
        pause = Duration::from_secs(1);
    }
    let paced = stream::iter(events).then(move |event| async move {
        tokio::time::sleep(pause).await;
        event
    });
    Body::from_stream(paced).into_response()
}

async fn start_mock(fault: Fault) -> SocketAddr {
    let mock = Mock { fault, tokenizer: Tokenizer::load(None).unwrap(), requests: 0.into() };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap();
    let routes = axum::Router::new().fallback(answer).with_state(Arc::new(mock));
    tokio::spawn(async { axum::serve(listener, routes).await });
    address
}

/// Flags for a trace of 40 requests from three tenants, to a new mock.
async fn flags(fault: Fault, folder: &tempfile::TempDir) -> String {
    let (address, path) = (start_mock(fault).await, folder.path().join("trace.jsonl"));
    let mut trace = std::fs::File::create(&path).unwrap();
    for i in 0..40 {
        let (tenant, segments) = (format!("t{}", i % 3), [[1, 500], [2, 20 * i], [100 + i, 30]]);
        let line =
            json!({"timestamp": i, "tenant": tenant, "segments": segments, "output_length": 5});
        writeln!(trace, "{line}").unwrap();
    }
    format!(
        "--url http://{address} --trace {} --workers 1 --profile light --one-tenant",
        path.display()
    )
}

fn args(flags: &str) -> Args {
    Args::parse_from(["load"].into_iter().chain(flags.split_whitespace()))
}

async fn report(fault: Fault, more: &str) -> Report {
    let folder = tempfile::tempdir().unwrap();
    let flags = flags(fault, &folder).await;
    quillpath_load::report(args(&format!("{flags} {more}")), pending).await.unwrap()
}

fn endings(report: &Report) -> [usize; 4] {
    let summary = &report.steps[0].summary;
    [summary.answered, summary.refused, summary.failed, summary.wrong]
}

#[tokio::test]
async fn right_answers_pass_in_every_form() {
    for form in
        ["", "--no-stream", "--format chat", "--format chat --no-stream", "--http2", "--http2 1"]
    {
        assert_eq!(endings(&report(Fault::None, form).await), [40, 0, 0, 0], "{form}");
    }
}

#[tokio::test]
async fn refusals_short_answers_and_wrong_ones_are_each_counted() {
    assert_eq!(endings(&report(Fault::Refuse, "").await), [32, 8, 0, 0]);
    assert_eq!(endings(&report(Fault::EndEarly, "").await), [32, 0, 8, 0]);
    assert_eq!(endings(&report(Fault::Lie, "").await), [32, 0, 0, 8]);
}

#[tokio::test]
async fn a_client_retries_twice_and_then_gives_up_only_that_conversation() {
    // The second request opens the second tenant's conversation of 13 turns.
    let report = report(Fault::RefuseOne, "--retry --rate 20").await;
    assert_eq!(endings(&report), [27, 1, 0, 0]);
    assert_eq!((report.steps[0].refusals, report.steps[0].not_sent), (3, 12));
}

#[tokio::test]
async fn streams_that_fall_behind_their_pace_breach_the_limit_on_ages() {
    for (pace, is_behind) in [(50.0, true), (0.1, false)] {
        let report = report(Fault::Dawdle, &format!("--decode-tokens-per-s {pace}")).await;
        let summary = &report.steps[0].summary;
        assert_eq!(summary.breaches.iter().any(|it| it.contains("token's age")), is_behind);
    }
}

#[tokio::test]
async fn slow_answers_in_little_memory_lower_the_ceiling() {
    let report = report(Fault::None, "--decode-tokens-per-s 1 --blocks-per-worker 100").await;
    assert!(report.to_string().contains("set by pinned memory"), "{report}");
}

#[tokio::test]
async fn comments_do_not_keep_a_stream_without_tokens_alive() {
    assert_eq!(endings(&report(Fault::OnlyPing, "").await), [32, 0, 8, 0]);
}

#[tokio::test]
async fn a_broken_stream_is_resumed() {
    for protocol in ["", "--http2"] {
        let report = report(Fault::BreakMidStream, protocol).await;
        assert_eq!(endings(&report), [40, 0, 0, 0]);
        assert!(report.steps[0].resends >= 8);
    }
}

#[tokio::test]
async fn requests_go_round_a_dead_router() {
    // Bound but not listening, so the port refuses connections and stays ours.
    let dead = tokio::net::TcpSocket::new_v4().unwrap();
    dead.bind(([127, 0, 0, 1], 0).into()).unwrap();
    let report = report(Fault::None, &format!("--url http://{}", dead.local_addr().unwrap())).await;
    assert_eq!(endings(&report), [40, 0, 0, 0]);
}

#[tokio::test]
async fn a_spare_router_gets_requests_only_after_the_others_broke() {
    let spare = format!("--spare-url http://{}", start_mock(Fault::AlwaysLie).await);
    assert_eq!(endings(&report(Fault::None, &spare).await), [40, 0, 0, 0]);
    let [_, _, failed, wrong] = endings(&report(Fault::BreakMidStream, &spare).await);
    assert!(failed == 0 && wrong > 0);
}

#[tokio::test]
async fn affinity_keeps_each_repository_on_one_router() {
    let other = start_mock(Fault::RefuseAll).await;
    // The first request has no repository, and each tenant has 13 others about one.
    for seed in 0..4 {
        let flags = format!("--url http://{other} --affinity repository --seed {seed}");
        let [answered, refused, ..] = endings(&report(Fault::None, &flags).await);
        assert!(answered + refused == 40 && answered % 13 <= 1, "{answered} and {refused}");
    }
}

#[tokio::test]
async fn a_balancer_passes_on_what_a_router_asks_it_to_and_says_how_much() {
    let busy = format!("--url http://{} --rate 10", start_mock(Fault::RefuseAll).await);
    let plain = report(Fault::None, &busy).await;
    let balanced = report(Fault::None, &format!("{busy} --balance")).await;
    let [before, after] = [&plain, &balanced].map(|it| it.steps[0].summary.refused);
    assert_eq!(plain.steps[0].passed_on_share, 0.0);
    assert!(0 < after && after < before, "{before} and {after}");
    assert_eq!((40.0 * balanced.steps[0].passed_on_share).round() as usize, before - after);
}

#[tokio::test]
async fn steps_begin_at_the_given_times_and_end_with_them() {
    let (address, times) = (start_mock(Fault::None).await, tempfile::NamedTempFile::new().unwrap());
    let flags = format!(
        "--url http://{address} --workers 1 --blocks-per-worker 2000 --profile light --one-tenant \
         --seed 1 --rate 10,20,30 --duration 0.5,0.25,1"
    );
    let start = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    std::fs::write(&times, format!("sent\n{start}\n")).unwrap();
    let timed = args(&format!("{flags} --start-times {}", times.path().display()));
    let timed = quillpath_load::report(timed, pending).await.unwrap();
    assert!(SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() >= start);
    let alone = args(&format!("{flags} --only-step 2"));
    let alone = quillpath_load::report(alone, pending).await.unwrap();
    let offer = |report: &Report| {
        let offer = &report.steps[0].summary.offer;
        (offer.seconds, offer.mean_never_seen)
    };
    assert_eq!((timed.steps.len(), timed.wrong, offer(&timed).0), (1, 0, 0.25));
    assert_eq!(offer(&timed), offer(&alone));
}

#[tokio::test]
async fn a_search_with_no_ceiling_is_refused_and_leaves_no_report() {
    let folder = tempfile::tempdir().unwrap();
    let flags = flags(Fault::None, &folder).await;
    let request = r#""segments": [[1, 160]], "output_length": 1}"#;
    let repeats = format!("{{\"warmup\": true, {request}\n{{\"timestamp\": 0, {request}\n");
    std::fs::write(folder.path().join("trace.jsonl"), repeats).unwrap();
    let page = folder.path().join("report.html");
    let args = args(&format!("{flags} --search --report {}", page.display()));
    let error = quillpath_load::run(args, pending).await.unwrap_err();
    assert!(error.to_string().contains("--ramp-from"), "{error}");
    assert!(!page.exists());
}

#[tokio::test]
async fn the_page_draws_a_short_step_apart_only_beside_a_whole_one() {
    let mut report = report(Fault::None, "--rate 500,1000").await;
    let rings = |report: &Report| {
        let page = report.html().unwrap();
        page.lines().filter(|it| it.starts_with("<circle") && it.contains(r#"fill="none""#)).count()
    };
    assert_eq!(rings(&report), 0);
    report.steps[0].summary.offer.seconds = 60.0;
    assert_eq!(rings(&report), 2 * 3, "two plots of three quantiles");
}

#[tokio::test]
async fn the_shards_of_a_run_merge_into_the_whole() {
    let folder = tempfile::tempdir().unwrap();
    let flags = flags(Fault::None, &folder).await;
    let file = |name: &str| folder.path().join(name).display().to_string();
    for shard in ["0", "1", "2"] {
        let args = args(&format!("{flags} --seed 1 --shard {shard}/3 --records {}", file(shard)));
        quillpath_load::run(args, pending).await.unwrap();
    }
    let merge = |shards: &[&str]| {
        let files: Vec<_> = shards.iter().map(|shard| file(shard)).collect();
        quillpath_load::report(args(&format!("--merge {}", files.join(" "))), pending)
    };
    let (merged, whole) = (merge(&["2", "0", "1"]).await.unwrap(), report(Fault::None, "").await);
    assert_eq!(endings(&merged), [40, 0, 0, 0]);
    let never_seen = |report: &Report| report.steps[0].summary.offer.mean_never_seen;
    assert_eq!(never_seen(&merged), never_seen(&whole));
    assert!(merged.warnings[0].contains("no common --start-at"));
    assert!(merged.html().unwrap().contains("<svg"));
    assert!(merge(&["0", "1"]).await.is_err());
}
