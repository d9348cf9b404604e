//! Finds the ids under which the entries of a tenants file reach an earlier release's caches.

mod generations;
mod holders;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use quillpath_core::{Generation, IdBasis, KeyHash, TenantId};
use quillpath_node::ledger::is_current;
use quillpath_node::state::StateFile;
use serde::Deserialize;
use serde::de::IgnoredAny;

use self::generations::{Former, Roster, Tenure};
use self::holders::Book;
use super::file::{self, Listing};

const LEDGER: &str = "ledger.json";
/// What a node of this release has renamed it to.
const KEPT_LEDGER: &str = "ledger.old.json";
const ROSTERS: [&str; 2] = ["tenants.json", "tenants.old.json"];
/// A store of release 674b11b had this, and no ledger.
const FIRST_STORE: &str = "blocks-v1.sqlite";
const KNOWN_BYTES: usize = 8;

#[derive(Default, Deserialize)]
#[serde(default)]
struct Saved {
    /// Only releases 4998ff3 and 9bb35fe wrote this.
    tenants: HashMap<String, Tenure>,
    /// Only 92908b1b wrote this, with a book for each cluster that it had heard of.
    books: HashMap<u64, Book>,
    cluster: u64,
    /// Only later releases write this.
    facts: Option<IgnoredAny>,
}

/// What the folders of earlier releases say about whose each cache is.
#[derive(Default)]
pub struct OldCaches {
    /// Whether some folder was last used by a release that filed blocks by name and generation.
    has_generations: bool,
    formers: HashMap<String, Former>,
    rosters: Vec<Roster>,
    books: Vec<Book>,
}

/// What a migration would do to a file.
pub struct Plan {
    /// The entries without an id of their own that have a cache.
    pub ids: BTreeMap<Arc<str>, TenantId>,
    /// The entries that will reach no earlier cache, in order.
    pub cold: Vec<Arc<str>>,
    /// Some entry already has the id of such a cache.
    pub is_done: bool,
}

impl OldCaches {
    /// Each folder is a router's, a store's or an `up`'s. This release may have opened it since.
    pub fn read(folders: &[PathBuf]) -> Result<Self> {
        let mut old = Self::default();
        for folder in folders {
            let shown = folder.display();
            std::fs::read_dir(folder).with_context(|| format!("cannot read {shown}"))?;
            let mut is_old = false;
            for node in nodes_in(folder) {
                is_old |= old.add(&node, KEPT_LEDGER)? || old.add(&node, LEDGER)?;
            }
            ensure!(
                is_old,
                "{shown} holds nothing of an earlier release; give the --dir of `up`, or the \
                 --data of a router or a store"
            );
        }
        Ok(old)
    }

    /// False if the node's `folder` has no such ledger of an earlier release.
    fn add(&mut self, folder: &Path, ledger: &str) -> Result<bool> {
        let path = folder.join(ledger);
        let mut saved: Saved = match path.try_exists() {
            Ok(false) if ledger == LEDGER && folder.join(FIRST_STORE).exists() => Saved::default(),
            Ok(false) => return Ok(false),
            _ => StateFile::new(folder, ledger).peek().with_context(|| {
                let shown = path.display();
                format!("{shown} is damaged or cannot be read; give other nodes' folders as --from")
            })?,
        };
        if saved.facts.is_some() {
            return Ok(false);
        }
        // A node that never heard from a router has an empty book, or none.
        self.has_generations |= saved.books.is_empty() && saved.cluster == 0;
        self.books.extend(saved.books.remove(&saved.cluster));
        for (name, tenure) in saved.tenants {
            let latest = self.formers.entry(name).or_default();
            *latest = tenure.former().max(std::mem::take(latest));
        }
        self.rosters.extend(ROSTERS.iter().filter_map(|it| StateFile::new(folder, it).peek()));
        Ok(true)
    }

