//! `quillpath tenant`: the commands that read and edit a tenants file.

mod entry;
mod keys;
mod locked;
mod removal;
mod text;

use std::collections::{BTreeMap, HashSet};
use std::fmt::Display;
use std::io::{BufWriter, ErrorKind, Write, stdout};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use quillpath_core::{IdBasis, TenantTag};
use quillpath_migrate::caches::{OldCaches, Plan};
use quillpath_tenants::ensure_one_name;
use quillpath_tenants::file::{self, Listing, some_of};
use quillpath_tenants::id_from::migrated_source;

use self::keys::{Revocation, Rotation};
use self::locked::LockedFile;
use crate::client::RouterArgs;
use crate::names;
use crate::output::remark;

pub const EXAMPLES: &str = "\
Examples:
  quillpath tenant add acme --tenants tenants.toml
  quillpath tenant add-key acme --key-name ci --tenants tenants.toml
  quillpath tenant rotate acme --only ci --keep-old --tenants tenants.toml
  quillpath tenant revoke acme ci --tenants tenants.toml --end-requests
  quillpath tenant remove acme --tenants tenants.toml --dir cluster";

#[derive(Subcommand)]
pub enum Command {
    /// Add a tenant, making the file if need be, and print its key
    Add {
        #[command(flatten)]
        tenant: Named,
        /// What the request log calls the key
        #[arg(long, value_name = "NAME")]
        key_name: Option<String>,
    },
    /// Give a tenant one more key, and print it
    AddKey {
        #[command(flatten)]
        tenant: Named,
        /// What the request log and these commands call the key
        #[arg(long, value_name = "NAME")]
        key_name: Option<String>,
    },
    /// Replace a tenant's keys, or one of them, with a new one, and print it. The cache stays
    Rotate(Rotation),
    /// Revoke one of a tenant's keys. The others and the cache stay
    Revoke(Revocation),
    /// Tie a tenant's id to the keys that you have given it by hand, so that they reach its cache
    Keep(Named),
    /// End a tenant's requests, erase its cache, close its term for good, and then delete its entry
    Remove {
        #[command(flatten)]
        tenant: Named,
        #[command(flatten)]
        routers: RouterArgs,
        /// Leave the file as it is, if another program writes it
        #[arg(long)]
        keep_entry: bool,
        /// Remove it even if the cluster knows of no such tenant
        #[arg(long)]
        unlisted: bool,
    },
    /// List the names that may have a cache, and that neither this file nor the router's has
    Prune {
        #[command(flatten)]
        file: File,
        #[command(flatten)]
        routers: RouterArgs,
        /// Erase it
        #[arg(long)]
        yes: bool,
    },
    /// Replace each plain key in the file with its hash. The keys and the caches stay
    Hash(File),
    /// Print each tenant's name, id, number of keys and term
    List(File),
    /// Check the file as `up` would
    Check(File),
    /// Give each tenant the id of the cache that it had in an earlier release
    Migrate {
        #[command(flatten)]
        file: File,
        /// The --dir of that release's `up`, or the --data of a router or store. May be repeated
        #[arg(long, value_name = "DIR", required = true)]
        from: Vec<PathBuf>,
    },
}

#[derive(clap::Args)]
pub struct File {
    /// The tenants file
    #[arg(long = "tenants", value_name = "FILE")]
    path: PathBuf,
}

#[derive(clap::Args)]
pub struct Named {
    /// The tenant's name
    name: String,
    #[command(flatten)]
    file: File,
}

pub async fn run(command: Command) -> Result<()> {
    match command {
        Command::Add { tenant, key_name } => keys::add_tenant(&tenant, key_name.as_deref()),
        Command::AddKey { tenant, key_name } => keys::add(&tenant, key_name.as_deref()),
        Command::Rotate(rotation) => keys::rotate(&rotation),
        Command::Revoke(revocation) => keys::revoke(&revocation),
        Command::Keep(tenant) => keys::keep(&tenant),
        Command::Remove { tenant, routers, keep_entry, unlisted } => {
            removal::remove(&tenant, &routers, keep_entry, !unlisted).await
        }
        Command::Prune { file, routers, yes } => prune(&file.path, &routers, yes).await,
        Command::Hash(file) => hash(&file.path),
        Command::List(file) => list(&read(&file.path)?),
        Command::Check(file) => check(&file.path),
        Command::Migrate { file, from } => migrate(&file.path, &from),
    }
}

fn read(path: &Path) -> Result<Listing> {
    file::parse(path, file::read(path))
}

