//! Whether a model had finished its calls when it wrote the client's stop string or token.
//!
//! An engine's parser closes a call that was cut, so only the model's own text can show that. Models
//! write calls between tags, as bare JSON or as a list in Python's syntax. Text of any other form proves nothing.

use serde_json::Value;

/// The tags that enclose a call, without any prefix of a model's own.
const CALLS: [&str; 6] =
    ["tool_call", "tool_calls", "function", "function_call", "function_calls", "invoke"];
const ARGUMENTS: [&str; 2] = ["parameter", "arg_value"];
const THOUGHT_END: &str = "</think>";
/// Each takes a search of the text.
const MOST_VALUES: usize = 64;

#[derive(Debug, PartialEq)]
pub enum Calls {
    Whole,
    Cut,
    Unknown,
}

/// `calls` are the names and arguments that the engine has found in `text`.
pub fn judge(text: &str, calls: &[(&str, &str)]) -> Calls {
    let Some(&(name, arguments)) = calls.last() else { return Calls::Unknown };
    let frame = with_usual_tags(&without_values(text, calls));
    let frame = frame.rsplit(THOUGHT_END).next().unwrap_or_default();
    let (mut open, mut last) = (Vec::new(), None);
    for (at, tag) in tags(frame) {
        match (tag.strip_prefix('/'), open.last()) {
            // No call begins directly within another, so the text had only mentioned that tag.
            (None, Some(&(_, opened))) if tag == opened && is_one_of(tag, &CALLS) => {}
            (None, _) => open.push((at, tag)),
            (Some(closed), Some(&(start, opened))) if closed == opened => {
                open.pop();
                last = is_one_of(closed, &CALLS).then(|| &frame[start..at]);
            }
            (Some(_), _) => {}
        }
    }
    let squeezed = |text: &str| String::from_iter(text.split_whitespace());
    let is_printed = || {
        let arguments = squeezed(arguments);
        // A parser gives an empty object for arguments that were cut at their start.
        arguments.len() > "{}".len() && squeezed(text).contains(&arguments)
    };
    if open.iter().any(|(_, tag)| is_one_of(tag, &CALLS)) {
        Calls::Cut
    } else if last
        .map_or_else(|| is_printed() || are_closed_in_python(text, calls), |it| it.contains(name))
    {
        Calls::Whole
    } else {
        Calls::Unknown
    }
}

/// Whether the text has every call in a list such as `[f(a='b')]`, and leaves no list open.
fn are_closed_in_python(text: &str, calls: &[(&str, &str)]) -> bool {
    let mut names = calls.iter().map(|(name, _)| format!("{name}(")).peekable();
    let start = names.peek().and_then(|first| text.find(&format!("[{first}")));
    let (Some(mut rest), mut depth) = (start.map(|at| &text[at..]), 0) else { return false };
    while let Some(next) = rest.chars().next() {
        names.next_if(|it| depth == 1 && rest.starts_with(it));
        // Such a list may only have been mentioned, before a call of another form.
        if depth == 0 && calls.last().is_some_and(|(name, _)| rest.starts_with(name)) {
            return false;
        }
        let quote = ["'''", "\"\"\"", "'", "\""].into_iter().find(|it| rest.starts_with(it));
        if let Some(quote) = quote.filter(|_| depth > 0) {
            let Some(after) = after_string(&rest[quote.len()..], quote) else { return false };
            rest = after;
            continue;
        }
        match (next, depth) {
            ('[', _) | ('(' | '{', 1..) => depth += 1,
            (']' | ')' | '}', 1..) => depth -= 1,
            _ => {}
        }
        rest = &rest[next.len_utf8()..];
    }
    depth == 0 && names.next().is_none()
}

fn after_string<'a>(text: &'a str, quote: &str) -> Option<&'a str> {
    let mut chars = text.chars();
    loop {
        if let Some(after) = chars.as_str().strip_prefix(quote) {
            return Some(after);
        }
        if chars.next()? == '\\' {
            chars.next();
        }
    }
}

/// Tags within what the engine has taken for an argument are only quoted.
fn without_values(text: &str, calls: &[(&str, &str)]) -> String {
    let parsed = calls.iter().filter_map(|(_, arguments)| serde_json::from_str(arguments).ok());
    let (mut unread, mut values) = (Vec::<Value>::from_iter(parsed), Vec::new());
    while let Some(value) = unread.pop() {
        match value {
            Value::String(value) if has_tags(&value) => values.push(value),
            Value::Array(items) => unread.extend(items),
            Value::Object(fields) => unread.extend(fields.into_values()),
            _ => {}
        }
    }
    values.iter().take(MOST_VALUES).fold(text.to_owned(), |mut text, value| {
        let (value, json) = (value.trim(), Value::from(&**value).to_string());
        // The call's own tags may be spelt like a value, and come before it.
        let places = [&*json, value].map(|it| text.rfind(it).map(|at| at..at + it.len()));
        places.into_iter().flatten().take(1).for_each(|place| text.replace_range(place, ""));
        text
    })
}

