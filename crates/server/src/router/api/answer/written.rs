//! Whether a model had finished its calls when it wrote the client's stop string or token.
//!
//! An engine's parser closes a call that was cut, so only the model's own text can show that. Models
//! write calls either between tags or as bare JSON. Text of any other form proves nothing.

/// A tag whose name has one of these is part of a call.
const WORDS: [&str; 5] = ["call", "function", "invoke", "param", "arg_"];

/// `name` and `arguments` are those of the last call that the engine has found in `text`.
pub fn has_whole_calls(text: &str, name: &str, arguments: &str) -> bool {
    let (is_open, last) = read_tags(text);
    let squeezed = |text: &str| String::from_iter(text.split_whitespace());
    let is_printed = || {
        let arguments = squeezed(arguments);
        // A parser gives an empty object for arguments that were cut at their start.
        arguments.len() > "{}".len() && squeezed(text).contains(&arguments)
    };
    !is_open && last.map_or_else(is_printed, |it| it.contains(name))
}

pub fn ends_in_call(text: &str) -> bool {
    read_tags(text).0
}

/// Whether a tag is left open, and what the last one that was closed encloses.
fn read_tags(text: &str) -> (bool, Option<&str>) {
    let (mut open, mut last) = (Vec::new(), None);
    for (at, tag) in tags(text) {
        match (tag.strip_prefix('/'), open.last()) {
            (None, _) => open.push((at, tag)),
            (Some(closed), Some(&(start, opened))) if closed == opened => {
                open.pop();
                last = Some(&text[start..at]);
            }
            (Some(_), _) => {}
        }
    }
    (!open.is_empty(), last)
}

/// Each with its place. Tokens such as `<|tool_call_begin|>` do not come in pairs of one name.
fn tags(text: &str) -> impl Iterator<Item = (usize, &str)> {
    let names = text.match_indices('<').filter_map(|(at, _)| {
        let rest = &text[at + 1..];
        let end = rest.find(|it: char| it.is_whitespace() || "<=>".contains(it))?;
        let is_tag = if rest.starts_with('/') {
            rest[end..].starts_with('>')
        } else {
            !rest[end..].starts_with('<')
        };
        is_tag.then(|| (at, &rest[..end]))
    });
    let is_in_name = |it: char| it.is_alphabetic() || "/_:-｜".contains(it);
    names.filter(move |(_, name)| {
        name.chars().all(is_in_name)
            && !name.ends_with(['｜', '/'])
            && WORDS.iter().any(|word| name.contains(word))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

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
