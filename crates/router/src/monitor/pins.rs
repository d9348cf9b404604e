//! Holds routers' summaries, which are JSON, to the last release's.

#[path = "../../../core/tests/pins/sampler.rs"]
mod sampler;

use serde_json::Value;

use super::peers::Summary;

const RULES: &str = "A router must read the last release's summaries, and that release this one's. \
    So a new field has #[serde(default)], and none is removed or renamed. Only when a release is \
    made, record them with: QUILLPATH_PIN=1 cargo test --workspace last_release";

fn is_within(old: &Value, new: &Value) -> bool {
    match old {
        Value::Object(fields) => fields.iter().all(|(name, it)| is_within(it, &new[name])),
        Value::Array(items) => items.iter().enumerate().all(|(at, it)| is_within(it, &new[at])),
        _ => old == new,
    }
}

#[test]
fn a_summary_of_the_last_release_is_read_whole() {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/src/monitor/pinned.json");
    if std::env::var_os("QUILLPATH_PIN").is_some() {
        let (_, summary) = &sampler::Sampler::default().samples::<Summary>("")[0];
        std::fs::write(path, serde_json::to_string(summary).unwrap() + "\n").unwrap();
    }
    let pinned = std::fs::read_to_string(path).unwrap();
    let again = serde_json::to_value(serde_json::from_str::<Summary>(&pinned).expect(RULES));
    assert!(is_within(&serde_json::from_str(&pinned).unwrap(), &again.unwrap()), "{RULES}");
}