fn has_tags(value: &str) -> bool {
    value.contains(THOUGHT_END) || tags(&with_usual_tags(value)).next().is_some()
}

/// Gemma spells its pair in a way of its own.
fn with_usual_tags(text: &str) -> String {
    text.replace("<|tool_call>", "<tool_call>").replace("<tool_call|>", "</tool_call>")
}

fn is_one_of(tag: &str, names: &[&str]) -> bool {
    tag.rsplit(['/', ':', '｜']).next().is_some_and(|it| names.contains(&it))
}

/// Each with its place. Tokens such as `<|tool_call_begin|>` do not come in pairs of one name.
fn tags(text: &str) -> impl Iterator<Item = (usize, &str)> {
    text.match_indices('<').filter_map(|(at, _)| {
        let rest = &text[at + 1..];
        let (tag, after) =
            rest.split_at(rest.find(|it: char| it.is_whitespace() || "<=>".contains(it))?);
        let is_tag =
            if tag.starts_with('/') { after.starts_with('>') } else { !after.starts_with('<') };
        (is_tag && (is_one_of(tag, &CALLS) || is_one_of(tag, &ARGUMENTS))).then_some((at, tag))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn has_whole_calls(text: &str, name: &str, arguments: &str) -> bool {
        judge(text, &[(name, arguments)]) == Calls::Whole
    }

    #[test]
    fn tags_in_an_argument_or_in_reasoning_prove_nothing() {
        for value in [
            "#include <functional>",
            "a <function> or <tool_call>",
            "<param>write</param>",
            "<invoke name=\"write\">a</invoke>",
        ] {
            let arguments = serde_json::json!({"text": value}).to_string();
            let verdict = |text: String| {
                judge(&format!("A <tool_call>.</think>{text}END"), &[("write", &arguments)])
            };
            let opening = format!("<tool_call><function=write><parameter=text>\n{value}\n");
            assert_eq!(
                verdict(format!("{opening}</parameter></function></tool_call>")),
                Calls::Whole
            );
            assert_eq!(verdict(format!("<tool_call>write{arguments}</tool_call>")), Calls::Whole);
            assert_eq!(verdict(opening), Calls::Cut);
            let gemmas = format!("<|tool_call>call:write{{text:<|\"|>{value}");
            assert_eq!(verdict(format!("{gemmas}<|\"|>}}<tool_call|>")), Calls::Whole);
            assert_eq!(verdict(gemmas), Calls::Cut);
            assert_eq!(verdict(format!("[write(text='{value}")), Calls::Unknown);
        }
    }

    #[test]
    fn a_call_is_whole_only_once_the_model_has_closed_it() {
        let arguments = r#"{"path": "a"}"#;
        for call in [
            "<tool_call>\n<function=write>\n<parameter=path>\na\n</parameter>\n</function>\n</tool_call>",
            "<tool_call>write<arg_key>path</arg_key><arg_value>a</arg_value></tool_call>",
            r#"<｜DSML｜invoke name="write"><｜DSML｜parameter name="path">a</｜DSML｜parameter></｜DSML｜invoke>"#,
            r#"<tool_call>{"name": "write", "arguments": {"path": "a"}}</tool_call>"#,
            r#"<|tool_call_begin|>write:0<|tool_call_argument_begin|>{"path":"a"}"#,
            r#"<｜tool▁call▁begin｜>write<｜tool▁sep｜>{"path":"a"}"#,
            r#"[TOOL_CALLS]write[ARGS]{"path":"a"}"#,
            r#"[write(path='a')]"#,
            r#"[write(path="a", text='it\'s )]', more='''it's ')] é''', all=[{'b': (1,)}])]"#,
        ] {
            assert!(
                has_whole_calls(&format!("If a < b. {call}\nEND"), "write", arguments),
                "{call}"
            );
            for (end, _) in call.char_indices() {
                let cut = format!("{} END", &call[..end]);
                assert!(!has_whole_calls(&cut, "write", arguments), "{cut}");
            }
        }
    }

    #[test]
    fn every_call_in_pythons_syntax_must_be_closed() {
        let calls = [("read", "{}"), ("write", "{}")];
        for (text, verdict) in [
            ("[read(), write()] That's it. END", Calls::Whole),
            ("[read()]\n[write()]END", Calls::Whole),
            ("[read(), write(END", Calls::Unknown),
            ("Like [read(), write()], so: [read(), write(a='END", Calls::Unknown),
            (r#"Like [read(), write()]. [TOOL_CALLS]write[ARGS]{"a": "END"#, Calls::Unknown),
            ("[read()] write(a='END", Calls::Unknown),
        ] {
            assert_eq!(judge(text, &calls), verdict, "{text}");
        }
    }

    #[test]
    fn what_an_argument_quotes_closes_nothing() {
        let opening = "<tool_call><function=write><parameter=path>a</parameter><parameter=text>";
        for quoted in ["</tool_call>", "<tool_call>write</tool_call>", r#"{"path": "a"}"#] {
            assert!(!has_whole_calls(
                &format!("{opening}{quoted}END"),
                "write",
                r#"{"path": "a"}"#
            ));
        }
    }
}
