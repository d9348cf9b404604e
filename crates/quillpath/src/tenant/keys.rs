//! The commands that make and revoke keys. None revokes a key that it was not asked to.

use std::collections::BTreeSet;
use std::io::{Write, stdout};

use anyhow::{Context, Result, ensure};
use quillpath_core::{IdBasis, KeyHash, TenantId, Term};
use quillpath_tenants::id_from::id_source;
use quillpath_tenants::key::parse_hash;
use quillpath_tenants::{KEY_BYTES, KEY_PREFIX, file};

use super::entry::Entry;
use super::locked::LockedFile;
use super::{Named, print, text};
use crate::output::remark;

#[derive(clap::Args)]
pub struct Rotation {
    #[command(flatten)]
    tenant: Named,
    /// Replace only this key, or those of this name
    #[arg(long, value_name = "KEY")]
    only: Option<String>,
    /// Leave the replaced keys working until --drop-old
    #[arg(long, conflicts_with_all = ["drop_old", "end_requests"])]
    keep_old: bool,
    /// Make no new key, and revoke those that --keep-old has left
    #[arg(long)]
    drop_old: bool,
    /// What the request log calls the new key [default: the name of the key that it replaces]
    #[arg(long, value_name = "NAME", conflicts_with = "drop_old")]
    key_name: Option<String>,
    /// Also end the open requests of the tenant's revoked keys
    #[arg(long)]
    end_requests: bool,
}

#[derive(clap::Args)]
pub struct Revocation {
    #[command(flatten)]
    tenant: Named,
    /// The key, its hash, or a name, which stands for all keys of that name
    key: String,
    /// Also end the open requests of the tenant's revoked keys
    #[arg(long)]
    end_requests: bool,
}

/// What a command does to a tenant's keys.
#[derive(Default)]
struct Change {
    /// One to make, with its name.
    new: Option<Option<String>>,
    revoked: Vec<KeyHash>,
    /// To be revoked by `rotate --drop-old`.
    outgoing: Vec<KeyHash>,
    ends_requests: bool,
}

/// A tenant's entry in its locked file.
struct Ring<'a> {
    file: LockedFile,
    name: &'a str,
    keys: Vec<KeyHash>,
}

pub fn add_tenant(Named { name, file }: &Named, key_name: Option<&str>) -> Result<()> {
    ensure!(
        !name.is_empty() && name.trim() == name && !name.contains(char::is_control),
        "a name must not be empty, have white space at an end or hold control characters"
    );
    let file = LockedFile::open_or_create(&file.path)?;
    // It may be a revoked key, or one of another file.
    let digits = name.strip_prefix(KEY_PREFIX).and_then(|it| hex::decode(it).ok());
    ensure!(
        !file.listing.has_key_in(name) && digits.is_none_or(|it| it.len() != KEY_BYTES),
        "that name holds a key, which lists and logs would show. Give the tenant's name, and this \
         command makes its key"
    );
    ensure!(
        !file.listing.tenants.contains_key(name.as_str()),
        "there already is a tenant {name:?}; `quillpath tenant add-key` gives it one more key, and \
         `quillpath tenant rotate` replaces its keys"
    );
    check_key_name(&file, key_name)?;
    let (key, id, term) = (new_key()?, new_id()?, file.next_term(name)?);
    let text = text::add(&file.text, name, |entry| {
        entry.push_key(&key, key_name);
        entry.sign(id);
        if term > Term::FIRST {
            entry.set("term", term.0 as i64);
        }
    })?;
    file.replace(&text)?;
    print_key(&key)
}

pub fn add(tenant: &Named, key_name: Option<&str>) -> Result<()> {
    let ring = Ring::open(tenant)?;
    ensure!(
        key_name.is_none_or(|it| ring.called(it).is_empty()),
        "{:?} has a key of that name; `quillpath tenant rotate --only` replaces it",
        ring.name
    );
    ring.apply(Change { new: Some(key_name.map(String::from)), ..Change::default() })
}

pub fn revoke(Revocation { tenant, key, end_requests }: &Revocation) -> Result<()> {
    let ring = Ring::open(tenant)?;
    let revoked = ring.chosen_by(key)?;
    ring.apply(Change { revoked, ends_requests: *end_requests, ..Change::default() })
}

