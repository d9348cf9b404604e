//! Request bodies made of real source code: a system prompt, a repository and a new question.

use std::fmt::Write;
use std::path::PathBuf;

use anyhow::ensure;
use bytes::Bytes;
use quillpath_prompt::{Kind, Tokenizer};
use serde_json::json;

use crate::MODEL;
use crate::sessions::Sessions;

pub const STREAM_TOKENS: u32 = 200;
pub const STREAM_OPENING: &str = "stream-this";
const QUESTION_TOKENS: usize = 200;
/// The corpus is cut at line ends into units of about this many bytes.
const UNIT_BYTES: usize = 100;

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Form {
    /// Chat, with the question in a message of its own
    OwnMessage,
    /// Chat, with the question after the repository in one message
    SameMessage,
    /// A completion's token ids
    Ids,
    /// Chat with 20 tools, and the repository spread over 300 messages
    Agent,
    /// An agent's next turn, with one more call than its last, as a chat
    TurnChat,
    /// The same as Messages
    TurnMessages,
    /// The same as Responses
    TurnResponses,
    /// A chat sent to /tokenize
    Tokenize,
    /// A short chat whose answer is streamed
    Stream,
}

#[derive(clap::Args)]
pub struct Args {
    /// A file of source code
    #[arg(long)]
    corpus: PathBuf,
    #[arg(long)]
    pub tokenizer: PathBuf,
    #[arg(long)]
    pub form: Form,
    /// Tokens before the question, of which a sixth are the system prompt
    #[arg(long, default_value_t = 36_000)]
    tokens: usize,
    /// The calls with which an agent's conversation begins. Each has about 240 tokens.
    #[arg(long, default_value_t = 100)]
    pub calls: usize,
    /// With Zipf popularity. With none, no two prompts share even their first block
    #[arg(long, default_value_t = 300)]
    pub repositories: usize,
    /// Give each repository from half to one and a half times its usual length
    #[arg(long)]
    vary: bool,
}

pub struct Prompts {
    form: Form,
    tokens: usize,
    /// The corpus as the inside of a JSON string, or as ids that each follow a comma.
    json: Bytes,
    /// The bytes of `json` and the tokens before each unit.
    units: Vec<(usize, usize)>,
    /// Cumulative, by repository.
    popularity: Vec<f64>,
    tools: Bytes,
    varies: bool,
    pub sessions: Option<Sessions>,
}

impl Prompts {
    pub fn new(args: &Args) -> anyhow::Result<Self> {
        let tokenizer = Tokenizer::load(Some(&args.tokenizer))?;
        let corpus = std::fs::read_to_string(&args.corpus)?;
        let (mut json, mut units, mut tokens) = (String::new(), vec![(0, 0)], 0);
        let mut rest = &corpus[..];
        // A unit ends before a line break, where tokens do not join.
        while let Some(end) = rest.bytes().skip(UNIT_BYTES).position(|byte| byte == b'\n') {
            let unit;
            (unit, rest) = rest.split_at(UNIT_BYTES + end);
            let ids = tokenizer.encode_text(unit)?;
            if args.form == Form::Ids {
                ids.iter().try_for_each(|id| write!(json, ",{id}"))?;
            } else {
                let quoted = serde_json::to_string(unit)?;
                json.push_str(&quoted[1..quoted.len() - 1]);
            }
            tokens += ids.len();
            units.push((json.len(), tokens));
        }
        ensure!(tokens > 4 * args.tokens, "the corpus is too small");
        let shares = (1..=args.repositories).scan(0.0, |sum, rank| {
            *sum += 1.0 / rank as f64;
            Some(*sum)
        });
        let tool = |number| {
            let text = json!({"type": "string", "description": "What the tool should work on"});
            let parameters =
                json!({"type": "object", "properties": {"path": text, "pattern": text}});
            json!({"type": "function", "function": {"name": format!("tool_{number}"), "description": "Looks at the repository", "parameters": parameters}})
        };
        let tools = serde_json::to_vec(&(0..20).map(tool).collect::<Vec<_>>())?.into();
        Ok(Self {
            form: args.form,
            tokens: args.tokens,
            json: json.into(),
            units,
            popularity: shares.collect(),
            tools,
            varies: args.vary,
            sessions: Sessions::new(args.form, args.repositories, args.calls),
        })
    }

