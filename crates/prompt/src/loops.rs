//! Ends a template's loop once a flag has made its remaining turns do nothing.
//!
//! Plain Jinja has no `break`, so Gemma 4's template looks for a message's neighbour by visiting all
//! the others, with `if not search.found` around the loop's body. That takes time by the square of
//! the chat's length. A turn that does nothing cannot change the flag, so no later turn does anything.

use minijinja::machinery::parse;
use minijinja::syntax::SyntaxConfig;
use serde_json::Value as Node;

/// `source` with a conditional `break` at the start of each such loop.
pub(crate) fn ended_early(source: &str, syntax: SyntaxConfig) -> anyhow::Result<String> {
    let mut guards = Vec::new();
    find(&serde_json::to_value(parse(source, "chat", syntax)?)?, &mut guards);
    guards.sort_unstable();
    let mut ended = source.to_owned();
    for (offset, is_idle) in guards.into_iter().rev() {
        // This goes within the guard's tag, so that the white space around that is treated as before.
        ended.insert_str(offset, &format!("if {is_idle} %}}{{% break %}}{{% endif %}}{{% "));
    }
    Ok(ended)
}

fn find(node: &Node, guards: &mut Vec<(usize, String)>) {
    guards.extend(guard_of(node));
    let fields = node.as_object().into_iter().flat_map(|fields| fields.values());
    for child in fields.chain(node.as_array().into_iter().flatten()) {
        find(child, guards);
    }
}

/// For a loop whose whole body is an `if` on a flag: where that `if` is, and when it does nothing.
fn guard_of(node: &Node) -> Option<(usize, String)> {
    let is_empty = |body: &Node| body[0].is_null();
    let each = fields_of(node, "ForLoop")?;
    let [statement] = each["body"].as_array()?.as_slice() else { return None };
    let guard = fields_of(statement, "IfCond")?;
    let negated = fields_of(&guard["expr"], "UnaryOp").filter(|it| it["op"] == "Not");
    let flag = fields_of(&negated.unwrap_or(guard)["expr"], "GetAttr")?;
    let holder = fields_of(&flag["expr"], "Var")?["id"].as_str()?;
    let changes_by_turn = holder == "loop" || fields_of(&each["target"], "Var")?["id"] == holder;
    let is_plain = each["filter_expr"].is_null() && is_empty(&each["else_body"]);
    let idles_if_true = is_empty(&guard["true_body"]);
    if changes_by_turn || !is_plain || !(idles_if_true || is_empty(&guard["false_body"])) {
        return None;
    }
    let not = if idles_if_true == negated.is_some() { "not " } else { "" };
    let offset = statement["inner"][1]["start_offset"].as_u64()? as usize;
    Some((offset, format!("{not}{holder}.{}", flag["name"].as_str()?)))
}

fn fields_of<'a>(node: &'a Node, kind: &str) -> Option<&'a Node> {
    (node["stmt"] == kind || node["expr"] == kind).then(|| &node["inner"][0])
}
