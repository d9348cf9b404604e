//! The nodes' processes.

use std::fs::File;
use std::io::{Read, Seek, SeekFrom};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::Context;
use rustix::process::{Pid, Signal, kill_process};
use tokio::signal::unix::{self, SignalKind};

use super::{Node, Role};
use crate::process::LAUNCHER_VARIABLE;

const THREADS_VARIABLE: &str = "TOKIO_WORKER_THREADS";
const FEWEST_THREADS: usize = 4;

/// Processes that are killed when this is dropped.
pub struct Children {
    /// Not yet waited for, so their pids cannot have been given to another process.
    running: Vec<(Node, Child)>,
    exits: unix::Signal,
}

impl Children {
    pub fn new() -> anyhow::Result<Self> {
        Ok(Self { running: Vec::new(), exits: unix::signal(SignalKind::child())? })
    }

    /// Starts `node` and fills in its pid. The node dies with the calling thread.
    ///
    /// The `alike` nodes of its role share the cores, since spare threads only add wake-ups.
    pub fn spawn(&mut self, node: &mut Node, alike: usize) -> anyhow::Result<()> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let share = cores.div_ceil(alike).max(cores.min(FEWEST_THREADS));
        let threads = std::env::var(THREADS_VARIABLE).unwrap_or(share.to_string());
        let log = File::options().create(true).append(true).open(&node.log);
        let log = log.with_context(|| format!("cannot write {}", node.log.display()))?;
        let child = Command::new(&node.argv[0])
            .args(&node.argv[1..])
            .env(LAUNCHER_VARIABLE, std::process::id().to_string())
            .env(THREADS_VARIABLE, threads)
            // These give the size of all stores together. Each has its own in its command line.
            .env_remove("QUILLPATH_STORE_BLOCKS")
            .env_remove("QUILLPATH_STORE_BYTES")
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            // Ctrl-C then reaches only the launcher, which stops the roles in order.
            .process_group(0)
            .spawn()
            .with_context(|| format!("cannot start {} (is `ulimit -u` too low?)", node.name))?;
        node.pid = child.id();
        self.running.push((node.clone(), child));
        Ok(())
    }

    /// Waits for a node to end. Cancelling this loses nothing.
    pub async fn next_exit(&mut self) -> (Node, ExitStatus) {
        loop {
            let mut children = self.running.iter_mut().map(|(_, child)| child).enumerate();
            let ended = children.find_map(|(at, child)| Some((at, child.try_wait().ok()??)));
            if let Some((at, status)) = ended {
                return (self.running.remove(at).0, status);
            }
            self.exits.recv().await;
        }
    }

    /// Asks the nodes of `role` to drain, and waits for them to end. Any node that ends meanwhile
    /// is added to `exits`.
    pub async fn drain(&mut self, role: Role, exits: &mut Vec<(Node, ExitStatus)>) {
        for (_, child) in self.running.iter().filter(|(node, _)| node.role == role) {
            ask_to_drain(Pid::from_child(child));
        }
        while self.running.iter().any(|(node, _)| node.role == role) {
            exits.push(self.next_exit().await);
        }
    }
}

pub fn ask_to_drain(node: Pid) {
    // A paused node must wake to see the request. One that has just ended needs none.
    for signal in [Signal::TERM, Signal::CONT] {
        kill_process(node, signal).ok();
    }
}

impl Drop for Children {
    fn drop(&mut self) {
        for (_, child) in &mut self.running {
            child.kill().ok();
        }
        for (_, child) in &mut self.running {
            child.wait().ok();
        }
    }
}

/// The last few lines of a node's log, for a message about that node.
pub fn log_excerpt(path: &Path) -> String {
    let mut end = Vec::new();
    if let Ok(mut file) = File::open(path) {
        // A shorter log refuses the seek, and is read from its start.
        file.seek(SeekFrom::End(-4096)).ok();
        file.read_to_end(&mut end).ok();
    }
    let end = String::from_utf8_lossy(&end);
    let lines: Vec<&str> = end.lines().collect();
    format!("{} ends:\n  {}", path.display(), lines[lines.len().saturating_sub(5)..].join("\n  "))
}
