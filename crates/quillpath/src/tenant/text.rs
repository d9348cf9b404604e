//! Edits the text of a valid tenants file, and leaves the rest of it byte for byte.
//!
//! TOML keeps a table's settings under one heading, so the text from one heading to the next can be
//! edited as a document of its own. The whole of a large file would take gigabytes as one.
//! It is edited whole only if a line opens a list, or is `[[tenants.NAME.keys]]`, which may be anywhere.

use anyhow::{Context, Result, ensure};
use quillpath_core::{TenantTag, Term};
use quillpath_tenants::file::{NEXT_TERMS, sections};
use toml_edit::{DocumentMut, InlineTable, Item, Table, TableLike, value};

use super::entry::Entry;

const TENANTS: &str = "tenants";
const BYTE_ORDER_MARK: char = '\u{feff}';

pub fn add(text: &str, name: &str, fill: impl Fn(&mut Entry)) -> Result<String> {
    let add_to = |tenants: &mut dyn TableLike, mut settings: Item| {
        let table = settings.as_table_like_mut().expect("it is made as a table");
        table.insert("keys", value(toml_edit::Array::new()));
        fill(&mut Entry::new(name, &mut settings).expect("it has keys"));
        tenants.insert(name, settings);
    };
    // No heading can add to `tenants = { ... }`, which can only be the first section.
    let mut is_first = true;
    let inline = rewrite(
        text,
        TENANTS,
        |_| std::mem::take(&mut is_first),
        |tenants| {
            let inline = tenants.as_inline_table_mut();
            inline.map(|tenants| add_to(tenants, value(InlineTable::new()))).is_some()
        },
    )?;
    if let Some(text) = inline {
        return Ok(text);
    }
    let (mut document, mut tenants) = (DocumentMut::new(), Table::new());
    tenants.set_implicit(true);
    add_to(&mut tenants, toml_edit::table());
    document.insert(TENANTS, tenants.into());
    Ok(append(text, &document.to_string()))
}

fn append(text: &str, section: &str) -> String {
    let gap = match text.trim_start_matches(BYTE_ORDER_MARK) {
        "" => "",
        rest if rest.ends_with("\n\n") || rest.ends_with("\n\r\n") => "",
        rest if rest.ends_with('\n') => "\n",
        _ => "\n\n",
    };
    text.to_owned() + &with_line_ends_of(text, format!("{gap}{section}"))
}

/// Notes the term of a name's next holder. The name itself leaves the file with its entry.
pub fn note_term(text: &str, name: &str, next: Term) -> Result<String> {
    let tag = format!("{:016x}", TenantTag::of(name).0);
    let set = |terms: &mut Item| {
        terms[&tag] = value(next.0 as i64);
        true
    };
    let noted = rewrite(text, NEXT_TERMS, |section| section.contains(NEXT_TERMS), set)?;
    Ok(noted.unwrap_or_else(|| append(text, &format!("[{NEXT_TERMS}]\n{tag} = {next}\n"))))
}

pub fn edit_one(text: &str, name: &str, mut change: impl FnMut(&mut Entry)) -> Result<String> {
    rewrite_one(text, name, |tenants| {
        let entry = tenants.get_mut(name).and_then(|settings| Entry::new(name, settings));
        entry.map(|mut entry| change(&mut entry)).is_some()
    })
}

pub fn edit_all(text: &str, mut change: impl FnMut(&mut Entry)) -> Result<String> {
    let edit = |tenants: &mut Item| {
        for (name, settings) in tenants.as_table_like_mut().into_iter().flat_map(|it| it.iter_mut())
        {
            Entry::new(name.get(), settings).iter_mut().for_each(&mut change);
        }
        true
    };
    rewrite(text, TENANTS, |_| true, edit)?.context("the file has no tenants")
}

/// The comments above the entry stay, since they may be about others too.
pub fn remove(text: &str, name: &str) -> Result<String> {
    let mut new = rewrite_one(text, name, |tenants| tenants.remove(name).is_some())?;
    // They have gone with an entry that has no heading of its own.
    let is_comment = |line: &&str| line.trim_start().starts_with('#') || line.trim().is_empty();
    let start = text.len() - text.trim_start_matches(BYTE_ORDER_MARK).len();
    let pairs = text[start..].split_inclusive('\n').zip(new[start..].split_inclusive('\n'));
    let same =
        start + pairs.take_while(|(old, new)| old == new).map(|it| it.0.len()).sum::<usize>();
    new.insert_str(
        same,
        &String::from_iter(text[same..].split_inclusive('\n').take_while(is_comment)),
    );
    Ok(new)
}

fn rewrite_one(
    text: &str,
    name: &str,
    mut change: impl FnMut(&mut dyn TableLike) -> bool,
) -> Result<String> {
    // A name may be spelt with escapes.
    let may_have_it = |section: &str| section.contains(name) || section.contains('\\');
    let change = |tenants: &mut Item| tenants.as_table_like_mut().is_some_and(&mut change);
    rewrite(text, TENANTS, may_have_it, change)?.context("cannot find the tenant's entry")
}

