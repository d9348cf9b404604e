//! The memo changes no result, keeps tenants apart and stays within its bound.

use std::fs;
use std::sync::Arc;

use bitcannon::regexes;
use proptest::prelude::*;
use proptest::sample::{Index, select};
use proptest::test_runner::{Config, TestRunner};
use quillpath_core::model::ModelSpec;
use quillpath_core::{BLOCK_TOKENS, Namespace};
use quillpath_prompt::{Body, Encoder, Kind, Pending, Prompt, Tokenizer};
use serde_json::{Value, json};

/// The smallest size of the memo's pages.
const PAGE_BYTES: usize = 512;
#[rustfmt::skip]
const FRAGMENTS: &[&str] = &[
    "a", "return", "Value", "HTTP", "x1", "7", "12345", "it's", "'", "'ll", "'S", ".", ");", "/", "_",
    "\"", "\\", ">", " ", " ", " ", "  ", "        ", "\t", "\n", "\n", "\n\n", "\r\n", "\r", " \n ",
    "\u{a0}", "\u{2000}", "\u{2028}", "\u{3000}", "\u{85}", "\u{b}", "\0", "é", "e\u{301}", "\u{301}",
    "\u{212a}", "日本語", "한", "٣", "🦀", "👩\u{200d}💻", "<|start|>", "<|end|>", "<|end", "|>",
    "<|im_start|>", "<|im_end|>", "<|endoftext|>", "<mask>", "</s>", "<think>", "</think>",
    "語。", "字，", "す、", "か\u{3099}。", "。", "，",
];

fn fragments(count: std::ops::Range<usize>) -> impl Strategy<Value = String> {
    prop::collection::vec(select(FRAGMENTS), count).prop_map(|fragments| fragments.concat())
}

/// Up to several pages, at times with a stretch that offers no cut.
fn text() -> impl Strategy<Value = String> {
    let stretch = prop_oneof![
        8 => fragments(0..1500),
        1 => (select(FRAGMENTS), 0..5000_usize).prop_map(|(fragment, n)| fragment.repeat(n)),
    ];
    prop::collection::vec(stretch, 1..24).prop_map(|stretches| stretches.concat())
}

/// One request of a series: an edit to the text of the one before, and a way to send it.
#[derive(Clone, Debug)]
struct Step {
    at: Index,
    /// If set, the edit moves to about this far before the end of a page.
    before_page_end: Option<usize>,
    removed: usize,
    inserted: String,
    later_turns: Vec<String>,
    spelling: u8,
    wanted_block: Index,
    /// It is finished only after the next request is begun, and their steps alternate.
    waits: bool,
}

fn step() -> impl Strategy<Value = Step> {
    let place = (any::<Index>(), prop::option::of(prop_oneof![0..8_usize, 0..200_usize]));
    let removed = prop_oneof![4 => 0..4_usize, 1 => Just(1 << 20)];
    let turns = prop::collection::vec(fragments(0..30), 0..4);
    (place, removed, fragments(0..4), turns, any::<u8>(), any::<(Index, bool)>()).prop_map(
        |(
            (at, before_page_end),
            removed,
            inserted,
            later_turns,
            spelling,
            (wanted_block, waits),
        )| Step {
            at,
            before_page_end,
            removed,
            inserted,
            later_turns,
            spelling,
            wanted_block,
            waits,
        },
    )
}

#[derive(Clone, Copy, Debug)]
enum Form {
    Text,
    Ids,
    Chat,
    ChatParts,
}

impl Step {
    fn edit(&self, text: &mut String) {
        let at = self.at.index(text.len() + 1);
        let near_page_end = |gap| (at.next_multiple_of(PAGE_BYTES) + 2).saturating_sub(gap);
        let start = text.floor_char_boundary(self.before_page_end.map_or(at, near_page_end));
        text.replace_range(start..text.floor_char_boundary(start + self.removed), &self.inserted);
    }

