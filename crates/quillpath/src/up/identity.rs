//! How an `up` comes by the id of each cluster that it starts.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::select_ok;
use quillpath_core::ledger::{Here, NO_CELL};
use quillpath_core::stamp::ClusterId;
use quillpath_core::wire::{FromRouter, ToRouter};
use quillpath_node::ledger::{found_in, has_ledger, retire_router};
use quillpath_node::link::{LinkArgs, Network};
use quillpath_node::mint::mint;
use quillpath_node::stamp;
use tokio::time::{Instant, sleep, timeout};

use super::folder::Folder;
use super::{Args, Node, Role, migration, parse_command_line};
use crate::cli::Command;

const RETRY_INTERVAL: Duration = Duration::from_millis(250);
/// Nodes that have lost their router dial it twice a second.
const LISTENING_TIME: Duration = Duration::from_secs(2);
const SECRET: &str = "cluster.secret";

/// Call it before any secret is made, so that a secret with no id beside it is an earlier cluster's.
pub fn draft(clusters: &[Args], folder: &Folder) -> Result<()> {
    if has_secret(folder) || has_an_id(folder) {
        return Ok(());
    }
    for args in clusters {
        // `--join` needs a secret to be given.
        let is_given = args.hosts.cluster_secret_file.is_some() || args.hosts.cluster_id.is_some();
        if !is_given && !migration::is_due(args, folder)? {
            let (id, draft): (ClusterId, _) = (mint(), id_file(args, folder).with_extension("new"));
            folder.write(&draft, format!("{id}\n").as_bytes())?;
        }
    }
    Ok(())
}

fn has_secret(folder: &Folder) -> bool {
    folder.path().join(SECRET).exists()
}

/// That of any cell counts, and so does a draft.
fn has_an_id(folder: &Folder) -> bool {
    let is_id = |name: &str| {
        name.starts_with("cluster.") && (name.ends_with(".id") || name.ends_with(".new"))
    };
    let mut entries = fs::read_dir(folder.path()).into_iter().flatten().flatten();
    entries.any(|it| it.file_name().to_str().is_some_and(is_id))
}

fn id_file(args: &Args, folder: &Folder) -> PathBuf {
    folder.id_file(Some(&*args.prefix()).filter(|_| !args.cells.is_empty()))
}

/// Gives `--cluster-id` to the `nodes` of one cluster, and begins that cluster if it is new.
pub async fn settle(args: &Args, folder: &Folder, nodes: &mut [Node]) -> Result<()> {
    let Some(cluster) = id_of(args, folder, nodes).await? else { return Ok(()) };
    migration::before_start(args, folder, cluster)?;
    for node in &mut *nodes {
        node.argv.extend(["--cluster-id".into(), cluster.to_string()]);
        node.cluster = Some(cluster);
    }
    // They do not run, so nobody need wait for them once a router that does has their ledgers.
    let running = Vec::from_iter(nodes.iter().filter(|it| it.role == Role::Router));
    if let Some(heir) = running.first().map(|it| data_of(it)).transpose()?.flatten() {
        for path in folder.of_nodes(Role::Router, &args.prefix()) {
            if running.iter().all(|it| folder.router(&it.name) != path) {
                let cell = args.place.cell.as_deref().unwrap_or(NO_CELL).into();
                retire_router(&path, &heir, &Here { cluster, cell })?;
                quillpath_api::hand_over_lines(&path, &heir)
                    .with_context(|| format!("cannot move the log lines of {}", path.display()))?;
            }
        }
    }
    Ok(())
}

/// `None` if there are only workers, which take the id of the routers that they join.
async fn id_of(args: &Args, folder: &Folder, nodes: &[Node]) -> Result<Option<ClusterId>> {
    let given = args.hosts.cluster_id;
    let Some(first) = nodes.first().map(data_of).transpose()?.flatten() else { return Ok(given) };
    let path = id_file(args, folder);
    if let Some(saved) = read(&path)? {
        let wanted = match given {
            None if !args.hosts.join.is_empty() => ask(args, &nodes[0]).await.ok(),
            given => given,
        };
        if let Some(wanted) = wanted.filter(|it| *it != saved) {
            bail!(
                "{} belongs to the cluster {saved}, and not to {wanted}. Use another --dir",
                folder.path().display()
            );
        }
        return Ok(Some(saved));
    }
    let cluster = match given {
        Some(given) => given,
        // The cluster has begun already, under a release without ids.
        None if args.hosts.join.is_empty() && migration::is_due(args, folder)? => mint(),
        None if args.hosts.join.is_empty() => {
            ensure_all_are_of(read(&path.with_extension("new"))?, args, folder, &path)?;
            ensure_no_forerunner(args, folder, &nodes[0]).await?;
            return begin(folder, &first, &path).map(Some);
        }
        None => keep_asking(args, &nodes[0]).await?,
    };
    ensure_all_are_of(Some(cluster), args, folder, &path)?;
    folder.write(&path, format!("{cluster}\n").as_bytes())?;
    Ok(Some(cluster))
}

