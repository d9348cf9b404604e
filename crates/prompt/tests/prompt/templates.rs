//! A template and a vocabulary give the right prompt or a refusal, whatever they are asked.

use std::sync::Arc;

use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_prompt::{Day, Encoder, Kind, Tokenizer};
use serde_json::{Value, json};

use crate::formats::parse;
use crate::requests::{configured, embedded, encode};

fn with_template(template: &str) -> Tokenizer {
    configured(json!({"chat_template": template}))
}

fn tokens(text: &str) -> Vec<u32> {
    embedded().encode_text(text).unwrap()
}

#[test]
fn a_list_that_is_sliced_for_each_message_does_not_nest() {
    let template = "{% set all = namespace(list=[0]) %}{% for m in messages %}\
        {% set all.list = all.list[:-1] + [loop.index] %}{% endfor %}{{ all.list | join }}";
    let body = json!({"messages": vec![json!({"role": "tool"}); 50_000]});
    assert_eq!(encode(&with_template(template), Kind::Chat, body).unwrap(), tokens("50000"));
}

#[test]
fn a_prefill_ends_the_prompt_even_if_the_end_marker_holds_its_text() {
    let plain = "{% for m in messages %}{{ m.role }}:{{ m.content }}<|end|>\n{% endfor %}";
    let trimming = &plain.replace("m.content", "m.content | trim");
    let in_parts =
        &plain.replace("{{ m.content }}", "{% for p in m.content %}{{ p.text }}{% endfor %}");
    for opening in ["<", "|", "end", "\n", "Sure, "] {
        for (template, kept) in [(plain, opening), (trimming, opening.trim()), (in_parts, opening)]
        {
            let messages = json!([{"role": "user", "content": "Hi"}, {"role": "assistant", "content": opening}]);
            let body = json!({"max_tokens": 1, "messages": messages});
            assert_eq!(
                encode(&with_template(template), Kind::Messages, body).unwrap(),
                tokens(&format!("user:Hi<|end|>\nassistant:{kept}")),
                "{opening:?} in {template}"
            );
        }
    }
}

#[test]
fn a_text_that_is_dropped_is_missed_even_if_its_words_come_again() {
    let template = "{% for m in messages %}{% if loop.index != 2 or m.role != 'user' %}\
        {{ m.role }}:{{ m.reasoning_content }}{{ m.content }}{% endif %}{% endfor %}";
    let thought = json!({"type": "thinking", "thinking": "Not the backups, they said."});
    let body = json!({"max_tokens": 1, "messages": [
        {"role": "user", "content": "Delete the files."}, {"role": "user", "content": "Not the backups"},
        {"role": "assistant", "content": [thought]}, {"role": "user", "content": "Go."},
    ]});
    let error = encode(&with_template(template), Kind::Messages, body).unwrap_err();
    assert!(error.message.contains("`Not the backups`"), "{error}");
}

#[test]
fn a_template_sees_the_start_of_the_day_that_it_is_given() {
    let encoder = Encoder::new(with_template("{{ strftime_now('%F %T %z') }}").into(), 1 << 20);
    let body = parse(Kind::Chat, &json!({"messages": [{"role": "user"}]}));
    let prompt = |encoder: &Encoder| {
        encoder.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", "")).unwrap()
    };
    let dated = prompt(&encoder.on(Some(Day(366))));
    assert_eq!(dated.all_tokens(), tokens("1971-01-02 00:00:00 +0000"));
    assert_eq!(dated.day(), Some(Day(366)));
    assert_eq!(prompt(&Encoder::new(embedded().into(), 1 << 20)).day(), None);
}

#[test]
fn white_space_that_a_token_swallows_is_not_counted_on_any_path() {
    let space = "\t \n".repeat(170_000);
    for (side, gap) in
        [("rstrip", format!("<|end|>{space}")), ("lstrip", format!("{space}<|end|>"))]
    {
        let mut vocabulary: Value =
            serde_json::from_str(include_str!("../../vocabulary/tokenizer.json")).unwrap();
        let added = vocabulary["added_tokens"].as_array_mut().unwrap();
        added.iter_mut().for_each(|token| token[side] = true.into());
        let folder = tempfile::tempdir().unwrap();
        std::fs::write(folder.path().join("tokenizer.json"), vocabulary.to_string()).unwrap();
        let tokenizer = Arc::new(Tokenizer::load(Some(folder.path())).unwrap());

        let text = ("Some words here. ".repeat(100) + &gap).repeat(4) + &"The end. ".repeat(200);
        let body = parse(Kind::Completion, &json!({"prompt": text}));
        let encoder = Encoder::new(tokenizer.clone(), 64 << 20);
        let [new, remembered] = [(); 2].map(|()| {
            let prompt = encoder.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", ""));
            prompt.unwrap().all_tokens()
        });
        assert_eq!(remembered, new);
        assert_eq!(tokenizer.encode(&body).unwrap(), new);
    }
}