    pub fn plan(&self, listing: &Listing) -> Plan {
        let mut keys = HashMap::<&str, Vec<KeyHash>>::new();
        listing.keys.iter().for_each(|(key, name)| keys.entry(name).or_default().push(*key));
        let mut taken = HashSet::<_>::from_iter(listing.tenants.values().map(|it| it.id));
        let mut plan = Plan { ids: BTreeMap::new(), cold: Vec::new(), is_done: false };
        for (name, settings) in BTreeMap::from_iter(&listing.tenants) {
            if settings.id.inherited.is_some() || holders::has(&self.books, name, settings.id) {
                plan.is_done = true;
                continue;
            }
            let keys = keys.get(&**name).map_or(&[][..], Vec::as_slice);
            let id = match listing.id_sources.get(name) {
                Some(source) => {
                    keys_behind(source, settings.id).and_then(|keys| self.id_of(name, &keys))
                }
                None if settings.basis == IdBasis::Default => self.id_of(name, keys),
                None => None,
            };
            match id.filter(|&id| taken.insert(id)) {
                Some(id) => _ = plan.ids.insert(name.clone(), id),
                None => plan.cold.push(name.clone()),
            }
        }
        plan
    }

    /// Where 92908b1b has given out the caches, an older folder beside it has no say.
    fn id_of(&self, name: &str, keys: &[KeyHash]) -> Option<TenantId> {
        if let Some(id) = holders::find(&self.books, name, keys) {
            return Some(id);
        }
        let is_unclaimed = self.has_generations || self.books.iter().any(Book::has_heritage);
        if !is_unclaimed || self.books.iter().any(|book| book.has_given_out(name)) {
            return None;
        }
        let formers = self.books.iter().filter_map(|book| book.former(name));
        let former = formers.chain(self.formers.get(name)).max();
        generations::find(former, &self.rosters, name, keys).map(heir)
    }
}

/// An entry's `id_from`, which a command writes as it gives the entry its first `id`. It has as much
/// of each key's hash as earlier releases kept, so a migration still knows it after a rotation.
pub fn id_source(id: TenantId, keys: &[KeyHash]) -> String {
    let starts = keys.iter().map(|key| format!(" {}", hex::encode(&key[..KNOWN_BYTES])));
    format!("{id}{}", String::from_iter(starts))
}

/// `None` if the entry has had another id since.
fn keys_behind(source: &str, id: TenantId) -> Option<Vec<KeyHash>> {
    let mut words = source.split(' ');
    words.next().filter(|&first| TenantId::parse(first) == id)?;
    let padded = |start| {
        let mut key = KeyHash::default();
        hex::decode_to_slice(start, &mut key[..KNOWN_BYTES]).ok().map(|()| key)
    };
    words.map(padded).collect()
}

/// Many names have one generation, so the id's number is there to tell them apart.
fn heir(generation: Generation) -> TenantId {
    TenantId { number: fastrand::u64(..), inherited: Some(generation) }
}

/// The folder itself, and those that `up` gives its nodes.
fn nodes_in(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let lists = ["routers", "stores"].map(|role| std::fs::read_dir(folder.join(role)));
    let nodes = lists.into_iter().flatten().flatten().flatten().map(|entry| entry.path());
    nodes.filter(|path| path.is_dir()).chain([folder.to_owned()])
}

/// Fails if `folder` was last used by an earlier release, and has caches that the entries of the
/// file at `path` would lose. Call before any node opens it.
pub fn ensure_migrated(path: &Path, folder: &Path) -> Result<()> {
    let mut old = OldCaches::default();
    // A node reports a damaged ledger itself.
    let nodes = nodes_in(folder).filter(|node| !is_current(node));
    let nodes = nodes.filter(|node| old.add(node, LEDGER).unwrap_or(false));
    if nodes.count() == 0 {
        return Ok(());
    }
    let contents = file::read(path);
    let plan = old.plan(&file::parse(path, contents)?);
    if !plan.is_done && !plan.ids.is_empty() {
        bail!(
            "{} holds an earlier release's caches, which the tenants cannot reach until their \
             entries have ids. Stop that release's routers, and run:\n  \
             quillpath tenant migrate --tenants {} --from {}",
            folder.display(),
            for_a_shell(path),
            for_a_shell(folder)
        );
    }
    Ok(())
}

fn for_a_shell(path: &Path) -> String {
    let text = path.to_string_lossy();
    match text.chars().all(|it| it.is_alphanumeric() || "/._-".contains(it)) {
        true => text.into(),
        false => format!("'{}'", text.replace('\'', r"'\''")),
    }
}
