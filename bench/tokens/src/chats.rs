//! Chats made of source code: one system prompt, a repository and a new question.

use std::path::PathBuf;

use bytes::Bytes;

use crate::MODEL;

#[derive(clap::Args)]
#[group(id = "chats")]
pub struct Args {
    /// A file of source code
    #[arg(long)]
    corpus: PathBuf,
    /// Bytes before the question, of which a sixth are the system prompt
    #[arg(long, default_value_t = 130_000)]
    bytes: usize,
    #[arg(long, default_value_t = 700)]
    question_bytes: usize,
    /// With about Zipf's popularity
    #[arg(long, default_value_t = 100)]
    repositories: u32,
    #[arg(long, default_value_t = 200)]
    pub tokens: u32,
    #[arg(long, default_value = "chat")]
    pub format: Format,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum Format {
    Chat,
    Messages,
    Responses,
}

impl Format {
    pub fn path(self) -> &'static str {
        ["/v1/chat/completions", "/v1/messages", "/v1/responses"][self as usize]
    }

    /// How the data of a whole stream's last event begins.
    pub fn ending(self) -> &'static str {
        ["[DONE]", r#"{"type":"message_stop""#, r#"{"type":"response.incomplete""#][self as usize]
    }
}

pub struct Chats<'a> {
    args: &'a Args,
    /// The corpus as the inside of a JSON string, and where its lines begin.
    text: &'static [u8],
    lines: Vec<usize>,
}

impl<'a> Chats<'a> {
    pub fn new(args: &'a Args) -> anyhow::Result<Self> {
        let (mut text, mut lines) = (String::new(), Vec::new());
        for line in std::fs::read_to_string(&args.corpus)?.split_inclusive('\n') {
            lines.push(text.len());
            let quoted = serde_json::to_string(line)?;
            text.push_str(&quoted[1..quoted.len() - 1]);
        }
        Ok(Self { args, text: text.leak().as_bytes(), lines })
    }

    fn passage(&self, seed: u64, bytes: usize) -> [Bytes; 2] {
        let line_at = |byte| self.lines[self.lines.partition_point(|&it| it <= byte) - 1];
        let start = line_at(fastrand::Rng::with_seed(seed).usize(..self.text.len() - bytes));
        [format!("// {seed:x}\\n").into(), self.text[start..line_at(start + bytes)].into()]
    }

    pub fn next(&self) -> Vec<Bytes> {
        let Args { bytes, question_bytes, repositories, tokens, format, .. } = *self.args;
        let repository = f64::from(repositories + 1).powf(fastrand::f64()) as u64;
        let turn = &br#""},{"role":"user","content":""#[..];
        let (limit, system, first_turn) = match format {
            Format::Chat => ("max_tokens", r#"messages":[{"role":"system","content"#, turn),
            Format::Messages => {
                ("max_tokens", "system", &br#"","messages":[{"role":"user","content":""#[..])
            }
            Format::Responses => {
                let input = br#"","input":[{"role":"user","content":""#;
                ("max_output_tokens", "instructions", &input[..])
            }
        };
        let opening =
            format!(r#"{{"model":"{MODEL}","{limit}":{tokens},"stream":true,"{system}":""#);
        let [_, system] = self.passage(0, bytes / 6);
        let [heading, files] = self.passage(repository, bytes - bytes / 6);
        let question = self.passage(fastrand::u64(..), question_bytes).concat();
        let ending = [turn, &question, br#""}]}"#].concat();
        vec![opening.into(), system, [first_turn, &heading].concat().into(), files, ending.into()]
    }
}
