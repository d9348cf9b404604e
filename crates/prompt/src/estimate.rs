//! How few tokens a model can have needed for a text, if that is too long to tokenise.
//!
//! Tokenisers first split a text into runs of letters, of digits and of punctuation, and no token
//! spans two runs. So each run takes a token, and a long one takes more.

/// Costs are in parts of a token.
const TOKEN: usize = 48;

#[derive(Clone, Copy, PartialEq)]
enum Run {
    Space,
    Letters,
    Digits,
    Marks,
}

impl Run {
    /// The run that `next` belongs to, if it follows a character of this one.
    fn then(self, next: char) -> Self {
        match next {
            _ if next.is_whitespace() => Self::Space,
            '0'..='9' => Self::Digits,
            '\'' if self == Self::Letters => Self::Letters,
            _ if next.is_ascii() && !next.is_ascii_alphabetic() => Self::Marks,
            _ => Self::Letters,
        }
    }

    /// Less than a character of this run takes on average, in the largest vocabularies.
    fn cost(self, it: char, is_repeat: bool) -> usize {
        match self {
            Self::Digits => TOKEN / 3,
            // A whole rule or indentation may be one token.
            _ if is_repeat => 0,
            Self::Space => 0,
            Self::Marks => TOKEN / 6,
            // Whole phrases in kana are single tokens.
            Self::Letters if ('\u{3040}'..='\u{30ff}').contains(&it) => TOKEN / 6,
            // From here on are symbols, emoji and the scripts of East Asia.
            Self::Letters if it >= '\u{2000}' => TOKEN / 3,
            Self::Letters => it.len_utf8() * TOKEN / 16,
        }
    }
}

pub(crate) fn fewest_tokens(text: &str) -> usize {
    let (mut tokens, mut run, mut cost, mut length, mut last) = (0, Run::Space, 0, 0, ' ');
    for next in text.chars().chain([' ']) {
        let next_run = run.then(next);
        if next_run != run {
            // One mark may open a word, as in `.len`.
            let is_opening = (run, length, next_run) == (Run::Marks, 1, Run::Letters);
            tokens += (cost / TOKEN).max(usize::from(run != Run::Space && !is_opening));
            (run, cost, length) = (next_run, 0, 0);
        }
        cost += run.cost(next, next == last).max(1);
        (length, last) = (length + 1, next);
    }
    tokens
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn what_a_vocabulary_may_hold_whole_is_one_token() {
        let rules = ["=".repeat(80), "─".repeat(16)];
        let words = ["don't", ".length", " правительство", "क्या", "中华人民", "123", "\"]);\n"];
        for text in words.into_iter().chain(rules.iter().map(String::as_str)) {
            assert_eq!(fewest_tokens(text), 1, "{text}");
        }
        assert_eq!(["", "ありがとうございます"].map(fewest_tokens), [0, 1]);
    }

    #[test]
    fn no_token_spans_two_runs() {
        assert_eq!(["a1b2", "f(x)", "a += 1;"].map(fewest_tokens), [4, 3, 4]);
    }
}
