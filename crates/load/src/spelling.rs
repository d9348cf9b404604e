//! Turns segments into tokens, and into the bytes of a request body.
//!
//! A segment is a few tokens drawn from its id, which set it apart from every other, and then a
//! window on one shared pool of tokens. The pool is rendered once, so a body is a handful of
//! slices whatever its size, and memory does not grow with the number of repositories.

use anyhow::{Context, ensure};
use bytes::Bytes;
use fastrand::Rng;
use quillpath_core::MAX_PROMPT_TOKENS;
use quillpath_prompt::Tokenizer;
use serde_json::json;

use crate::{Request, Segment, mix};

const OWN_TOKENS: u32 = 12;
const POOL_TOKENS: usize = 2 * MAX_PROMPT_TOKENS;
/// Five digits each, and within the vocabulary of the smallest common models.
const TOKEN_IDS: std::ops::Range<u32> = 10_000..32_000;
/// The ids of what a chat template puts before, between and after the two messages.
const FRAME_IDS: [u64; 3] = [0x7f4a_91c3_5be0_2d61, 0x7f4a_91c3_5be0_2d62, 0x7f4a_91c3_5be0_2d63];

const WORDS: &str = "let return if else for while match import from class def fn pub use self \
    value name data key error result list index size count file path line text token block request \
    response worker router store cache node item items values keys args option options config \
    context state status message event map set get add remove insert delete update create read \
    write open close send receive start stop next last first current parent child root tree left \
    right length offset range buffer stream input output source target time timeout duration \
    number object array table row column field fields record entry element attribute method module \
    test check expect clone copy filter find sort push append extend join split replace parse \
    encode decode load save build handle handler process thread task queue lock channel client \
    server host port address socket connection session user account hash prefix model batch limit";
const OPERATORS: &str = r#"= == != + - * / < > ( ) [ ] { } , : && || => -> += " ' #"#;

/// One token, and its text inside JSON.
struct Piece {
    token: u32,
    json: String,
}

pub struct Spelling {
    /// Pieces that can follow any other and still be one token.
    words: Vec<Piece>,
    pool: Vec<u32>,
    rendered: Bytes,
    /// Where each token of the pool starts in `rendered`.
    offsets: Vec<u32>,
    /// Present for chat.
    frames: Option<[Vec<u32>; 3]>,
}

impl Spelling {
    pub fn token_ids() -> Self {
        let words = TOKEN_IDS.map(|token| Piece { token, json: format!(",{token}") }).collect();
        Self::new(words, Vec::new(), |rng, words, _| vec![pick(rng, words)])
    }

    /// Code-like text in which every piece is one token of `tokenizer`, so that a segment has
    /// exactly its count of tokens and no request needs tokenising.
    pub fn chat(tokenizer: &Tokenizer) -> anyhow::Result<Self> {
        let around = tokenizer.encode_text("if if")?;
        let piece = |text: String| {
            let tokens = tokenizer.encode_text(&format!("if{text} if")).ok()?;
            let at = tokens.iter().zip(&around).take_while(|(a, b)| a == b).count();
            let quoted = json!(text).to_string();
            let json = quoted[1..quoted.len() - 1].to_owned();
            // The piece " if" differs from its surroundings only at the end.
            (tokens.len() == around.len() + 1).then(|| Piece { token: tokens[at], json })
        };
        let pieces = |list: &str| -> Vec<_> {
            list.split_whitespace().filter_map(|word| piece(format!(" {word}"))).collect()
        };
        let (words, mut marks) = (pieces(WORDS), pieces(OPERATORS));
        ensure!(words.len() >= 16 && !marks.is_empty(), "it has too few whole words of code");
        marks.insert(0, piece("\n".into()).context("a line break is not one token")?);
        // A line ends with a word, because tokenisers join a line break to punctuation.
        let mut spelling = Self::new(words, marks, |rng, words, marks| {
            let mut line = vec![pick(rng, words), pick(rng, words)];
            for _ in 0..rng.usize(1..5) {
                line.extend([pick(rng, &marks[1..]), pick(rng, words)]);
            }
            line.push(&marks[0]);
            line
        });
        spelling.frames = Some(spelling.find_frames(tokenizer)?);
        ensure!(spelling.agrees_with(tokenizer)?, "it joins neighbouring words into other tokens");
        Ok(spelling)
    }

