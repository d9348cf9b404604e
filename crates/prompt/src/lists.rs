//! Makes the slices and sums that a template stores copy their lists, as Python's do.
//!
//! In minijinja they only point at their operands. `list = list[:-1] + [item]` in a loop then nests
//! deeper on each turn, so reading it takes time that no fuel counts, and can overflow the stack.

use anyhow::Context;
use minijinja::machinery::parse;
use minijinja::syntax::SyntaxConfig;
use minijinja::value::ValueKind;
use minijinja::{Error, Value};
use serde_json::Value as Node;

/// A method binds as tightly as a slice does, so adding one changes no expression's meaning.
pub(crate) const COPY_METHOD: &str = "__copied";

/// `source` with a call of that method on each slice and sum in a `set` statement.
pub(crate) fn made_eager(source: &str, syntax: SyntaxConfig) -> anyhow::Result<String> {
    let tree = serde_json::to_value(parse(source, "chat", syntax)?)?;
    let mut insertions = Vec::new();
    find(&tree, false, &mut insertions).context("an expression has no place in the source")?;
    insertions.sort_by_key(|&(offset, _)| offset);
    let (mut eager, mut copied) = (String::new(), 0);
    for (offset, text) in insertions {
        eager += &source[std::mem::replace(&mut copied, offset)..offset];
        eager += &text;
    }
    Ok(eager + &source[copied..])
}

/// Walks the syntax tree as JSON, which spares listing every kind of node. Inner ones come first.
fn find(node: &Node, is_stored: bool, insertions: &mut Vec<(usize, String)>) -> Option<()> {
    let is_stored = is_stored || node["stmt"] == "Set";
    let fields = node.as_object().into_iter().flat_map(|fields| fields.values());
    for child in fields.chain(node.as_array().into_iter().flatten()) {
        find(child, is_stored, insertions)?;
    }
    let offset = |name| Some(node["inner"][1][name].as_u64()? as usize);
    if is_stored && node["expr"] == "Slice" {
        insertions.push((offset("end_offset")?, format!(".{COPY_METHOD}()")));
    } else if is_stored && node["inner"][0]["op"] == "Add" && !is_scalar(node) {
        insertions.push((offset("start_offset")?, "(".to_owned()));
        insertions.push((offset("end_offset")?, format!(").{COPY_METHOD}()")));
    }
    Some(())
}

/// Whether an expression is plainly a string or a number.
fn is_scalar(node: &Node) -> bool {
    let inner = &node["inner"][0];
    node["expr"] == "Const"
        || inner["op"] == "Add" && (is_scalar(&inner["left"]) || is_scalar(&inner["right"]))
}

/// The template is charged for each item of the copy.
pub(crate) fn copy(value: &Value) -> Result<Value, Error> {
    match value.kind() {
        ValueKind::Iterable => Ok(Vec::from_iter(value.try_iter()?).into()),
        _ => Ok(value.clone()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_what_may_store_a_list_is_changed() {
        let eager = |source: &str| {
            made_eager(source, SyntaxConfig::default()).unwrap().replace(".__copied()", "!")
        };
        let unchanged = "é {{ a[1:] + b }}{% set c = '[1:]' + d + e %}{# set f = f + [1] #}";
        assert_eq!(eager(unchanged), unchanged);
        assert_eq!(
            eager("é{% set a = (b or c)[:-1][0] + [f(k=d + e|list)] + g[1:] %}"),
            "é{% set a = (((b or c)[:-1]![0] + [f(k=(d + e|list)!)])! + g[1:]!)! %}"
        );
    }
}