pub fn rotate(rotation: &Rotation) -> Result<()> {
    let Rotation { tenant, only, keep_old, drop_old, key_name, end_requests } = rotation;
    let ring = Ring::open(tenant)?;
    let is_secret = |key: &KeyHash| !ring.file.listing.is_rule(key);
    let secrets = Vec::from_iter(ring.keys.iter().copied().filter(is_secret));
    let chosen = match (only, key_name) {
        (Some(only), _) => ring.chosen_by(only)?,
        (None, Some(key_name)) if ring.names_of(&secrets).len() > 1 || *keep_old => {
            ensure!(
                *keep_old,
                "{:?} has keys of several names. Say which to replace with --only, or leave out \
                 --key-name to replace them all",
                ring.name
            );
            ring.called(key_name)
        }
        (None, _) => secrets.clone(),
    };
    ensure!(chosen.iter().all(is_secret), "that name is a provider's, which has no key to rotate");
    let mut change = Change { ends_requests: *end_requests, ..Change::default() };
    if *drop_old {
        change.revoked = ring.read(|entry| entry.outgoing())?;
        change.revoked.retain(|key| chosen.contains(key));
        // A repeat finds the one key that a rotation leaves.
        ensure!(
            !change.revoked.is_empty() || only.is_none() && chosen.len() <= 1,
            "no such key of {:?} has been replaced with --keep-old, so none is revoked; name one to \
             `quillpath tenant revoke`",
            ring.name
        );
    } else {
        if chosen.is_empty() && !secrets.is_empty() {
            remark!("No key has that name, so this adds one. To replace a key, name it to --only.");
        }
        let names = ring.names_of(&chosen);
        let inherited = names.first().copied().filter(|_| names.len() == 1).flatten();
        change.new = Some(key_name.as_deref().or(inherited).map(String::from));
        *if *keep_old { &mut change.outgoing } else { &mut change.revoked } = chosen;
    }
    ring.apply(change)
}

pub fn keep(tenant: &Named) -> Result<()> {
    let ring = Ring::open(tenant)?;
    let (name, mut id) = (ring.name, ring.id_in_force()?);
    if ring.file.tenant(name)?.basis.is_from_keys() {
        let text = text::edit_one(&ring.file.text, name, |entry| {
            id = entry.written_id().unwrap_or(id);
            ring.sign(entry, id);
        })?;
        ring.file.replace(&text)?;
    }
    print([format!("{name:?} has the id {id}.")])
}

impl<'a> Ring<'a> {
    fn open(Named { name, file }: &'a Named) -> Result<Self> {
        let file = LockedFile::open(&file.path)?;
        file.tenant(name)?;
        let keys = file.listing.keys_of(name).collect();
        Ok(Self { file, name, keys })
    }

    fn name_of(&self, key: &KeyHash) -> Option<&str> {
        self.file.listing.key_names.get(key).map(|name| &**name)
    }

    fn names_of(&self, keys: &[KeyHash]) -> BTreeSet<Option<&str>> {
        keys.iter().map(|key| self.name_of(key)).collect()
    }

    fn called(&self, name: &str) -> Vec<KeyHash> {
        self.keys.iter().copied().filter(|key| self.name_of(key) == Some(name)).collect()
    }

    /// The text is a key or its hash, or else a key's name.
    fn chosen_by(&self, text: &str) -> Result<Vec<KeyHash>> {
        let mut meant = [file::hash(text.as_bytes())].into_iter().chain(parse_hash(text));
        let key = meant.find(|it| self.keys.contains(it));
        let chosen = key.map_or_else(|| self.called(text), |it| vec![it]);
        ensure!(!chosen.is_empty(), "that is not one of {:?}'s keys, or their names", self.name);
        Ok(chosen)
    }

    fn read<T: Default>(&self, get: impl Fn(&mut Entry) -> T) -> Result<T> {
        let mut found = T::default();
        text::edit_one(&self.file.text, self.name, |entry| found = get(entry))?;
        Ok(found)
    }

