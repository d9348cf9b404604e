//! A bridge relays any events, and another goes on with the stream from any events of its own.
//!
//! The first line is a request. The first engine's events follow, one to a line, then an empty line,
//! then the second engine's. A token's text is the byte of its id.
#![no_main]

use std::collections::BTreeMap;

use anyhow::Result;
use bytes::{Bytes, BytesMut};
use futures_util::FutureExt;
use quillpath_core::offer::EngineKind;
use quillpath_splice::{
    Chunk, Hiding, Mould, Planner, Prompt, Request, Splice, Tracing, Trail, Verdict, Vocabulary,
    prompt_ids,
};
use serde_json::value::RawValue;

const PROMPT: [u32; 2] = [72, 105];

struct ByteTokens;

impl Vocabulary for ByteTokens {
    async fn text(&self, tokens: &[u32]) -> Result<String> {
        Ok(String::from_utf8_lossy(&Vec::from_iter(tokens.iter().map(|&it| it as u8))).into())
    }

    async fn events(&self, _: Bytes) -> Result<Vec<Bytes>> {
        Ok(Vec::new())
    }
}

/// Gives the trail as the router has it. An event that fits a mould must pass as if it were parsed.
fn relay<'a>(events: impl Iterator<Item = &'a [u8]>, tracing: Tracing) -> Vec<u8> {
    let (mut trail, mut mould, mut at_router) =
        (Trail::new(tracing, "", Default::default()), None::<Mould>, Vec::new());
    for json in events {
        if let Some(list) = prompt_ids(json) {
            _ = (Prompt::of_json(&json[list.clone()]), Hiding::NoField.apply(json, list));
        }
        let chunk = Chunk::read(json);
        if !trail.has_begun() {
            trail.begin(&chunk, Some(Prompt::of(&PROMPT)), (1, 2));
        }
        let (mut quick, mut sent) = (trail.clone(), BytesMut::new());
        trail.add(&chunk);
        let (news, framed) = (trail.take_news(), |json: &[u8]| [b"data: ", json, b"\n\n"].concat());
        let hidden = tracing.hiding.zip(chunk.ids_in(json)).map(|(it, list)| it.apply(json, list));
        let shown = hidden.as_deref().unwrap_or(json);
        assert_eq!(Chunk::read(shown).choices.len(), chunk.choices.len());
        match mould.as_ref().and_then(|it| it.pass(&framed(json), Some(&mut quick), &mut sent)) {
            Some(_) => assert!(sent == framed(shown) && quick.take_news() == news),
            None => mould = Mould::of(&chunk, json, tracing.hiding),
        }
        at_router.splice(news.0 as usize.., news.1);
    }
    at_router
}

async fn go_on(mut planner: Planner<ByteTokens>, events: &[&[u8]]) {
    while let Some((plan, body)) = planner.next().await {
        serde_json::from_slice::<&RawValue>(&body).expect("the engine is sent JSON");
        let mut splice = Splice::new(&mut planner, plan);
        assert!(!splice.expects(None));
        for (at, json) in events.iter().enumerate() {
            let ((mut trail, mut seam), first) = match splice.take(json).await {
                Ok(Verdict::Unknown) => continue,
                Ok(Verdict::Proved(joint, first)) => (*joint, first),
                Ok(Verdict::Wrong) | Err(_) => break,
            };
            let mut last = Bytes::new();
            for json in
                first.into_iter().chain(events[at + 1..].iter().map(|it| it.to_vec().into()))
            {
                last = seam.mend(json);
                trail.add(&Chunk::read(&last));
                trail.take_news();
            }
            planner.finish(trail);
            return drop(seam.recount(last, &mut planner).await);
        }
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    for kind in [EngineKind::Vllm, EngineKind::Sglang] {
        let mut lines = bytes.split(|&byte| byte == b'\n');
        let body = lines.next().unwrap_or_default();
        let Ok(fields) = serde_json::from_slice::<BTreeMap<&str, &RawValue>>(body) else { return };
        let tracing = Tracing::of(kind, fields.iter().map(|(name, json)| (*name, json.get())));
        let (Some(tracing), Ok(request)) = (tracing, Request::read(kind, body)) else { continue };
        let written = relay(lines.by_ref().take_while(|it| !it.is_empty()), tracing);
        if written.is_empty() {
            return;
        }
        let trail = Trail::read(&written, tracing).expect("a bridge has written it");
        let prompt = trail.prompt().map(|_| PROMPT.into());
        let planner = Planner::new(trail, request, prompt, ByteTokens);
        go_on(planner, &Vec::from_iter(lines)).now_or_never().expect("nothing waits");
    }
});