/// A second id would leave the first cluster's other hosts, and their blocks, out of every command.
async fn ensure_no_forerunner(args: &Args, folder: &Folder, router: &Node) -> Result<()> {
    const ADVICE: &str = "To go on with that cluster, give --cluster-id, which is in the cluster.id \
        of its other hosts";
    if args.hosts.cluster_secret_file.is_none() {
        if has_an_id(folder) {
            return Ok(());
        }
        // A cell that is added needs the others' secret, and they tell it if its name is taken.
        ensure!(
            !args.place.cell_peers.is_empty(),
            "{} has a {SECRET} but no cluster.id, so a cluster has been here. {ADVICE}. To begin a \
             new one, delete that secret, or name it as --cluster-secret-file",
            folder.path().display()
        );
    }
    // Nobody can know a port that has just been drawn.
    let (Command::Router(router), 1..) = (parse_command_line(router)?, args.port) else {
        return Ok(());
    };
    let network = Network::new(&LinkArgs { cluster_id: None, ..router.node.link })?;
    let mut listener = network.listen::<FromRouter, ToRouter>().await?;
    let listening = async {
        while network.rivals().all().is_empty() {
            listener.accept().await;
        }
    };
    _ = timeout(LISTENING_TIME, listening).await;
    match network.rivals().all().first() {
        Some(rivals) => bail!(
            "{rivals} dial this host, so a cluster has been here. {ADVICE}. To begin a new one, stop \
             those nodes"
        ),
        None => Ok(()),
    }
}

/// The id is a draft until the first ledger is saved, so this is safe to kill and repeat.
fn begin(folder: &Folder, router: &Path, path: &Path) -> Result<ClusterId> {
    let draft = path.with_extension("new");
    let drafted = read(&draft)?;
    let cluster = drafted.unwrap_or_else(mint);
    folder.write(&draft, format!("{cluster}\n").as_bytes())?;
    if drafted.is_none() || !has_ledger(router)? {
        found_in(router, cluster)?;
    }
    folder.write(path, format!("{cluster}\n").as_bytes())?;
    fs::remove_file(&draft).with_context(|| format!("cannot remove {}", draft.display()))?;
    Ok(cluster)
}

fn ensure_all_are_of(
    cluster: Option<ClusterId>,
    args: &Args,
    folder: &Folder,
    missing: &Path,
) -> Result<()> {
    let folders = [Role::Router, Role::Store].map(|role| folder.of_nodes(role, &args.prefix()));
    for path in folders.concat() {
        let Some(found) = stamp::read(&path)?.map(|it| it.cluster) else { continue };
        ensure!(
            Some(found) == cluster,
            "{} is missing, and {} belongs to the cluster {found}{}. To go on with that cluster, \
             give --cluster-id {found}. Otherwise use another --dir",
            missing.display(),
            path.display(),
            cluster.map(|it| format!(", not to {it}")).unwrap_or_default(),
        );
    }
    Ok(())
}

pub fn read(path: &Path) -> Result<Option<ClusterId>> {
    let shown = path.display();
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => {
            Ok(Some(text.with_context(|| format!("cannot read {shown}"))?.parse().with_context(
                || format!("{shown} is damaged. Move it away, and run this again for the id"),
            )?))
        }
    }
}

/// Flags such as `--router-arg` may have changed it.
fn data_of(node: &Node) -> Result<Option<PathBuf>> {
    Ok(match parse_command_line(node)? {
        Command::Router(router) => router.data,
        _ => node.data.clone(),
    })
}

async fn keep_asking(args: &Args, node: &Node) -> Result<ClusterId> {
    let until = Instant::now() + Duration::from_secs(args.ready_timeout.into());
    let mut told = String::new();
    loop {
        match ask(args, node).await {
            Err(error) if Instant::now() < until => {
                if std::mem::replace(&mut told, format!("{error:#}")) != told {
                    tracing::warn!(
                        "waiting for a router of --join to say its cluster's id: {told}"
                    );
                }
                sleep(RETRY_INTERVAL).await;
            }
            outcome => {
                return outcome.context(
                    "no router of --join has said its cluster's id. Start the first host without \
                     --join",
                );
            }
        }
    }
}

/// Dials the routers of `--join` as `node` will.
async fn ask(args: &Args, node: &Node) -> Result<ClusterId> {
    let link = match parse_command_line(node)? {
        Command::Router(router) => router.node.link,
        Command::Store(crate::cli::Store::Run(store)) => store.holder.node.link,
        _ => bail!("{} keeps no folder", node.name),
    };
    let LinkArgs { listen, advertise, .. } = LinkArgs::default();
    let network = &Network::new(&LinkArgs { listen, advertise, ..link })?.for_routers();
    let dial = |router| Box::pin(network.dial::<ToRouter, FromRouter>(router));
    _ = select_ok(args.hosts.join.iter().map(String::as_str).map(dial)).await?;
    network.cluster().context("that router has no --cluster-id")
}
