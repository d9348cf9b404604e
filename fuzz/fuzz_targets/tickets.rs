//! A ticket fits just the request that it was made for, and no error shows it.
//!
//! The first line is a request, and the rest is an engine's reply.
#![no_main]

use std::time::Duration;

use bytes::Bytes;
use quillpath_split::{sglang, vllm, with_ticket, without_ticket};
use serde_json::Value;

fn check(body: &[u8], ticket: &[u8]) {
    let decoders = with_ticket(body, ticket).expect("it is for this request");
    let read = serde_json::from_slice::<Value>;
    let (Ok(mut asked), Ok(sent)) = (read(body), read(&decoders)) else { return };
    assert!(asked["prompt"] == sent["prompt"] && asked["messages"] == sent["messages"]);
    asked["prompt"] = format!("{} and more", asked["prompt"]).into();
    assert!(with_ticket(asked.to_string().as_bytes(), ticket).is_err());
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let mut parts = bytes.splitn(2, |&byte| byte == b'\n');
    let (Some(body), Some(reply)) = (parts.next(), parts.next()) else { return };
    _ = (vllm::can_split(body), sglang::objection(body), sglang::alone(body));
    if let Some((ticket, _)) =
        vllm::Prefill::new(body).ok().and_then(|it| it.ticket(reply, Duration::ZERO))
    {
        check(body, &ticket);
        vllm::release(&ticket);
    }
    let room = sglang::Room { host: "prefiller".into(), port: 1, rank: None, lot: 7 };
    room.open(body).into_iter().for_each(|(_, ticket)| check(body, &ticket));

    let reply = Bytes::copy_from_slice(reply);
    let is_json = |bytes: &[u8]| serde_json::from_slice::<Value>(bytes).is_ok();
    assert!(!is_json(&reply) || is_json(&vllm::hide_ticket(reply.clone())));
    let error = without_ticket(reply);
    let shows = |name| String::from_utf8_lossy(&error).contains(&format!("\"{name}\""));
    assert!(!["remote_host", "remote_block_ids", "bootstrap_room"].into_iter().any(shows));
});