    /// The id under which the tenant goes on. An entry with no keys and no id has no cache, and its
    /// default id would be the same for everyone who ever has the name.
    fn id_in_force(&self) -> Result<TenantId> {
        let settings = self.file.tenant(self.name)?;
        if settings.basis.is_from_keys() && self.keys.is_empty() {
            new_id()
        } else {
            Ok(settings.id)
        }
    }

    /// An entry's first id must not hide from `migrate` which keys it had.
    fn sign(&self, entry: &mut Entry<'_>, id: TenantId) {
        let is_first = entry.written_id().is_none();
        entry.sign(id);
        if is_first {
            entry.set("id_from", id_source(id, &self.keys));
        }
    }

    fn ensure_open(&self) -> Result<()> {
        let (name, next) = (self.name, self.file.next_term(self.name)?);
        ensure!(
            self.file.tenant(name)?.term >= next,
            "a removal of {name:?} has begun, so no key works in its term. Finish that with \
             `quillpath tenant remove`, and add the tenant again. If this entry is the name's next \
             holder, give it `term = {next}`"
        );
        Ok(())
    }

    fn apply(self, Change { new, revoked, mut outgoing, ends_requests }: Change) -> Result<()> {
        let key_name = new.as_ref().and_then(Option::as_deref);
        check_key_name(&self.file, key_name)?;
        let key = new.as_ref().map(|_| self.ensure_open().and_then(|()| new_key())).transpose()?;
        let (id, basis) = (self.id_in_force()?, self.file.tenant(self.name)?.basis);
        let mut stale_id = None;
        let text = text::edit_one(&self.file.text, self.name, |entry| {
            stale_id = entry.written_id().filter(|&written| written != id);
            key.iter().for_each(|key| entry.push_key(key, key_name));
            entry.revoke(&revoked);
            outgoing.extend(entry.outgoing());
            entry.set_outgoing(&outgoing);
            if basis != IdBasis::Bare {
                self.sign(entry, id);
            }
            if ends_requests {
                entry.set("requests_ended", jiff::Timestamp::now().to_string());
            }
        })?;
        let account = self.account_of(&revoked);
        self.file.replace(&text)?;
        account.inspect(|account| remark!("{account}"));
        if let Some(old) = stale_id {
            remark!(
                "This entry had been edited by hand, and had left the cache of the id {old}. If it \
                 is still the same customer, put that id back and run `quillpath tenant keep`."
            );
        }
        key.map_or(Ok(()), |key| print_key(&key))
    }

    /// Where a tenant has several keys, what has become of them.
    fn account_of(&self, revoked: &[KeyHash]) -> Option<String> {
        let shown = |keys: &[KeyHash]| {
            let label = |name: Option<&str>| name.map_or("unnamed".into(), |it| format!("{it:?}"));
            match Vec::from_iter(self.names_of(keys).into_iter().map(label)).join(", ") {
                names if names.is_empty() => "none".into(),
                names => format!("{} ({names})", keys.len()),
            }
        };
        let kept = Vec::from_iter(self.keys.iter().copied().filter(|it| !revoked.contains(it)));
        (!revoked.is_empty() && self.keys.len() > 1).then(|| {
            format!(
                "Keys revoked: {}. Earlier keys that still work: {}.",
                shown(revoked),
                shown(&kept)
            )
        })
    }
}

fn check_key_name(file: &LockedFile, name: Option<&str>) -> Result<()> {
    let has_key = name.is_some_and(|name| file.listing.has_key_in(name));
    ensure!(!has_key, "--key-name holds a key, which the request log would show");
    Ok(())
}

fn print_key(key: &str) -> Result<()> {
    writeln!(stdout(), "{key}").context("the new key is in the file, but cannot be printed")
}

fn random<const BYTES: usize>() -> Result<[u8; BYTES]> {
    let mut bytes = [0; BYTES];
    aws_lc_rs::rand::fill(&mut bytes).ok().context("the system has no randomness")?;
    Ok(bytes)
}

fn new_key() -> Result<String> {
    Ok(format!("{KEY_PREFIX}{}", hex::encode(random::<KEY_BYTES>()?)))
}

fn new_id() -> Result<TenantId> {
    Ok(TenantId::new(u64::from_le_bytes(random()?)))
}
