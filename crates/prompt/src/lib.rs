//! Turns request bodies into tokens and block keys.
//!
//! [`Body::parse`] reads a request. A [`Tokenizer`] renders and tokenises it as vLLM would. An
//! [`Encoder`] does the same for a router, and gives a [`Prompt`] with the keys of its blocks. It
//! remembers what the openings of earlier prompts came to, and works only on what is new.

mod body;
mod chat;
mod cuts;
mod digits;
mod encoder;
mod error;
mod ids;
mod json;
mod memo;
mod prompt;
mod python;
mod source;
mod sums;
mod template;
mod text;
mod texts;
mod tokenizer;
mod unescape;

pub use body::{Body, Kind, StreamOptions};
pub use digits::write_ids;
pub use encoder::{Encoder, Pending};
pub use error::BadRequest;
pub use prompt::Prompt;
pub use tokenizer::Tokenizer;
