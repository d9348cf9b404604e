//! Rewrites a template so that it prints the terms of a sum of strings one by one.
//!
//! `{{ 'a' + content + 'b' }}` copies the content twice for each `+`. A sum with a string literal
//! among its terms is an error unless every term is a string, and is then the terms in a row. So
//! the rewritten template prints the same text, and refuses the same chats.

use minijinja::machinery::{Span, Token, tokenize};
use minijinja::syntax::SyntaxConfig;
use minijinja::{Error, ErrorKind, Value};

/// The name of [`term`] as a filter.
pub(crate) const TERM: &str = "__term";
/// These bind less tightly than `+`, or take arguments that may.
const KEYWORDS: [&str; 7] = ["if", "else", "or", "and", "not", "in", "is"];

pub(crate) fn term(value: Value) -> Result<Value, Error> {
    if value.as_str().is_some() {
        return Ok(value);
    }
    let problem = format!("tried to use + operator on a string and {}", value.kind());
    Err(Error::new(ErrorKind::InvalidOperation, problem))
}

type Tokens<'a> = [(Token<'a>, Span)];

/// `source` must be a valid template.
pub(crate) fn split(source: &str, syntax: SyntaxConfig) -> Result<String, Error> {
    let tokens: Vec<_> = tokenize(source, false, syntax).collect::<Result<_, _>>()?;
    let (mut rewritten, mut copied) = (String::new(), 0);
    for printed in tokens.split(|(token, _)| matches!(token, Token::VariableStart)).skip(1) {
        let mut expressions = printed.split(|(token, _)| matches!(token, Token::VariableEnd));
        let terms = expressions.next().and_then(terms).unwrap_or_default();
        for (position, term) in terms.into_iter().enumerate() {
            let start = term[0].1.start_offset as usize;
            let end = term[term.len() - 1].1.end_offset as usize;
            // What lies between terms is a plus sign. Its line breaks keep errors' lines right.
            let before = &source[copied..start];
            let before = if position == 0 { before } else { &before.replace('+', "}}{{") };
            rewritten += &match is_literal(term) {
                true => format!("{before}{}", &source[start..end]),
                false => format!("{before}({})|{TERM}", &source[start..end]),
            };
            copied = end;
        }
    }
    Ok(rewritten + &source[copied..])
}

fn is_literal(term: &Tokens<'_>) -> bool {
    matches!(term, [(Token::Str(_) | Token::String(_), _)])
}

/// The terms of `expression`, if it is plainly a sum and one of them is a string literal.
fn terms<'a>(expression: &'a Tokens<'a>) -> Option<Vec<&'a Tokens<'a>>> {
    let (mut terms, mut depth, mut start) = (Vec::new(), 0, 0);
    for (position, (token, _)) in expression.iter().enumerate() {
        match token {
            Token::ParenOpen | Token::BracketOpen | Token::BraceOpen => depth += 1,
            Token::ParenClose | Token::BracketClose | Token::BraceClose => depth -= 1,
            _ if depth > 0 => {}
            Token::Plus if position > start => {
                terms.push(&expression[start..position]);
                start = position + 1;
            }
            Token::Ident(name) if !KEYWORDS.contains(name) => {}
            Token::Str(_) | Token::String(_) | Token::Dot | Token::Pipe | Token::Tilde => {}
            _ => return None,
        }
    }
    terms.push(&expression[start..]);
    terms.iter().any(|term| is_literal(term)).then_some(terms)
}

#[cfg(test)]
mod tests {
    use minijinja::{Environment, context};
    use proptest::prelude::*;
    use proptest::sample::select;

    use super::*;

    #[rustfmt::skip]
    const TERMS: &[&str] = &[
        "'a'", "'é\\n'", "' }} '", "\"+\"", "'a' 'b'", "s", "s", "s|trim", "s.x", "m.k", "m['k']", "m.n",
        "(s + 'p')", "(1 + 2)", "[s][0]", "{'k': s}.k", "s[1:]", "n", "n|string", "list", "none", "missing",
        "1", "-1", "not s", "s is string", "s|safe",
    ];
    const OPERATORS: &[&str] = &[
        "+", " + ", "\n + ", " + ", " + ", " + ", "~", " - ", " == ", " or ", " if ", " in ", "*",
    ];

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_rewritten_template_prints_and_refuses_what_the_original_does(
            first in select(TERMS),
            rest in prop::collection::vec((select(OPERATORS), select(TERMS)), 0..4),
            (opening, closing) in select(&[
                ("é {{ ", " }} "), (" {{- ", " -}} "), ("{{", "}}\n"), ("{{+ ", " +}}{{ s + '' }}"),
                ("{% set v %}{{ ", " }}{% endset %}{{ v|length }}"), ("{% raw %}{{ ", " }}{% endraw %}"),
            ][..]),
        ) {
            let rest: String = rest.into_iter().flat_map(<[_; 2]>::from).collect();
            let source = format!("{opening}{first}{rest}{closing}");
            let mut environment = Environment::new();
            environment.add_filter(TERM, term);
            let render = |source: &str| {
                let m = context! { k => "v", n => 2 };
                environment.render_str(source, context! { s => " x ", n => 1, list => vec!["l"], m }).ok()
            };
            if environment.template_from_str(&source).is_ok() {
                let rewritten = split(&source, SyntaxConfig::default()).unwrap();
                prop_assert!(environment.template_from_str(&rewritten).is_ok(), "{}", rewritten);
                prop_assert_eq!(render(&rewritten), render(&source), "{}", rewritten);
            }
        }
    }

    #[test]
    fn only_sums_of_strings_are_split() {
        let split = |source| split(source, SyntaxConfig::default()).unwrap();
        assert_eq!(split("{{-'a'+b|f-}}"), "{{-'a'}}{{(b|f)|__term-}}");
        assert_eq!(split("{{ a + b }}{{ 'a' + b if c }}"), "{{ a + b }}{{ 'a' + b if c }}");
    }
}
