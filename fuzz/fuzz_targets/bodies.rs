//! A router that has seen other bodies gives each the keys, or the error, of one that has not. And
//! what it sends an engine is JSON that renders as the request itself does.
//!
//! Each line is a body, and `@` stands for enough text, or `#` enough ids, to be remembered.
#![no_main]

use std::sync::{Arc, LazyLock};

use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Dialect, Encoder, Kind, Tokenizer};
use serde::de::IgnoredAny;

static TOKENIZER: LazyLock<Arc<Tokenizer>> =
    LazyLock::new(|| Arc::new(Tokenizer::load(None).unwrap()));

fn expand(line: &[u8]) -> Vec<u8> {
    let piece = |&byte| match byte {
        b'@' => b" let value = read(path);\\n".repeat(400),
        b'#' => b"1234,56,".repeat(1200),
        _ => vec![byte],
    };
    line.iter().flat_map(piece).take(80_000).collect()
}

fn check_memo(encoder: &Encoder, body: &Body, model: &ModelSpec, tenant: &str) {
    let namespace = Namespace::new(tenant, &body.cache_salt);
    let whole = TOKENIZER.encode_for(body, model).ok().filter(|tokens| !tokens.ids.is_empty());
    let prompt = encoder.prompt(body, model, &namespace).ok();
    assert_eq!(prompt.is_some(), whole.is_some());
    if let (Some(prompt), Some(whole)) = (prompt, whole) {
        assert_eq!((&prompt.all_tokens(), prompt.is_rendered()), (&whole.ids, whole.is_rendered));
        assert!(namespace.root(model).chain(&whole.ids).eq(prompt.keys().iter().copied()));
    }
}

fn check_engine_json(encoder: &Encoder, kind: Kind, body: &Body, model: &ModelSpec) {
    let json = encoder.engine_json(body, model);
    let is_translated = matches!(kind, Kind::Messages | Kind::Responses);
    let is_served = TOKENIZER.encode_for(body, model).is_ok();
    // A list of ids is checked only as it is read.
    if is_translated || is_served {
        serde_json::from_slice::<IgnoredAny>(&json).unwrap();
    }
    if is_translated && is_served {
        let mut chat = Body::parse(Kind::Chat, json).unwrap();
        chat.dialect = body.dialect;
        let tokens = |body| TOKENIZER.encode_for(body, model).unwrap().ids;
        assert_eq!(tokens(&chat), tokens(body));
    }
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let encoder = Encoder::new(TOKENIZER.clone(), 4 << 20);
    let (stand_in, engine) = (ModelSpec::light("model"), ModelSpec::engine("model"));
    for (line, tenant) in bytes.split(|&byte| byte == b'\n').zip(["a", "a", "b", "a"]) {
        for kind in [Kind::Chat, Kind::Completion, Kind::Messages, Kind::Responses] {
            let Ok(mut body) = Body::parse(kind, expand(line).into()) else { continue };
            check_memo(&encoder, &body, &stand_in, tenant);
            body.dialect = [Dialect::Vllm, Dialect::Sglang][line.len() % 2];
            check_memo(&encoder, &body, &engine, tenant);
            check_engine_json(&encoder, kind, &body, &engine);
        }
    }
});
