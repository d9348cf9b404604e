//! What `purge` and `tenant remove` ask of a router's tenants.

use std::sync::Arc;

use anyhow::{Result, bail, ensure};
use quillpath_core::wire::Inquiry;
use quillpath_core::{Tenant, TenantTag, Term};

use super::file::hash;
use super::{KEY_BYTES, KEY_PREFIX, NAME_BYTES, Tenants};

impl Tenants {
    pub fn has_file(&self) -> bool {
        self.file.is_some()
    }

    /// The names in the file, each with its entry's term.
    pub fn terms(&self) -> Vec<(Arc<str>, Term)> {
        let Some((_, listing)) = &self.file else { return Vec::new() };
        listing.read().tenants.iter().map(|(name, entry)| (name.clone(), entry.term)).collect()
    }

    /// Returns once an edit has been taken since it last returned. It is for one caller.
    pub async fn edited(&self) {
        self.edited.notified().await;
    }

    pub(super) fn is_name(&self, text: &str) -> bool {
        match &self.file {
            Some(_) => self.admits(text),
            None => {
                text == Tenant::OPEN || hex::decode(text).is_ok_and(|it| it.len() == NAME_BYTES)
            }
        }
    }

    /// The names that a purge of `text` is meant for. Without a file, a key may look like a name,
    /// and then both are purged.
    pub fn to_purge(&self, text: &str) -> Result<Vec<Arc<str>>> {
        let bare = text.trim_start_matches('\u{feff}').trim();
        ensure!(
            !bare.is_empty() && bare == text || self.is_name(text),
            "no tenant has that name or key: it is empty, or has white space or a byte order mark \
             at an end"
        );
        Ok(match (self.is_name(text), self.name_of(Some(text.as_bytes()))) {
            (true, Some(name)) if self.file.is_none() => vec![text.into(), name],
            (true, Some(name)) if *name != *text => bail!(
                "that is one tenant's name and another's key; give a key of the first, or the name \
                 of the second"
            ),
            (false, Some(name)) => vec![name],
            (false, None) if self.is_revoked_key(text) => {
                bail!("that key is no longer in the tenants file; give its tenant's name")
            }
            _ => vec![text.into()],
        })
    }

    /// Whether text that reaches no tenant is known to be a key, and not a name that the file lacks.
    fn is_revoked_key(&self, text: &str) -> bool {
        let (key, random) = (hash(text.as_bytes()), text.strip_prefix(KEY_PREFIX).map(hex::decode));
        matches!(random, Some(Ok(bytes)) if bytes.len() == KEY_BYTES)
            || self.file.as_ref().is_some_and(|(_, listing)| listing.read().revoked.contains(&key))
    }

    pub async fn affirms(&self, inquiry: &Inquiry) -> bool {
        self.fresh(None).await;
        match inquiry {
            Inquiry::Knows(names) => names.iter().any(|name| self.knows(name)),
            Inquiry::Serves(name) => self.serves(name),
        }
    }

    /// Whether this router can tell that `name` is a tenant's, or was one's.
    fn knows(&self, name: &str) -> bool {
        let is_listed = if self.file.is_some() { self.admits(name) } else { name == Tenant::OPEN };
        let tag = TenantTag::of(name);
        is_listed || self.served.has(tag) || self.ledger.get().has_record_of(tag)
    }
}
