//! `quillpath tenant remove`: closes an entry's term in the cluster, and then deletes the entry.

use anyhow::{Context, Result};
use quillpath_router::admin::Remove;

use super::locked::LockedFile;
use super::{Named, print, text};
use crate::client::RouterArgs;
use crate::names;

pub async fn remove(
    Named { name, file }: &Named,
    routers: &RouterArgs,
    keep_entry: bool,
    if_known: bool,
) -> Result<()> {
    let file = LockedFile::open(&file.path)?;
    let (entry, earlier_notes) = (file.tenant(name)?, file.notes()?);
    let id = Some(entry.id.to_string());
    let order = Remove { tenant: name.clone(), id, term: entry.term, if_known };
    let without_entry = |next| text::note_term(&text::remove(&file.text, name)?, name, next);
    // Another program's folder may be read-only.
    let note = |next| file.note(name, next).or_else(|it| if keep_entry { Ok(()) } else { Err(it) });
    if !keep_entry {
        // Nothing is erased unless the entry can be deleted afterwards.
        file.draft(&without_entry(entry.term.next())?)?;
    }
    // First, so that no key is made for this term if the command is killed.
    note(entry.term.next())?;
    let outcome = names::remove(routers, &order).await;
    if outcome.as_ref().is_err_and(|error| error.is::<names::Unsent>()) {
        _ = file.set_notes(&earlier_notes);
    }
    let next = outcome.context("the removal is not confirmed, so the entry stays")?;
    note(next)?;
    if keep_entry {
        return print([format!("The next holder of that name needs `term = {next}`.")]);
    }
    let text = without_entry(next.max(file.next_term(name)?))?;
    file.replace(&text)?;
    print([format!(
        "Deleted the entry of {name:?}. One that you write by hand for that name needs \
         `term = {next}`."
    )])
}
