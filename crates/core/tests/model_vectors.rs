//! The stand-in model gives the answers that its definition pins.

use quillpath_core::Namespace;
use quillpath_core::model::{DEFAULT_NAME, ModelSpec};
use serde_json::Value;

#[test]
fn every_vector_matches() {
    let vectors: Vec<Value> =
        serde_json::from_str(include_str!("data/model_vectors.json")).unwrap();
    assert_eq!(vectors.len(), 8);
    for vector in vectors {
        let request = &vector["request"];
        let text = |field: &str, default| request[field].as_str().unwrap_or(default);
        let number = |field: &str, default| request[field].as_u64().unwrap_or(default) as u32;
        let model = ModelSpec::new(
            text("model", DEFAULT_NAME),
            number("work_per_token", 500),
            number("block_bytes", 256),
        );
        let namespace = Namespace::new(text("tenant", ""), text("cache_salt", ""));
        let prompt: Vec<u32> = serde_json::from_value(request["prompt"].clone()).unwrap();
        let seed = model.recompute(&namespace, &prompt);
        assert_eq!(seed.text(number("max_tokens", 0)), vector["answer"]);
    }
}
