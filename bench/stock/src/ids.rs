//! The ids of an answer's tokens, by which a bridge can have another engine go on with it.
//!
//! The model's tokens depend only on the prompt and on their place. So the first has an id of its own,
//! which shows where an answer begins in a prompt that goes on from one. The others are their digits.

use quillpath_core::model::OutputToken;

const FIRST: u32 = 0xfffe_a5ed;

pub fn of(place: u32, token: OutputToken) -> u32 {
    let digits = token.text().into_iter().filter_map(|it| char::from(it).to_digit(16));
    if place == 0 { FIRST } else { digits.fold(0, |id, digit| id << 4 | digit) }
}

/// It is wrong for an answer's first token, so a stream that breaks near there is repeated whole.
pub fn text(ids: &[u32]) -> String {
    ids.iter().map(|id| format!("{id:08x} ")).collect()
}

/// Takes any part of an answer off the end of a prompt, and returns its length.
pub fn split_answer(prompt: &mut Vec<u32>) -> u32 {
    let start = prompt.iter().position(|&id| id == FIRST).unwrap_or(prompt.len());
    prompt.drain(start..).len() as u32
}
