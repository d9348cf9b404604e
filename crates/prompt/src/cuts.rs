//! Where a text can be cut so that its halves, tokenised apart, give the tokens of the whole.
//!
//! A cut lies between a visible ASCII character and a space, or between an ASCII letter or digit
//! and a line break. It is safe if no stage of the tokeniser looks across it:
//!
//! - **Added tokens.** None can span the cut or swallow the whitespace after it, as [`Cuts::of`]
//!   rules out the characters for which one could. One that swallows the whitespace before it
//!   stops at the cut.
//! - **NFC** leaves both characters alone, and neither combines with what is before it.
//! - **Splitting into words.** In each of [`WORD_PATTERNS`], whitespace only begins a match, follows
//!   other whitespace, or is a line break after punctuation. So no match spans the cut. None looks
//!   behind, and the one look-ahead follows whitespace, so it never starts at the cut.
//! - **Splitting off digits or CJK** takes runs that hold no whitespace, with no look around.
//! - **BPE** sees one word at a time.
//!
//! Chinese and Japanese have no spaces, so a cut also lies between an ideograph or hiragana and a
//! full-width stop or comma. NFC leaves those alone too, and no pattern or run goes on from a letter
//! to such a mark.
//!
//! A tokeniser with any other stage has no cuts.

use std::ops::Range;

use bitcannon::regexes;
use tokenizers::pipeline::{Model, Normalizer, PreTokenizer};
use tokenizers::pre_tokenizers::SplitPattern;
use tokenizers::{SplitDelimiterBehavior, Tokenizer};

/// Those of GPT-2, Llama 3, Qwen, gpt-oss, Mistral, Kimi and DeepSeek. How many digits they take at
/// once makes no difference here.
const WORD_PATTERNS: [&str; 7] = [
    regexes::GPT2,
    regexes::CL100K,
    regexes::O200K,
    regexes::QWEN35,
    regexes::TEKKEN,
    regexes::KIMI_K2,
    regexes::DEEPSEEK_BIG,
];
const RUN_PATTERNS: [&str; 2] = [regexes::DEEPSEEK_NUM, regexes::DEEPSEEK_CJK];

pub(crate) struct Cuts {
    /// Characters that must not come just before a cut.
    barred: Vec<u8>,
    /// No added token spans the end of a Chinese or Japanese clause.
    cuts_clauses: bool,
}

impl Cuts {
    pub fn of(tokenizer: &Tokenizer) -> Option<Self> {
        let normalizers = tokenizer.get_normalizers();
        let stages_are_local = normalizers.iter().all(|step| matches!(step, Normalizer::NFC(_)))
            && tokenizer.get_piece_normalizer().is_none()
            && splits_words(tokenizer.get_pre_tokenizer())?
            && matches!(tokenizer.get_model(), Model::BPE(_));
        let (mut barred, mut cuts_clauses) = (Vec::new(), true);
        for (_, token) in tokenizer.get_added_vocabulary().get_added_tokens_decoder() {
            let text = token.content.as_bytes();
            // NFC turns a few other characters into ASCII ones.
            let may_change = token.normalized && !normalizers.is_empty() && !text.is_ascii();
            if token.single_word || may_change {
                return None;
            }
            barred.extend(text.windows(2).filter(|pair| is_cut(pair)).map(|pair| pair[0]));
            cuts_clauses &= !text.windows(CLAUSE_END_BYTES).any(is_clause_end);
            barred.extend(text.last().filter(|_| token.rstrip));
        }
        barred.sort_unstable();
        barred.dedup();
        stages_are_local.then_some(Self { barred, cuts_clauses })
    }

    /// The last cut in `range`. It depends on no byte of `text` past the range.
    pub fn last(&self, text: &[u8], range: Range<usize>) -> Option<usize> {
        range.clone().rev().find(|&cut| {
            let around = |reach| text[..range.end].get(cut.checked_sub(reach)?..cut + reach);
            around(1).is_some_and(|pair| is_cut(pair) && !self.barred.contains(&pair[0]))
                || self.cuts_clauses && around(REACH).is_some_and(is_clause_end)
        })
    }
}

/// A letter and a mark, of three bytes each.
const CLAUSE_END_BYTES: usize = 6;
/// A cut depends on no more bytes than these before it.
pub(crate) const REACH: usize = CLAUSE_END_BYTES / 2;

fn is_clause_end(bytes: &[u8]) -> bool {
    let (letter, mark) = bytes.split_at(CLAUSE_END_BYTES / 2);
    let is_letter = |text: &str| text.starts_with(|c| matches!(c, '一'..='龥' | 'ぁ'..='ゖ'));
    ["。", "，", "、"].iter().any(|known| known.as_bytes() == mark)
        && str::from_utf8(letter).is_ok_and(is_letter)
}

fn is_cut(pair: &[u8]) -> bool {
    match pair[1] {
        b' ' => pair[0].is_ascii_graphic(),
        b'\n' | b'\r' => pair[0].is_ascii_alphanumeric(),
        _ => false,
    }
}

/// Whether `step` splits at every cut, or none if it might look across one.
fn splits_words(step: &PreTokenizer) -> Option<bool> {
    match step {
        PreTokenizer::Digits(_) => Some(false),
        PreTokenizer::Sequence(steps) => steps
            .pre_tokenizers()
            .iter()
            .try_fold(false, |any, step| Some(any | splits_words(step)?)),
        PreTokenizer::Split(split)
            if split.behavior == SplitDelimiterBehavior::Isolated && !split.invert =>
        {
            let SplitPattern::Regex(regex) = &split.pattern else { return None };
            let plain = |pattern: &str| pattern.replace(r"\p{N}{1,3}", r"\p{N}");
            let is_among = |known: &[&str]| known.iter().any(|k| plain(k) == plain(&regex.pattern));
            is_among(&WORD_PATTERNS).then_some(true).or(is_among(&RUN_PATTERNS).then_some(false))
        }
        _ => None,
    }
}