/// Calls `change` with the `table` of each section that is wanted, and keeps the result where it
/// returns true. `None` if it never does.
fn rewrite(
    text: &str,
    table: &str,
    mut is_wanted: impl FnMut(&str) -> bool,
    mut change: impl FnMut(&mut Item) -> bool,
) -> Result<Option<String>> {
    let body = text.trim_start_matches(BYTE_ORDER_MARK);
    let (mut new, mut is_changed) = (text[..text.len() - body.len()].to_owned(), false);
    let mut sections = Vec::from_iter(sections(body.as_bytes()).map(|(range, _)| &body[range]));
    let mut openings = sections.iter().filter_map(|it| it.trim_start().strip_prefix('['));
    if openings.any(|it| !it.starts_with(TENANTS) && !it.starts_with(NEXT_TERMS)) {
        sections = vec![body];
    }
    for section in sections {
        // The parser's message would quote the text, keys and all.
        let document = is_wanted(section).then(|| section.parse::<DocumentMut>().ok());
        ensure!(!matches!(document, Some(None)), "a string has a line that looks like a heading");
        let changed = document.flatten().and_then(|mut document| {
            change(document.get_mut(table)?).then(|| document.to_string())
        });
        match changed {
            Some(changed) => {
                is_changed = true;
                new += &with_line_ends_of(body, changed);
            }
            None => new += section,
        }
    }
    Ok(is_changed.then_some(new))
}

fn with_line_ends_of(model: &str, text: String) -> String {
    match model.split_once('\n').is_some_and(|(line, _)| line.ends_with('\r')) {
        true => text.replace("\r\n", "\n").replace('\n', "\r\n"),
        false => text,
    }
}

#[cfg(test)]
mod tests {
    use quillpath_tenants::file::hash;

    use super::*;

    fn rotated(text: &str, revoked: &[&str]) -> String {
        let rotate = |entry: &mut Entry| {
            entry.push_key("new", None);
            entry.revoke(&Vec::from_iter(revoked.iter().map(|it| hash(it.as_bytes()))));
            entry.set("id", "7");
        };
        shortened(edit_one(text, "acme", rotate).unwrap())
    }

    fn shortened(text: String) -> String {
        text.replace(&format!("{{ sha256 = \"{}\" }}", hex::encode(hash(b"new"))), "\"new\"")
    }

    #[test]
    fn an_edit_keeps_the_way_the_entry_is_written() {
        for (old, new) in [
            (
                "# top\n[tenants.acme] # a\nkeys = ['a', 'b'] # b\n\n# c\n[tenants.z]\nkeys=[ ]",
                "# top\n[tenants.acme] # a\nkeys = ['b', \"new\"] # b\nid = \"7\"\n\n# c\n[tenants.z]\nkeys=[ ]",
            ),
            (
                "\u{feff}[tenants.\"\\u0061cme\"]\r\nid = 'x' # a\r\nkeys = ['a']",
                "\u{feff}[tenants.\"\\u0061cme\"]\r\nid = \"7\" # a\r\nkeys = [\"new\"]\r\n",
            ),
            (
                "[tenants]\n# a\nacme = { keys = ['a'] } # b\nz.keys = []\n",
                "[tenants]\n# a\nacme = { keys = [\"new\"], id = \"7\" } # b\nz.keys = []\n",
            ),
            (
                "tenants.acme = { keys =\n['a'] }\n",
                "tenants.acme = { keys =\n[\"new\"], id = \"7\" }\n",
            ),
            (
                "tenants.acme.keys = [] # a\n",
                "tenants.acme.keys = [\"new\"] # a\ntenants.acme.id = \"7\"\n",
            ),
        ] {
            assert_eq!(rotated(old, &["a"]), new);
        }
    }

    #[test]
    fn each_key_that_stays_keeps_its_comment_and_no_comment_is_lost() {
        for last in ["'c', # Cy", "'c' # Cy"] {
            let old =
                format!("[tenants.acme]\nkeys = [\n    'a', # Al\n    'b', # Bo\n    {last}\n]\n");
            let new = rotated(&old, &["b"]);
            let keys = "    'a', # Al\n    # Bo\n    'c', # Cy\n    \"new\"";
            assert!(new.contains(keys), "{new}");
            let new = rotated(&old, &["a", "b", "c"]);
            assert!(new.contains("[\n    # Al\n    # Bo\n    # Cy\n    \"new\""), "{new}");
        }
    }

    #[test]
    fn a_tenant_is_added_to_any_file() {
        let entry = "[tenants.\"a b\"]\nkeys = [\"new\"]\n";
        for (old, new) in [
            ("", entry.to_owned()),
            ("tenants.z.keys = []", format!("tenants.z.keys = []\n\n{entry}")),
            ("# a\r\n", format!("# a\n\n{entry}").replace('\n', "\r\n")),
            ("tenants = {}\n", "tenants = { \"a b\" = { keys = [\"new\"] } }\n".to_owned()),
        ] {
            let added = add(old, "a b", |entry| entry.push_key("new", None)).unwrap();
            assert_eq!(shortened(added), new);
        }
    }

    #[test]
    fn a_removal_leaves_the_comments_around_the_entry() {
        for (old, new) in [
            (
                "# a\n[tenants.acme]\n# own\nkeys = []\n\n# b\n[tenants.acme2]\nkeys = []\n",
                "# a\n\n# b\n[tenants.acme2]\nkeys = []\n",
            ),
            (
                "[tenants]\n# a\nacme = { keys = [] }\n# b\nz.keys = []\n",
                "[tenants]\n# a\n# b\nz.keys = []\n",
            ),
            ("\u{feff}# a\r\ntenants.acme.keys = []\r\n", "\u{feff}# a\r\n"),
        ] {
            assert_eq!(remove(old, "acme").unwrap(), new);
        }
    }
}
