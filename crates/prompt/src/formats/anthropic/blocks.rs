//! The content blocks of a Messages request.

use minijinja::Value;

use crate::chat::{Call, Part};
use crate::error::Fault;
use crate::formats::{direct_caller, object_with, off, one_of, only, unsupported};
use crate::json::Record;
use crate::json::read::{self, Read, each, flag, object, string};
use crate::text::Text;

/// A chat's tool message has no flag for a failure.
const FAILED: &str = "[The tool failed]";

/// Gives `read` each block's type and fields.
pub fn each_block<'a>(
    content: &'a Value,
    mut read: impl FnMut(&'a str, &'a Record) -> Read<()>,
) -> Read<()> {
    read::items(content).map_err(|_| read::expected("a string or a list of blocks", content))?;
    each(content, |block| {
        let block = object(block)?;
        read(block.need("type", string)?, block)
    })
}

/// Checks that a block has only the `known` fields. Every prefix is cached, whatever is marked.
pub fn with<'a>(block: &'a Record, known: &[&str]) -> Read<&'a Record> {
    only(block, &[&["type", "cache_control"], known])
}

/// The other fields only describe an earlier answer's text. Anthropic's SDK adds the last.
pub fn text(block: &Record) -> Read<Text> {
    with(block, &["text", "citations", "parsed_output"])?.need("text", read::text)
}

pub fn call(block: &Record) -> Read<Call> {
    with(block, &["id", "name", "input", "caller"])?.read("caller", direct_caller)?;
    let arguments =
        block.read("input", read::any_object)?.unwrap_or_else(|| Record::default().into());
    Ok(Call { id: block.need("id", read::text)?, name: block.need("name", read::text)?, arguments })
}

/// The id of the call, and what came of it.
pub fn tool_result(block: &Record) -> Read<(Text, Vec<Part>)> {
    // Some clients repeat the tool's `name`, which the call has.
    with(block, &["tool_use_id", "content", "is_error", "status", "name"])?;
    let has_failed = block.read("status", one_of(&["completed", "failed"]))? == Some("failed");
    let has_failed = block.read("is_error", flag)? == Some(true) || has_failed;
    let mut parts = Vec::from_iter(has_failed.then(|| Part::Text(FAILED.into())));
    block.read("content", |content| {
        add_content(content, &mut parts, |kind, block, parts| match kind {
            "tool_reference" => (with(block, &["tool_name"])?.need("tool_name", read::text))
                .map(|name| parts.push(Part::ToolReference(name))),
            _ => add_parts(kind, block, parts),
        })
    })?;
    Ok((block.need("tool_use_id", read::text)?, parts))
}

/// Reads a block that may be in a message or in a tool's result.
pub fn add_parts(kind: &str, block: &Record, parts: &mut Vec<Part>) -> Read<()> {
    match kind {
        "document" => {
            with(block, &["source", "title", "context", "citations"])?;
            add_source(kind, block, ["title", "context"], parts, |parts| {
                block.need("source", |source| add_document(object(source)?, parts))
            })
        }
        "search_result" => {
            with(block, &["content", "title", "source", "citations"])?;
            add_source(kind, block, ["title", "source"], parts, |parts| {
                block.need("content", |content| add_content(content, parts, add_plain))
            })
        }
        _ => add_plain(kind, block, parts),
    }
}

fn add_plain(kind: &str, block: &Record, parts: &mut Vec<Part>) -> Read<()> {
    parts.push(match kind {
        "text" => Part::Text(text(block)?),
        "image" => image(block)?,
        _ => return Err(unsupported("a content block", kind)),
    });
    Ok(())
}

/// Reads a string, or blocks with `add`.
fn add_content(
    content: &Value,
    parts: &mut Vec<Part>,
    add: impl Fn(&str, &Record, &mut Vec<Part>) -> Read<()>,
) -> Read<()> {
    let Some(text) = Text::of(content) else {
        return each_block(content, |kind, block| add(kind, block, parts));
    };
    parts.push(Part::Text(text));
    Ok(())
}

/// Encloses a document or a search result in tags, with its `labels` first.
fn add_source(
    tag: &str,
    block: &Record,
    labels: [&str; 2],
    parts: &mut Vec<Part>,
    add_body: impl FnOnce(&mut Vec<Part>) -> Read<()>,
) -> Read<()> {
    // Only Anthropic's models write citations.
    block.read("citations", |it| object_with(it, &["enabled"])?.read("enabled", off))?;
    let mut opening = format!("<{tag}>");
    for label in labels {
        opening.extend(block.read(label, string)?.map(|it| format!("\n<{label}>{it}</{label}>")));
    }
    parts.push(Part::Text(opening.into()));
    add_body(parts)?;
    parts.push(Part::Text(format!("</{tag}>").into()));
    Ok(())
}

fn add_document(source: &Record, parts: &mut Vec<Part>) -> Read<()> {
    match source.need("type", string)? {
        "text" => (with(source, &["data", "media_type"])?.need("data", read::text))
            .map(|text| parts.push(Part::Text(text))),
        "content" => {
            with(source, &["content"])?.need("content", |it| add_content(it, parts, add_plain))
        }
        // On these words Claude Code takes the document out of its history, and goes on.
        kind => Err(Fault::new(format_args!(
            "could not process PDF: a `document` of type `{kind}` is not supported, so send its text"
        ))),
    }
}

fn image(block: &Record) -> Read<Part> {
    // Engines scale down an image that is too large.
    with(block, &["source", "transformations"])?.read("transformations", |it| {
        object_with(it, &["oversized_image"])?.read("oversized_image", one_of(&["downsize"]))
    })?;
    let url = block.need("source", |source| {
        let source = object(source)?;
        match source.read("type", string)? {
            Some("url") => with(source, &["url"])?.need("url", read::text),
            None | Some("base64") => {
                let data = with(source, &["data", "media_type"])?.need("data", string)?;
                let media_type = source.read("media_type", string)?.unwrap_or("image/jpeg");
                Ok(format!("data:{media_type};base64,{data}").into())
            }
            Some(kind) => Err(unsupported("an image source", kind)),
        }
    })?;
    Ok(Part::image(url, None))
}
