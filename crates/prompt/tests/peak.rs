//! `peak_bytes` is no less than what the dearest bodies really take. These tests have a process to
//! themselves, since they count every allocation.

use std::fs;
use std::sync::{Arc, Mutex};

use bytes::Bytes;
use peak_alloc::PeakAlloc;
use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Body, Counting, Encoder, Kind, Tokenizer, peak_bytes, rendering_bytes};

#[global_allocator]
static ALLOCATOR: PeakAlloc = PeakAlloc;
static ALONE: Mutex<()> = Mutex::new(());

/// A body, and what is repeated in place of its `@`. Each copy has its number in place of `#`.
#[rustfmt::skip]
const SHAPES: [(Kind, &str, &str); 15] = [
    (Kind::Chat, r#"{"messages":[{"role":"user","content":"@"}]}"#, "1 "),
    (Kind::Completion, r#"{"prompt":"@"}"#, "Some plain words, #. "),
    (Kind::Chat, r#"{"messages":[{"role":"user","content":"@"}]}"#, r"1\t"),
    (Kind::Chat, r#"{"messages":[{"role":"user","content":"@"}]}"#, "q"),
    (Kind::Chat, r#"{"messages":[{"role":"user","content":[@""]}]}"#, r#""a","#),
    (Kind::Chat, r#"{"messages":[@{"role":"user"}]}"#, r#"{"role":"user"},"#),
    (Kind::Chat, r#"{"messages":[{"role":"user"}],"tools":[{"function":{"name":"f","parameters":[@0]}}]}"#, "{},"),
    (Kind::Chat, r#"{"messages":[{"role":"user"}],"chat_template_kwargs":{@"a":0}}"#, r##""#":0,"##),
    (Kind::Chat, r#"{"messages":[{"role":"assistant","tool_calls":[{"function":{"name":"f","arguments":"{\"a\":[@0]}"}}]}]}"#, r"\u007b\u007d\u002c"),
    (Kind::Chat, r#"{"messages":[@0]}"#, "0,"),
    (Kind::Completion, r#"{"prompt":[@1]}"#, "1,"),
    (Kind::CountTokens, r#"{"messages":[{"role":"user","content":[@{"type":"text","text":"a"}]}]}"#, r#"{"type":"tool_result","tool_use_id":"1"},"#),
    (Kind::CountTokens, r#"{"messages":[{"role":"user","content":[{"type":"tool_result","tool_use_id":"1","content":[@{"type":"text","text":"a"}]}]}]}"#, r#"{"type":"tool_reference","tool_name":"f"},{"type":"search_result","content":"a"},"#),
    (Kind::Responses, r#"{"input":"a","tools":[@{"type":"custom","name":"a"}]}"#, r##"{"type":"custom","name":"#"},"##),
    (Kind::Responses, r#"{"input":[@{"role":"user","content":"a"}]}"#, r#"{"type":"tool_search_call","call_id":""},"#),
];

#[test]
fn a_giant_word_leaves_no_memory_behind() {
    let _alone = ALONE.lock();
    let tokenizer = Tokenizer::load(None).unwrap();
    tokenizer.encode_text("Some plain words.").unwrap();
    let before = ALLOCATOR.current_usage();
    tokenizer.encode_text(&"q".repeat(900_000)).unwrap();
    let kept = ALLOCATOR.current_usage().saturating_sub(before);
    assert!(kept < 10 << 20, "{kept} bytes");
}

#[test]
fn no_body_takes_more_memory_than_is_counted() {
    let _alone = ALONE.lock();
    let (model, namespace) = (ModelSpec::engine("m"), Namespace::new("t", ""));
    // A template that loops over content gets it as objects, which is the dearer form.
    let folder = tempfile::tempdir().unwrap();
    let template = "{{ tools | tojson(indent=4) }}{% for m in messages %}{{ m | tojson }}\
        {% for part in m.content %}{{ part.text }}{% endfor %}{% endfor %}";
    fs::write(folder.path().join("chat_template.jinja"), template).unwrap();
    fs::write(folder.path().join("tokenizer.json"), include_str!("../vocabulary/tokenizer.json"))
        .unwrap();
    for (kind, frame, unit) in SHAPES {
        let encoder = Encoder::new(Arc::new(Tokenizer::load(Some(folder.path())).unwrap()), 0);
        let units = (0..300_000 / unit.len()).map(|number| unit.replace('#', &number.to_string()));
        let bytes = Bytes::from(frame.replace('@', &units.collect::<String>()));
        ALLOCATOR.reset_peak_usage();
        let before = ALLOCATOR.current_usage();

        let body = Body::parse(kind, bytes.clone()).unwrap();
        let pending = encoder.begin(&body, &model, &namespace).unwrap();
        let _sent = encoder.engine_json(&body, &model);
        drop(body);
        let check = |counted: usize| {
            let taken = ALLOCATOR.peak_usage() - before;
            assert!(taken <= counted, "{taken} bytes against {counted} for {unit} in {frame}");
        };
        let (pending, finishing) = pending.measure(&bytes).unwrap();
        check(rendering_bytes(&bytes));
        pending.finish().unwrap();
        check(finishing.min(peak_bytes(&bytes)));

        let tokenizer = Arc::new(Tokenizer::load(Some(folder.path())).unwrap());
        ALLOCATOR.reset_peak_usage();
        let before = ALLOCATOR.current_usage();
        let body = Body::parse(kind, bytes.clone()).unwrap();
        let counting = Counting::new(&tokenizer, &body, &model).unwrap();
        let counted = counting.peak_bytes(&bytes);
        let ids = counting.finish().unwrap().ids;
        assert!(ALLOCATOR.peak_usage() - before <= counted, "counting {unit} in {frame}");
        assert!(ids == tokenizer.encode_for(&body, &model).unwrap().ids, "{unit} in {frame}");
    }
}