/// A reader that has had enough, such as `head`, is no error.
fn print(lines: impl IntoIterator<Item = impl Display>) -> Result<()> {
    let mut out = BufWriter::new(stdout().lock());
    let written = lines.into_iter().try_for_each(|line| writeln!(out, "{line}"));
    match written.and_then(|()| out.flush()) {
        Err(error) if error.kind() == ErrorKind::BrokenPipe => Ok(()),
        outcome => outcome.context("cannot write to standard output"),
    }
}

async fn prune(path: &Path, routers: &RouterArgs, is_sure: bool) -> Result<()> {
    let mut leftovers = names::stored(routers).await?;
    // Afterwards, so that it has any tenant that was added meanwhile.
    let listing = read(path)?;
    let shown = path.display();
    ensure!(!listing.tenants.is_empty(), "{shown} has no tenants, and may be half written");
    let listed = HashSet::<_>::from_iter(listing.tenants.keys().map(|name| TenantTag::of(name)));
    leftovers.retain(|it| !listed.contains(&it.tag));
    if leftovers.is_empty() {
        if is_sure {
            names::confirm_earlier_purges(routers).await?;
        }
        return print(["There is nothing to prune."]);
    }
    let rows = leftovers.iter().map(|it| format!("{:016x}\t{}\t{}", it.tag.0, it.blocks, it.bytes));
    print(["NAME'S HASH\tBLOCKS\tBYTES".to_owned()].into_iter().chain(rows))?;
    match is_sure {
        true => names::prune(routers, leftovers.iter().map(|it| it.tag).collect()).await,
        false => print(["Add --yes to erase these."]),
    }
}

fn hash(path: &Path) -> Result<()> {
    let file = LockedFile::open(path)?;
    ensure!(
        file.listing.telling.is_empty(),
        "these tenants have a key whose name holds another key, so change that name first: {}",
        some_of(&file.listing.telling)
    );
    let text = text::edit_all(&file.text, |entry| entry.hash_keys())?;
    file.replace(&text)
}

fn list(listing: &Listing) -> Result<()> {
    let mut keys = BTreeMap::from_iter(listing.tenants.keys().map(|name| (name, 0)));
    listing.keys.values().for_each(|name| *keys.entry(name).or_default() += 1);
    let rows = keys.into_iter().map(|(name, keys)| {
        let settings = &listing.tenants[name];
        let basis = match settings.basis {
            IdBasis::Default => "default",
            IdBasis::Checked => "checked",
            IdBasis::Stale => "stale",
            IdBasis::Bare => "bare",
        };
        let term = match listing.next_term(name) {
            next if settings.term < next => format!("{} (closed; next {next})", settings.term),
            _ => settings.term.to_string(),
        };
        let name = name.replace(char::is_control, "\u{fffd}");
        format!("{name}\t{}\t{basis}\t{keys}\t{term}", settings.id)
    });
    print(["NAME\tID\tBASIS\tKEYS\tTERM".to_owned()].into_iter().chain(rows))
}

fn check(path: &Path) -> Result<()> {
    ensure_one_name(path)?;
    let listing = read(path)?;
    listing.ensure_usable(path)?;
    let (shown, tenants, keys) = (path.display(), listing.tenants.len(), listing.keys.len());
    listing.notice().inspect(|notice| remark!("{notice}"));
    print([format!("{shown} is valid. Tenants: {tenants}. Keys: {keys}.")])
}

fn migrate(path: &Path, from: &[PathBuf]) -> Result<()> {
    let old = OldCaches::read(from)?;
    let file = LockedFile::open(path)?;
    let Plan { ids, cold, removed, is_done } = old.plan(&file.listing);
    ensure!(
        !is_done,
        "{} already has the ids of earlier caches. It is migrated only once, since a name may have \
         changed hands",
        path.display()
    );
    if !ids.is_empty() {
        let text = text::edit_all(&file.text, |entry| {
            if let Some(&id) = ids.get(entry.name) {
                entry.sign(id);
                entry.set("id_from", migrated_source(id));
            }
        })?;
        file.replace(&text)?;
    }
    let done = format!("Tenants that keep their caches: {}.", ids.len());
    let rest = [
        ("These have no earlier cache under their keys, or have an `id` of their own", cold),
        ("These have been removed since, so delete their entries", removed),
    ];
    let rest = rest.iter().filter(|(_, names)| !names.is_empty());
    print(
        [done].into_iter().chain(rest.map(|(what, names)| format!("{what}: {}.", some_of(names)))),
    )
}
