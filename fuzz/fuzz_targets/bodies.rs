//! A router that has seen other bodies gives each the keys, or the error, of one that has not.
//!
//! Each line is a body, and `@` stands for enough text, or `#` enough ids, to be remembered.
#![no_main]

use std::sync::{Arc, LazyLock};

use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Encoder, Kind, Tokenizer};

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

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (encoder, model) = (Encoder::new(TOKENIZER.clone(), 4 << 20), ModelSpec::light("model"));
    for (line, tenant) in bytes.split(|&byte| byte == b'\n').zip(["a", "a", "b", "a"]) {
        for kind in [Kind::Chat, Kind::Completion] {
            let Ok(body) = Body::parse(kind, expand(line).into()) else { continue };
            let namespace = Namespace::new(tenant, &body.cache_salt);
            let whole = TOKENIZER.encode(&body).ok();
            let prompt = encoder.prompt(&body, &model, &namespace).ok();
            assert_eq!(prompt.as_ref().map(|prompt| prompt.all_tokens()), whole);
            if let (Some(prompt), Some(tokens)) = (prompt, whole) {
                assert!(namespace.root(&model).chain(&tokens).eq(prompt.keys().iter().copied()));
            }
        }
    }
});
