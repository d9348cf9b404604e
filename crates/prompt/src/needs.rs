//! What an engine concludes about a template from reading its source.
//!
//! Engines walk the syntax tree, which minijinja does not offer as a stable interface. These
//! patterns reach the same conclusions on the published templates that `tests/real` compares.

use std::collections::BTreeSet;

use regex_lite::{Regex, escape};

pub(crate) struct Needs {
    /// Whether a message's content is passed as a list of parts, rather than as one string.
    pub parts_for_vllm: bool,
    pub parts_for_sglang: bool,
    pub knows_developer_role: bool,
}

/// What may follow a name and leave it the same list: slices, filters and the end of the statement.
const SAME_LIST: &str = r"(?:\[[^\]]*:[^\]]*\])*\s*(?:\||[-+]?%\}|[,)]|if\b)";

impl Needs {
    pub fn of(source: &str) -> Self {
        let mentions_media =
            ["image", "audio", "video", "vision"].iter().any(|word| source.contains(word));
        let code = &pattern(r"(?s)\{#.*?#\}").replace_all(source, "");
        Self {
            parts_for_vllm: loops_over_content(code),
            parts_for_sglang: mentions_media || has_loop(code, &content_of("message|msg|m")),
            knows_developer_role: pattern(r#"["']developer["']"#).is_match(source),
        }
    }
}

fn pattern(text: &str) -> Regex {
    Regex::new(text).expect("names in a pattern are escaped")
}

fn any_of(names: &BTreeSet<String>) -> String {
    names.iter().map(|name| escape(name)).collect::<Vec<_>>().join("|")
}

fn content_of(names: &str) -> String {
    format!(r#"(?:{names})(?:\.content|\[["']content["']\])"#)
}

fn loop_over(list: &str) -> Regex {
    pattern(&format!(r"\{{%[-+]?\s*for\s+(\w+)\s+in\s+(?:{list}){SAME_LIST}"))
}

fn has_loop(source: &str, list: &str) -> bool {
    loop_over(list).is_match(source)
}

/// `messages`, and every variable or field of a namespace that is set to it.
fn message_lists(source: &str) -> BTreeSet<String> {
    let mut lists = BTreeSet::from(["messages".to_owned()]);
    loop {
        let (known, count) = (any_of(&lists), lists.len());
        let set = pattern(&format!(r"set\s+([\w.]+)\s*=\s*(?:{known}){SAME_LIST}"));
        let field = pattern(&format!(
            r"set\s+(\w+)\s*=\s*namespace\([^%]*?(\w+)\s*=\s*(?:{known}){SAME_LIST}"
        ));
        lists.extend(set.captures_iter(source).map(|found| found[1].to_owned()));
        lists.extend(
            field.captures_iter(source).map(|found| format!("{}.{}", &found[1], &found[2])),
        );
        if lists.len() == count {
            return lists;
        }
    }
}

/// Whether a loop runs over a message's content: directly, as `content`, or in a macro that gets it.
fn loops_over_content(source: &str) -> bool {
    let loops = loop_over(&any_of(&message_lists(source)));
    let messages: BTreeSet<_> =
        loops.captures_iter(source).map(|found| found[1].to_owned()).collect();
    let content = content_of(&any_of(&messages));
    let macros = pattern(r"(?s)\{%[-+]?\s*macro\s+(\w+)\s*\(([^)]*)\)(.*?)endmacro");
    let loops_in_macro = macros.captures_iter(source).any(|found| {
        let parameters = found[2].split(',').filter_map(|it| it.split('=').next()).map(str::trim);
        parameters.enumerate().any(|(position, name)| {
            let name = escape(name);
            let before = format!(r"(?:[^,()]*,){{{position}}}|[^()]*\b{name}\s*=");
            let call = format!(r"\b{}\s*\((?:{before})\s*{content}{SAME_LIST}", &found[1]);
            has_loop(&found[3], &name) && pattern(&call).is_match(source)
        })
    });
    loops_in_macro
        || has_loop(source, &content)
        || has_loop(&macros.replace_all(source, ""), "content")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parts_go_to_a_template_that_loops_over_a_messages_content() {
        let each = "{% macro show(n, body) %}{% for p in body %}{% endfor %}{% endmacro %}";
        for (source, wants_parts) in [
            ("{% for m in messages %}{% for p in m['content'] | list %}".to_owned(), true),
            ("{% set rest = messages[1:] %}{% for m in rest %}{%- for p in m.content -%}".into(), true),
            ("{% set ns = namespace(a=1, all=messages) %}{% for m in ns.all %}{% for p in m.content %}".into(), true),
            ("{% for p in content %}".into(), true),
            (format!("{each}{{% for m in messages %}}{{{{ show(1, m.content) }}}}"), true),
            (format!("{each}{{% for m in messages %}}{{{{ show(m.content, 1) }}}}"), false),
            ("{% for m in messages %}{% for line in m.content.split('x') %}".into(), false),
            ("{% for m in messages %}{% for p in document.content %}".into(), false),
            ("{% for m in messages %}{# {% for p in m.content %} #}".into(), false),
        ] {
            assert_eq!(Needs::of(&source).parts_for_vllm, wants_parts, "{source}");
        }
    }
}
