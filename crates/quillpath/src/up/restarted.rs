//! Nodes that were started again from their `argv`. They are not `up`'s children, but end with it.
//!
//! Such a node keeps a file locked, and the lock tells `up` its pid. In case `up` is killed, the
//! node has a *watcher*, which is a process of its own because a paused node can do nothing.

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::Context;
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::process::{FlockType, Pid, Signal, fcntl_getlk, getpid, kill_process};

use super::Node;
use super::children::ask_to_drain;
use super::folder::nodes_in;
use crate::process::{LAUNCHER_VARIABLE, launcher};

const LOOK_INTERVAL: Duration = Duration::from_millis(20);

fn lock_path(node: &Node) -> PathBuf {
    node.log.with_extension("lock")
}

/// Ties this process to the `up` that runs in `dir`, if it has the very `argv` of one of its nodes.
pub fn report_back(dir: &Path) -> anyhow::Result<()> {
    if std::env::var_os(LAUNCHER_VARIABLE).is_some() {
        return Ok(());
    }
    let Ok((nodes, ups_lock)) = nodes_in(dir) else { return Ok(()) };
    let is_this =
        |node: &&Node| std::env::args_os().skip(1).eq(node.argv[1..].iter().map(|it| &**it));
    let Some(node) = nodes.iter().find(is_this) else { return Ok(()) };
    let path = lock_path(node);
    let own = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
    fcntl_lock(&own, FlockOperation::NonBlockingLockExclusive)
        .with_context(|| format!("{} is already running", node.name))?;
    let mut watcher = Command::new("/proc/self/exe");
    watcher
        .arg0("quillpath")
        .arg("watch-up")
        .env(LAUNCHER_VARIABLE, std::process::id().to_string())
        .stdin(ups_lock.try_clone()?)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        // Ctrl-Z must not pause it with the node.
        .process_group(0);
    let watcher = watcher.spawn().inspect_err(|error| {
        tracing::warn!(
            "cannot start a watcher, so a pause can make this node outlive `up`: {error}"
        );
    });
    std::thread::Builder::new().name("up".into()).spawn(move || {
        let _own = own;
        // The node stands in for a watcher that someone has killed.
        watcher.and_then(|mut watcher| watcher.wait()).ok();
        kill_after_up(&ups_lock, getpid()).ok();
    })?;
    Ok(())
}

/// All that a watcher does. It dies with its node, and its standard input is `up`'s lock.
pub fn watch() -> anyhow::Result<()> {
    let node = launcher().context("only a node starts its watcher")?;
    kill_after_up(&std::io::stdin().as_fd().try_clone_to_owned()?.into(), node)
}

fn kill_after_up(ups_lock: &File, node: Pid) -> anyhow::Result<()> {
    // It comes free only if `up` has ended without stopping the node, as when it is killed.
    ups_lock.lock_shared()?;
    ups_lock.unlock().ok();
    Ok(kill_process(node, Signal::KILL)?)
}

/// Asks those of `nodes` that were restarted to drain, and waits for them to end.
pub async fn drain(nodes: Vec<&Node>) {
    nodes.iter().filter_map(|node| pid_of(node)).for_each(ask_to_drain);
    while nodes.iter().any(|node| pid_of(node).is_some()) {
        tokio::time::sleep(LOOK_INTERVAL).await;
    }
}

fn pid_of(node: &Node) -> Option<Pid> {
    let file = File::open(lock_path(node)).ok()?;
    fcntl_getlk(file, &FlockType::WriteLock.into()).ok()??.pid
}