    fn request(&self, form: Form, text: &str) -> (Kind, Value) {
        let chat = |content| {
            let mut messages = vec![
                json!({"role": "system", "content": "Hi"}),
                json!({"role": "user", "content": content}),
            ];
            let turns = ["assistant", "user"].iter().cycle().zip(&self.later_turns);
            messages.extend(turns.map(|(role, text)| json!({"role": role, "content": text})));
            let tools = (self.spelling >= 240)
                .then(|| json!([{"function": {"name": "f", "description": "", "parameters": {}}}]));
            (Kind::Chat, json!({"model": "m", "messages": messages, "tools": tools}))
        };
        match form {
            Form::Text => (
                Kind::Completion,
                json!({"prompt": text, "add_special_tokens": self.spelling < 200}),
            ),
            Form::Ids => {
                let ids: Vec<u32> = text.chars().map(u32::from).collect();
                (Kind::Completion, json!({"user": "prompt", "prompt": ids, "stop": ["]"]}))
            }
            Form::Chat => chat(json!(text)),
            Form::ChatParts => chat(
                text.split("HTTP7").map(|text| json!({"type": "text", "text": text})).collect(),
            ),
        }
    }

    /// The same request in other field orders, spacings and escapes.
    fn spell(&self, mut request: Value) -> String {
        if self.spelling & 1 > 0 {
            request.sort_all_objects();
        }
        let json =
            if self.spelling & 14 > 0 { format!("{request}") } else { format!("{request:#}") };
        let escape = |unit: u16| match u8::try_from(unit) {
            Ok(b'/') => r"\/".to_owned(),
            Ok(byte) if byte.is_ascii() && byte != b'V' => char::from(byte).to_string(),
            _ => format!(r"\u{unit:04x}"),
        };
        if self.spelling & 16 > 0 { json.encode_utf16().map(escape).collect() } else { json }
    }
}

/// Sends series of related requests through a memo, and compares each with the whole path.
/// Returns how many were served in part from the memo.
pub fn check_against_whole_path(tokenizer: Tokenizer, cases: u32) -> usize {
    let (tokenizer, hits) = (Arc::new(tokenizer), std::cell::Cell::new(0));
    let (model, namespace) = (ModelSpec::light("m"), Namespace::new("t", ""));
    let forms = select(&[Form::Text, Form::Ids, Form::Chat, Form::ChatParts][..]);
    // The smaller memo loses pages from the middle of prompts.
    let memo_bytes = select(&[20_000, 1 << 24][..]);
    let series = (text(), forms, memo_bytes, prop::collection::vec(step(), 2..8));
    let config =
        Config { cases, max_shrink_time: 20_000, source_file: Some(file!()), ..Config::default() };
    let result = TestRunner::new(config).run(&series, |(mut text, form, memo_bytes, steps)| {
        let encoder = Encoder::new(tokenizer.clone(), memo_bytes);
        let mut waiting: Vec<(Pending, _, _)> = Vec::new();
        let last = steps.len() - 1;
        for (number, step) in steps.into_iter().enumerate() {
            step.edit(&mut text);
            let (kind, request) = step.request(form, &text);
            let plain = Body::parse(Kind::Tokenize, request.to_string().into()).unwrap();
            let expected = tokenizer
                .encode(&plain)
                .ok()
                .filter(|tokens| !tokens.is_empty() && !text.is_empty());
            let pending = Body::parse(kind, step.spell(request).into())
                .and_then(|body| encoder.begin(&body, &model, &namespace));
            waiting.extend(expected.map(|tokens| (pending.unwrap(), tokens, step.wanted_block)));
            for (pending, ..) in &mut waiting {
                for _ in 0..step.spelling % 3 {
                    pending.step().unwrap();
                }
            }
            if step.waits && number < last {
                continue;
            }
            for (pending, tokens, wanted_block) in waiting.drain(..).rev() {
                let prompt = pending.finish().unwrap();
                let keys = prompt.keys().iter().copied();
                prop_assert!(namespace.root(&model).chain(&tokens).eq(keys));
                prop_assert_eq!(prompt.token_count(), tokens.len());
                let (first, tail) = prompt.tail();
                prop_assert!(tail == &tokens[first * BLOCK_TOKENS..]);
                let block = wanted_block.index(prompt.keys().len() + 1);
                prop_assert!(prompt.tokens_from(block) == tokens[block * BLOCK_TOKENS..]);
                prop_assert!(prompt.all_tokens() == tokens);
                let kept = prompt.fold().unfold();
                prop_assert!(kept.keys() == prompt.keys() && kept.token_count() == tokens.len());
                hits.set(hits.get() + usize::from(first > 0 && !matches!(form, Form::Ids)));
            }
        }
        Ok(())
    });
    result.unwrap();
    hits.get()
}

