//! Has a template print the terms of a sum of strings one by one.
//!
//! `'<user>' + content + '<end>' + '\n'` would copy the content six times. With a string among its
//! terms, a sum is either their concatenation or an error, so the result is the same.

use std::fmt::Write;

use minijinja::machinery::{Span, Token, tokenize};
use minijinja::syntax::SyntaxConfig;
use minijinja::value::{Object, ValueKind};
use minijinja::{Error, ErrorKind, Value};

pub(crate) const FILTER: &str = "__terms";

/// Strings that are to be printed in turn.
#[derive(Debug)]
pub(crate) struct Terms(pub Vec<Value>);

impl Object for Terms {}

pub(crate) fn terms(terms: Vec<Value>) -> Result<Value, Error> {
    match terms.iter().map(Value::kind).find(|&kind| kind != ValueKind::String) {
        None => Ok(Value::from_object(Terms(terms))),
        Some(kind) => Err(Error::new(
            ErrorKind::InvalidOperation,
            format!("tried to add a string and {kind}"),
        )),
    }
}

/// `source` with each printed expression that is plainly such a sum made a list, and filtered.
pub(crate) fn split(source: &str, syntax: SyntaxConfig) -> anyhow::Result<String> {
    let tokens: Vec<_> = tokenize(source, false, syntax).collect::<Result<_, _>>()?;
    let (mut split, mut copied) = (String::new(), 0);
    for printed in tokens.split(|it| matches!(it.0, Token::VariableStart)).skip(1) {
        let printed =
            printed.split(|it| matches!(it.0, Token::VariableEnd)).next().unwrap_or_default();
        let (mut depth, mut is_plain) = (0, true);
        let terms = Vec::from_iter(printed.split(|(token, _)| {
            match token {
                Token::ParenOpen | Token::BracketOpen | Token::BraceOpen => depth += 1,
                Token::ParenClose | Token::BracketClose | Token::BraceClose => depth -= 1,
                _ if depth > 0 => {}
                Token::Ident("if" | "and" | "or" | "not" | "in" | "is") => is_plain = false,
                Token::Ident(_)
                | Token::Str(_)
                | Token::String(_)
                | Token::Dot
                | Token::Pipe
                | Token::Plus => {}
                _ => is_plain = false,
            }
            depth == 0 && matches!(token, Token::Plus)
        }));
        let has_string =
            terms.iter().any(|it| matches!(it, [(Token::Str(_) | Token::String(_), _)]));
        if is_plain && has_string && terms.len() > 1 && terms.iter().all(|it| !it.is_empty()) {
            let place = |it: &[(_, Span)]| {
                it[0].1.start_offset as usize..it[it.len() - 1].1.end_offset as usize
            };
            let list = Vec::from_iter(terms.iter().map(|it| &source[place(it)])).join(", ");
            write!(split, "{}[{list}]|{FILTER}", &source[copied..place(printed).start])?;
            copied = place(printed).end;
        }
    }
    Ok(split + &source[copied..])
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_whole_sum_with_a_string_in_it_is_split() {
        let split = |source| split(source, SyntaxConfig::default()).unwrap();
        let unchanged = "{{ a + b }}{{ 'a' + b if c }}{{ 'a'|length + 1 }}{{ 'a' + b ~ c }}{{ 'a' }}\
            {{ ('a' + b)|trim }}{{ 'a' + b in c }}{{ 'a' + b == c }}{% set a = 'a' + b %}";
        assert_eq!(split(unchanged), unchanged);
        assert_eq!(
            split(r"é{{- '+\n' + a.b[c + 1]|f('d' + e) -}}"),
            r"é{{- ['+\n', a.b[c + 1]|f('d' + e)]|__terms -}}"
        );
    }
}