    pub fn kind(&self) -> Kind {
        match self.form {
            Form::TurnMessages => Kind::Messages,
            Form::TurnResponses => Kind::Responses,
            _ => Kind::Tokenize,
        }
    }

    pub fn path(&self) -> &'static str {
        match self.form {
            Form::Ids => "/v1/completions",
            Form::Tokenize => "/tokenize",
            Form::TurnMessages => "/v1/messages",
            Form::TurnResponses => "/v1/responses",
            _ => "/v1/chat/completions",
        }
    }

    pub fn draw_repository(&self) -> u64 {
        let Some(total) = self.popularity.last() else { return fastrand::u64(..) };
        let point = fastrand::f64() * total;
        self.popularity.partition_point(|&sum| sum < point) as u64
    }

    /// The pieces of a body. The long ones are not copied.
    pub fn body(&self, repository: u64) -> Vec<Bytes> {
        if let Some(sessions) = &self.sessions {
            let text = |tokens| self.passage(fastrand::u64(..), tokens).concat();
            return sessions.next_turn(repository as usize, text);
        }
        let system = if self.popularity.is_empty() { repository } else { u64::MAX };
        let system = self.passage(system, self.tokens / 6);
        let question = self.passage(fastrand::u64(..), QUESTION_TOKENS.min(self.tokens));
        let mut files = self.tokens - self.tokens / 6;
        if self.varies {
            files = files / 2 + fastrand::Rng::with_seed(repository).usize(..=files);
        }
        let next = |role| vec![Bytes::from(format!(r#""}},{{"role":"{role}","content":""#))];
        let text = |text: &str| vec![Bytes::from(text.to_owned())];
        let opening = |fields: &str| text(&format!(r#"{{"model":"{MODEL}",{fields}"#));
        let messages = r#""messages":[{"role":"system","content":""#;
        let mut body = match self.form {
            Form::Ids => {
                let files = self.passage(repository, files);
                return [
                    opening(r#""max_tokens":1,"prompt":[1"#),
                    system,
                    files,
                    question,
                    text("]}"),
                ]
                .concat();
            }
            Form::Stream => opening(&format!(
                r#""max_tokens":{STREAM_TOKENS},"stream":true,{messages}{STREAM_OPENING}"#
            )),
            Form::Agent => [
                opening(r#""max_tokens":1,"tools":"#),
                vec![self.tools.clone()],
                text(","),
                text(messages),
            ]
            .concat(),
            _ => opening(&format!(r#""max_tokens":1,{messages}"#)),
        };
        body.extend(system);
        let turns = if self.form == Form::Agent { 300 } else { 1 };
        for (turn, role) in (0..turns).zip(["user", "assistant"].into_iter().cycle()) {
            body.extend(next(role));
            body.extend(self.passage(
                repository.wrapping_mul(turns).wrapping_add(turn),
                files / turns as usize,
            ));
        }
        if self.form != Form::SameMessage {
            body.extend(next("user"));
        }
        body.extend(question);
        body.extend(text(r#""}]}"#));
        body
    }

    /// The repository with no question. Dynamo remembers a chat only up to its last turn, so this
    /// is the one way to prime it.
    pub fn primer(&self, repository: u64) -> Vec<Bytes> {
        let mut body = self.body(repository);
        if self.form == Form::OwnMessage {
            // The question's role, heading and text come just before the closing brackets.
            body.drain(body.len() - 4..body.len() - 1);
        }
        body
    }

    /// A heading that only this seed has, and up to `tokens` of the corpus.
    fn passage(&self, seed: u64, tokens: usize) -> Vec<Bytes> {
        let mut random = fastrand::Rng::with_seed(seed);
        let heading = match self.form {
            Form::Ids => (0..4).map(|_| format!(",{}", random.u16(100..8000))).collect(),
            _ => format!(r"\n// {:x}", random.u64(..)),
        };
        let unit_at = |token| self.units.partition_point(|unit| unit.1 <= token) - 1;
        let start =
            self.units[unit_at(random.usize(..self.units[self.units.len() - 1].1 - tokens))];
        let end = self.units[unit_at(start.1 + tokens)];
        vec![heading.into(), self.json.slice(start.0..end.0)]
    }
}
