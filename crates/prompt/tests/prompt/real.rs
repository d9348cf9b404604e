//! Tests on downloaded tokenisers and templates. `tests/real/run` prepares and runs them.

use std::fs;
use std::path::PathBuf;

use quillpath_prompt::{Body, Dialect, Kind, Tokenizer};
use serde::Deserialize;
use serde_json::Value;

fn models() -> impl Iterator<Item = (PathBuf, Tokenizer)> {
    let root = std::env::var("REAL_TOKENIZERS").expect("REAL_TOKENIZERS names a folder of models");
    let mut folders: Vec<_> =
        fs::read_dir(root).unwrap().map(|entry| entry.unwrap().path()).collect();
    assert!(folders.len() >= 2);
    folders.sort();
    folders.into_iter().map(|folder| (folder.clone(), Tokenizer::load(Some(&folder)).unwrap()))
}

#[derive(Deserialize)]
struct Case {
    engine: String,
    request: Value,
    /// None if the template refuses the request.
    tokens: Option<Vec<u32>>,
}

impl Case {
    fn body(&self) -> Body {
        let mut body = Body::parse(Kind::Tokenize, self.request.to_string().into()).unwrap();
        body.dialect = match &self.engine[..] {
            "sglang" => Dialect::Sglang,
            "old-sglang" => Dialect::OldSglang,
            _ => Dialect::Vllm,
        };
        body
    }
}

#[test]
#[ignore = "needs downloads: run crates/prompt/tests/real/run"]
fn tokens_equal_those_recorded() {
    let (mut differences, mut count) = (Vec::new(), 0);
    for (folder, tokenizer) in models() {
        let cases: Vec<Case> =
            serde_json::from_slice(&fs::read(folder.join("expected.json")).unwrap()).unwrap();
        count += cases.len();
        for (number, case) in cases.iter().enumerate() {
            let tokens = tokenizer.encode(&case.body());
            if tokens.as_ref().ok() != case.tokens.as_ref() {
                differences.push(format!("{}, case {number}: {tokens:?}", folder.display()));
            }
        }
    }
    let summary = format!("{} of {count} requests differ", differences.len());
    assert!(differences.is_empty(), "{}\n{summary}", differences.join("\n"));
    println!("{summary}");
}

#[test]
#[ignore = "needs downloads: run crates/prompt/tests/real/run"]
fn an_agents_session_reaches_the_model_whole() {
    let (kind, body) = crate::converted::session();
    let body = crate::formats::parse(kind, &body);
    let refusals = models().filter_map(|(folder, tokenizer)| {
        tokenizer.encode(&body).err().map(|error| format!("{}: {error}", folder.display()))
    });
    assert_eq!(refusals.collect::<Vec<_>>().join("\n"), "");
}

#[test]
#[ignore = "needs downloads: run crates/prompt/tests/real/run"]
fn remembered_prompts_equal_the_whole_path() {
    for (folder, tokenizer) in models() {
        let hits = crate::memo::check_against_whole_path(tokenizer, 200);
        // T5's normaliser and prefix space leave no safe cut.
        let is_t5 = folder.file_name().unwrap().to_string_lossy().starts_with("t5");
        assert_eq!(hits == 0, is_t5, "{}", folder.display());
    }
}
