//! A router must not count on a move that no bridge will make.

use quillpath_core::offer::EngineKind::{LlamaCpp, Sglang, Vllm};
use quillpath_splice::can_move;

#[test]
fn a_stream_that_shows_its_tokens_can_move_only_with_their_ids() {
    for (kind, fields, has_ids) in [
        (Vllm, r#""temperature":0"#, true),
        (Vllm, r#""temperature":1"#, true),
        (Vllm, r#""seed":1"#, false),
        (Vllm, r#""temperature":0,"include_reasoning":false"#, false),
        (Sglang, r#""temperature":0"#, false),
        (LlamaCpp, r#""temperature":0"#, false),
    ] {
        let chat = |logprobs| format!(r#"{{"messages":[],{fields},"logprobs":{logprobs}}}"#);
        assert!(can_move(kind, chat(false).as_bytes()), "{kind:?} {fields}");
        assert_eq!(can_move(kind, chat(true).as_bytes()), has_ids, "{kind:?} {fields}");
    }
}