/// The embedded tokeniser, with a change to its `tokenizer.json`.
fn variant(change: impl FnOnce(&mut Value)) -> Tokenizer {
    let mut config = serde_json::from_str(include_str!("../../vocabulary/tokenizer.json")).unwrap();
    change(&mut config);
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("tokenizer.json"), config.to_string()).unwrap();
    let template = include_str!("../../vocabulary/chat_template.jinja");
    fs::write(dir.path().join("chat_template.jinja"), template).unwrap();
    Tokenizer::load(Some(dir.path())).unwrap()
}

fn splitting_by(patterns: &[&str]) -> Tokenizer {
    variant(|config| {
        let steps = config["pre_tokenizer"]["pretokenizers"].as_array_mut().unwrap();
        let split = |pattern| json!({"type": "Split", "pattern": {"Regex": pattern}, "behavior": "Isolated", "invert": false});
        steps.splice(..1, patterns.iter().map(split));
        config["normalizer"] = json!({"type": "NFC"});
    })
}

#[test]
fn remembered_prompts_equal_the_whole_path() {
    assert!(check_against_whole_path(Tokenizer::load(None).unwrap(), 200) > 50);
}

#[test]
fn every_known_way_to_split_words_can_be_cut() {
    use regexes::*;
    for patterns in [&[GPT2], &[CL100K], &[O200K], &[QWEN35], &[TEKKEN], &[KIMI_K2], DEEPSEEK] {
        assert!(check_against_whole_path(splitting_by(patterns), 40) > 0);
    }
}

#[test]
fn added_tokens_that_hold_or_swallow_whitespace_are_not_cut() {
    let tokenizer = variant(|config| {
        let tokens = &mut config["added_tokens"];
        (tokens[0]["lstrip"], tokens[1]["rstrip"]) = (true.into(), true.into());
        tokens[2]["content"] = "a ".into();
    });
    assert!(check_against_whole_path(tokenizer, 100) > 0);
    let tokenizer = variant(|config| config["added_tokens"][2]["content"] = "語。".into());
    assert!(check_against_whole_path(tokenizer, 100) > 0);
}

#[test]
fn a_tokeniser_with_no_safe_cut_takes_the_whole_path() {
    assert_eq!(check_against_whole_path(splitting_by(&[r"[^\n]+"]), 20), 0);
}

fn embedded_encoder(memo_bytes: usize) -> Encoder {
    Encoder::new(Arc::new(Tokenizer::load(None).unwrap()), memo_bytes)
}

fn complete(encoder: &Encoder, model: &str, namespace: &Namespace, prompt: Value) -> Prompt {
    let body = Body::parse(Kind::Completion, json!({"prompt": prompt}).to_string().into()).unwrap();
    encoder.prompt(&body, &ModelSpec::light(model), namespace).unwrap()
}

fn document(name: impl std::fmt::Display) -> Value {
    format!("{name}{}", " the same words".repeat(1700)).into()
}

fn was_remembered(prompt: &Prompt) -> bool {
    prompt.tail().0 > 0
}

#[test]
fn the_owner_hits_and_other_tenants_salts_and_models_miss() {
    let encoder = embedded_encoder(1 << 24);
    for prompt in [document(""), "汉字，".repeat(1000).into(), json!(vec![12345; 5000])] {
        let hits = |model, tenant, salt| {
            was_remembered(&complete(
                &encoder,
                model,
                &Namespace::new(tenant, salt),
                prompt.clone(),
            ))
        };
        assert!(!hits("m", "a", "") && hits("m", "a", ""));
        assert!(!hits("m", "b", "") && !hits("m", "a", "s") && !hits("n", "a", ""));
    }
}

