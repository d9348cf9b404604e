//! Tokenising with working memory that is freed afterwards.
//!
//! The library keeps its own in a private pool, at the largest size that any text has needed. That
//! is up to a hundred times the text. So a long text is led through the library's stages here.

use std::borrow::Cow;

use tokenizers::piece_normalizers::{PrependScheme, WhitespaceMatch};
use tokenizers::pipeline::{
    PieceNormalizer, PreTokenize, PreTokenizerScratch, Segment, SpecialSegmentIterator, Token,
    Tokenize, normalize_all,
};
use tokenizers::{Result, Tokenizer};

/// Appends what [`Tokenizer::encode_into`] would, without the tokens that frame a text.
pub(crate) fn encode_into(tokenizer: &Tokenizer, text: &str, out: &mut Vec<Token>) -> Result<()> {
    let (added, model) = (tokenizer.get_added_vocabulary(), tokenizer.get_model());
    let (mut splitting, mut merging) = (PreTokenizerScratch::default(), model.init_scratch());
    let mut words = Vec::new();
    let mut encode_piece = |piece: &str, is_first, out: &mut Vec<Token>| {
        let piece = with_word_marks(tokenizer.get_piece_normalizer(), piece, is_first)?;
        words.clear();
        tokenizer.get_pre_tokenizer().pre_tokenize(&piece, &mut splitting, &mut words)?;
        words.iter().try_for_each(|word| model.tokenize(&piece[word.range()], &mut merging, out))
    };
    // Some added tokens are found in the text as it is, and the others once it is normalised.
    for segment in SpecialSegmentIterator::new(text, added, false, false) {
        match segment {
            Segment::SpecialToken(id) => out.push(id.into()),
            Segment::Text { text, input_offset: outer } => {
                let normal = normalize_all(tokenizer.get_normalizers(), text)?;
                for segment in SpecialSegmentIterator::new(&normal, added, true, false) {
                    match segment {
                        Segment::SpecialToken(id) => out.push(id.into()),
                        Segment::Text { text, input_offset: inner } => {
                            encode_piece(text, outer + inner == 0, out)?;
                        }
                    }
                }
            }
        }
    }
    Ok(())
}

/// The one stage that the library does not let others run. `piece` is not empty.
fn with_word_marks<'a>(
    stage: Option<&PieceNormalizer>,
    piece: &'a str,
    is_first: bool,
) -> Result<Cow<'a, str>> {
    let stage = match stage {
        None => return Ok(piece.into()),
        Some(PieceNormalizer::PrefixSpace(_)) => {
            return Ok([" ", piece.strip_prefix(' ').unwrap_or(piece)].concat().into());
        }
        Some(PieceNormalizer::Metaspace(stage)) => stage,
        Some(_) => return Err("this kind of tokeniser takes only short texts".into()),
    };
    let mark = stage.delimiter();
    let has_opening = stage.prepend() == PrependScheme::Always
        || stage.prepend() == PrependScheme::First && is_first;
    let mut marked = String::with_capacity(piece.len());
    if stage.whitespace_match() == WhitespaceMatch::OnlySpace {
        marked.extend((has_opening && !piece.starts_with([' ', mark])).then_some(mark));
        marked.extend(piece.chars().map(|it| if it == ' ' { mark } else { it }));
    } else {
        for (at, word) in piece.split_whitespace().enumerate() {
            marked.extend(((at > 0 || has_opening) && !word.starts_with(mark)).then_some(mark));
            marked += word;
        }
    }
    Ok(marked.into())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use serde_json::{Value, json};
    use tokenizers::EncodeOptions;

    use super::*;

    /// The embedded vocabulary, and one with a token for each character behind each kind of stage.
    fn tokenizers() -> Vec<Tokenizer> {
        let metaspace = |scheme, split| json!({"type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": split});
        let embedded = include_str!("../vocabulary/tokenizer.json");
        let mut prefixed: Value = serde_json::from_str(embedded).unwrap();
        prefixed["pre_tokenizer"] =
            json!({"type": "ByteLevel", "add_prefix_space": true, "trim_offsets": true});
        let steps = json!([{"type": "WhitespaceSplit"}, metaspace("always", true)]);
        let stages = [
            metaspace("always", true),
            metaspace("first", false),
            metaspace("never", true),
            json!({"type": "Sequence", "pretokenizers": steps}),
        ];
        let added = |id, content, is_normalized: bool| {
            json!({"id": id, "content": content, "normalized": is_normalized, "special": !is_normalized,
                "single_word": false, "lstrip": false, "rstrip": false})
        };
        let letters = ["?", "▁", "a", "b", "\n", " ", "▁a", "ab"];
        let vocab = Value::from_iter(letters.into_iter().zip(0..));
        let small = stages.map(|stage| {
            json!({"version": "1.0", "pre_tokenizer": stage, "normalizer": {"type": "Lowercase"},
                "added_tokens": [added(8, "<|im_end|>", false), added(9, "<n>", true)],
                "model": {"type": "BPE", "unk_token": "?", "vocab": vocab, "merges": ["▁ a", "a b"]}})
        });
        let made = small.iter().chain([&prefixed]).map(Value::to_string);
        made.chain([embedded.to_owned()]).map(|it| tokenizers::from_str(&it).unwrap()).collect()
    }

    #[test]
    fn the_tokens_are_the_librarys() {
        let tokenizers = tokenizers();
        let options = EncodeOptions::default().with_add_special_tokens(false);
        proptest!(|(text in r"(a|b|A| |\n|▁|\u{a0}|\u{3000}|\x1c|<\|im_end\|>|<N>|\PC){0,30}")| {
            for (number, tokenizer) in tokenizers.iter().enumerate() {
                let (mut ours, mut theirs) = (Vec::new(), Vec::new());
                encode_into(tokenizer, &text, &mut ours).unwrap();
                tokenizer.encode_into(&text, &options, &mut theirs).unwrap();
                prop_assert_eq!(ours, theirs, "tokeniser {}", number);
            }
        });
    }
}