    pub fn path(&self) -> &'static str {
        if self.frames.is_some() { "/v1/chat/completions" } else { "/v1/completions" }
    }

    /// Adds the chat template's own tokens as segments, so that they are measured and checked
    /// like any others. The first segment is the system message, and the rest are the user's.
    pub fn frame(&self, request: &mut Request) {
        let Some(frames) = &self.frames else { return };
        let frame = |i: usize| Segment { id: FRAME_IDS[i], tokens: frames[i].len() as u32 };
        let (system, user) = request.segments.split_at(1);
        request.segments = [&[frame(0)], system, &[frame(1)], user, &[frame(2)]].concat();
    }

    /// The segments that a request had before it was framed.
    pub fn unframed(segments: &[Segment]) -> impl Iterator<Item = &Segment> {
        segments.iter().filter(|segment| !FRAME_IDS.contains(&segment.id))
    }

    /// The tokens that `id` stands for, up to the longest prompt.
    pub fn tokens(&self, id: u64) -> impl Iterator<Item = u32> {
        let frame = self.frames.as_ref().zip(FRAME_IDS.iter().position(|&frame| frame == id));
        let (own, rest) = match frame {
            Some((frames, index)) => (0, &frames[index][..]),
            None => (OWN_TOKENS, &self.pool[window(id)..]),
        };
        (0..own).map(move |i| self.own_piece(id, i).token).chain(rest.iter().copied())
    }

    /// The prompt of a framed request, as a field of a JSON object.
    pub fn prompt(&self, segments: &[Segment], out: &mut Vec<Bytes>) {
        let text = |text: &'static str| Bytes::from_static(text.as_bytes());
        if self.frames.is_some() {
            out.push(text(r#""messages":[{"role":"system","content":"Rules"#));
            self.render(&segments[1..2], out);
            out.push(text(r#" end"},{"role":"user","content":"Code"#));
            self.render(&segments[3..segments.len() - 1], out);
            out.push(text(r#" end"}]"#));
        } else {
            out.push(text(r#""prompt":["#));
            let first = out.len();
            self.render(segments, out);
            out[first] = out[first].slice(1..);
            out.push(text("]"));
        }
    }

    fn new(
        words: Vec<Piece>,
        marks: Vec<Piece>,
        line: impl for<'a> Fn(&mut Rng, &'a [Piece], &'a [Piece]) -> Vec<&'a Piece>,
    ) -> Self {
        let mut rng = Rng::with_seed(0);
        let (mut pool, mut rendered, mut offsets) = (Vec::new(), String::new(), vec![0]);
        while pool.len() < POOL_TOKENS {
            for piece in line(&mut rng, &words, &marks) {
                pool.push(piece.token);
                rendered.push_str(&piece.json);
                offsets.push(rendered.len() as u32);
            }
        }
        Self { words, pool, rendered: rendered.into(), offsets, frames: None }
    }

    fn own_piece(&self, id: u64, index: u32) -> &Piece {
        &self.words[(mix(id, index.into()) % self.words.len() as u64) as usize]
    }

    fn render(&self, segments: &[Segment], out: &mut Vec<Bytes>) {
        for &Segment { id, tokens } in segments {
            let own = (0..tokens.min(OWN_TOKENS)).map(|i| &*self.own_piece(id, i).json);
            out.push(own.collect::<String>().into());
            if tokens > OWN_TOKENS {
                let offsets = &self.offsets[window(id)..];
                let end = offsets[(tokens - OWN_TOKENS) as usize];
                out.push(self.rendered.slice(offsets[0] as usize..end as usize));
            }
        }
    }

    /// Splits a tokenised chat at a word that stands for each message's content.
    fn find_frames(&self, tokenizer: &Tokenizer) -> anyhow::Result<[Vec<u32>; 3]> {
        for Piece { token, json: word } in &self.words {
            let tokens = tokenizer.encode_chat(&json!([
                {"role": "system", "content": format!("Rules{word} end")},
                {"role": "user", "content": format!("Code{word} end")},
            ]))?;
            let frames: Vec<_> = tokens.split(|t| t == token).map(<[u32]>::to_vec).collect();
            if let Ok(frames) = frames.try_into() {
                return Ok(frames);
            }
        }
        anyhow::bail!("its chat template does not keep a system and a user message as they are")
    }

    fn agrees_with(&self, tokenizer: &Tokenizer) -> anyhow::Result<bool> {
        let mut request = Request {
            at: std::time::Duration::ZERO,
            tenant: quillpath_core::Tenant::new(""),
            segments: (0..200).map(|id| Segment { id, tokens: 1 + 2 * id as u32 }).collect(),
            output_tokens: 1,
            zone: None,
        };
        self.frame(&mut request);
        let mut body = vec![Bytes::from_static(b"{")];
        self.prompt(&request.segments, &mut body);
        body.push(Bytes::from_static(b"}"));
        let body: serde_json::Value = serde_json::from_slice(&body.concat())?;
        let expected = request.segments.iter().flat_map(|s| self.tokens(s.id).take(s.tokens as _));
        Ok(expected.eq(tokenizer.encode_chat(&body["messages"])?))
    }
}

fn pick<'a>(rng: &mut Rng, pieces: &'a [Piece]) -> &'a Piece {
    &pieces[rng.usize(..pieces.len())]
}

/// Where in the pool a segment goes on after its own tokens.
fn window(id: u64) -> usize {
    (mix(id, u64::MAX) % (POOL_TOKENS - MAX_PROMPT_TOKENS) as u64) as usize
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_body_of_token_ids_holds_its_segments_tokens() {
        let spelling = Spelling::token_ids();
        let segments = [(1, 3), (2, 12), (1, 13), (3, MAX_PROMPT_TOKENS as u32)]
            .map(|(id, tokens)| Segment { id, tokens });
        let mut field = Vec::new();
        spelling.prompt(&segments, &mut field);
        let sent: Vec<u32> = serde_json::from_slice(&field.concat()[9..]).unwrap();
        let expected = segments.iter().flat_map(|s| spelling.tokens(s.id).take(s.tokens as usize));
        assert!(expected.eq(sent));
    }

    #[test]
    fn chat_text_has_exactly_its_tokens_in_the_embedded_vocabulary() {
        let spelling = Spelling::chat(&Tokenizer::load(None).unwrap()).unwrap();
        let bytes_a_token = spelling.rendered.len() as f64 / spelling.pool.len() as f64;
        assert!((3.7..5.0).contains(&bytes_a_token), "{bytes_a_token}");
    }
}