#[test]
fn only_the_end_of_a_known_prefix_is_tokenised_again() {
    let (encoder, namespace) = (embedded_encoder(1 << 24), Namespace::new("t", ""));
    let prefix = " word".repeat(12_000);
    let send = |tail: &str| {
        complete(&encoder, "m", &namespace, json!(prefix.clone() + &tail.repeat(5000)))
    };
    // Each visit narrows the place where they part by one size of page.
    for tail in [" one", " two", " four"] {
        send(tail);
    }
    let known_tokens = send(" three").tail().0 * BLOCK_TOKENS;
    assert!((12_000 - PAGE_BYTES / " word".len() - BLOCK_TOKENS..=12_000).contains(&known_tokens));
}

#[test]
fn a_prompt_that_waited_uses_what_was_remembered_meanwhile() {
    let (encoder, namespace) = (embedded_encoder(1 << 24), Namespace::new("t", ""));
    let body = json!({"prompt": document("")}).to_string();
    let body = Body::parse(Kind::Completion, body.into()).unwrap();
    let pending = [(); 2].map(|()| encoder.begin(&body, &ModelSpec::light("m"), &namespace));
    let remembered = pending.map(|pending| {
        let mut pending = pending.unwrap();
        while pending.step().unwrap() {}
        assert!(!pending.is_heavy());
        was_remembered(&pending.finish().unwrap())
    });
    assert_eq!(remembered, [false, true]);
}

#[test]
fn steps_leave_a_long_stretch_with_no_cut_for_another_thread() {
    let body = json!({"prompt": "a b ".repeat(10_000) + &"x".repeat(100_000) + " c"}).to_string();
    let body = Body::parse(Kind::Completion, body.into()).unwrap();
    let (model, namespace) = (ModelSpec::light("m"), Namespace::new("t", ""));
    let mut pending = embedded_encoder(1 << 24).begin(&body, &model, &namespace).unwrap();
    assert!(pending.step().unwrap());
    while pending.step().unwrap() {}
    assert!(pending.is_heavy());
}

#[test]
fn text_that_reads_like_ids_is_not_mistaken_for_them() {
    let (encoder, namespace) = (embedded_encoder(1 << 24), Namespace::new("t", ""));
    complete(&encoder, "m", &namespace, json!(vec![12345; 5000]));
    assert!(!was_remembered(&complete(&encoder, "m", &namespace, "12345,".repeat(5000).into())));
}

#[test]
fn prompts_seen_once_neither_overfill_the_memo_nor_push_out_those_that_recur() {
    const MEMO_BYTES: usize = 500_000;
    let (encoder, namespace) = (embedded_encoder(MEMO_BYTES), Namespace::new("t", ""));
    let send = |name: usize| complete(&encoder, "m", &namespace, document(name));
    (0..20).chain(0..20).chain(1000..1500).for_each(|name| drop(send(name)));
    assert!((MEMO_BYTES / 2..=MEMO_BYTES).contains(&encoder.memo_bytes()));
    assert!((0..20).all(|name| was_remembered(&send(name))));
}

proptest! {
    /// `/tokenize` reads lists of ids with the ordinary parser.
    #[test]
    fn unread_ids_are_refused_exactly_when_a_parser_would(
        before in select(&["", r#""x": {"prompt": [5]}, "#, r#""a\"prompt": [6],"#, r#""prompt": [7],"#][..]),
        at in prop_oneof![0..20_usize, PAGE_BYTES - 8..PAGE_BYTES + 8, 9990..10_000_usize],
        inserted in "[-0-9,. e\\[\\]\"\n\x0c]{0,3}|9{10}",
        removed in 0..3_usize,
    ) {
        static ENCODER: std::sync::LazyLock<Encoder> = std::sync::LazyLock::new(|| embedded_encoder(1 << 24));
        let mut list = "1234,".repeat(2000) + "5";
        list.replace_range(at..at + removed, &inserted);
        let json = format!(r#"{{{before}"prompt": [{list}]}}"#);
        let expected = Body::parse(Kind::Tokenize, json.clone().into())
            .and_then(|body| ENCODER.tokenizer().encode(&body));
        let found = Body::parse(Kind::Completion, json.into())
            .and_then(|body| ENCODER.prompt(&body, &ModelSpec::light("m"), &Namespace::new("t", "")));
        prop_assert_eq!(found.ok().map(|prompt| prompt.all_tokens()), expected.ok());
    }
}
