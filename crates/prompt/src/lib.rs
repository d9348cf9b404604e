//! Turns request bodies into tokens and block keys.
//!
//! [`Body::parse`] reads a request of any format. A [`Tokenizer`] renders and tokenises it as an engine would. An
//! [`Encoder`] does the same for a router, and gives a [`Prompt`] with the keys of its blocks. It
//! remembers what the openings of earlier prompts came to, and works only on what is new.

mod body;
mod chat;
mod chat_format;
mod cost;
mod counting;
mod cuts;
mod date;
mod dialect;
mod digits;
mod encoder;
mod error;
mod estimate;
mod final_answer;
mod fit;
mod formats;
mod history;
mod identity;
mod ids;
mod inline;
mod inputs;
mod json;
mod lists;
mod memo;
mod naming;
mod needs;
mod prefill;
mod printing;
mod prompt;
mod python;
mod refused_images;
mod rendering;
mod rope;
mod rules;
mod sample;
mod schema_check;
mod schema_names;
mod schema_types;
mod schemas;
mod source;
mod sums;
mod tags;
mod template;
mod text;
mod tokenizer;
mod turns;
mod unpooled;
mod whole;

pub use body::{Body, Kind, MAX_NAME_BYTES, StreamOptions};
pub use cost::{peak_bytes, rendering_bytes};
pub use counting::Counting;
pub use date::Day;
pub use dialect::Dialect;
pub use digits::write_ids;
pub use encoder::{Encoder, Pending};
pub use error::BadRequest;
pub use final_answer::FinalAnswer;
pub use fit::TOOLS as TOOLS_LABEL;
pub use formats::echoes::{pack_reasoning, unique_call_id};
pub use formats::responses::{ToolAlias, ToolKind};
pub use history::Histories;
pub use inline::begins_with_thought;
pub use inputs::{batch, most_tokens, repeated_bytes};
pub use json::members::{members, visit_members};
pub use json::mended;
pub use prompt::{Folded, Prompt};
pub use refused_images::without_refused_images;
pub use sample::{Likeness, hash_of_tokens, sample_bodies};
pub use schemas::{probing_function, shows_schema, with_schemas_described};
pub use tokenizer::{Tokenizer, Tokens};
pub use whole::{mark, marked_instructions, marked_text, marks_in, opens_thought};
