//! Tests on downloaded tokenisers and templates. `tests/real/run` prepares and runs them.

use std::fs;
use std::path::PathBuf;

use quillpath_prompt::{Body, Kind, Tokenizer};
use serde_json::Value;

fn models() -> Vec<(PathBuf, Tokenizer)> {
    let root = std::env::var("REAL_TOKENIZERS").expect("REAL_TOKENIZERS names a folder of models");
    let folders = fs::read_dir(root).unwrap().map(|entry| entry.unwrap().path());
    let models: Vec<_> =
        folders.map(|folder| (folder.clone(), Tokenizer::load(Some(&folder)).unwrap())).collect();
    assert!(models.len() >= 2);
    models
}

#[test]
#[ignore = "needs downloads: run crates/prompt/tests/real/run"]
fn tokens_equal_those_of_transformers() {
    let mut differences = Vec::new();
    for (folder, tokenizer) in models() {
        let cases: Vec<(Value, Option<Vec<u32>>)> =
            serde_json::from_slice(&fs::read(folder.join("expected.json")).unwrap()).unwrap();
        for (case, (request, expected)) in cases.into_iter().enumerate() {
            let body = Body::parse(Kind::Tokenize, request.to_string().into()).unwrap();
            let tokens = tokenizer.encode(&body);
            if tokens.as_ref().ok() != expected.as_ref() {
                let counts = (tokens.map(|tokens| tokens.len()), expected.map(|ids| ids.len()));
                differences.push(format!("{}, case {case}: {counts:?}", folder.display()));
            }
        }
    }
    assert!(differences.is_empty(), "{}", differences.join("\n"));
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
