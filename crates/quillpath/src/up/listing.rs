//! Passes the engines of `up --config` on to its bridge, in a file that only sound edits reach.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tempfile::NamedTempFile;
use toml_edit::{Array, DocumentMut, value};

use super::folder::Folder;
use super::{Args, Cluster, checked_bridge, engines, rehearse};
use crate::cli::Command;
use crate::cli::edits::{LIVE, Origin};

pub fn file(folder: &Folder) -> PathBuf {
    folder.path().join("engines.toml")
}

/// Gives those of `--bridge-arg` that it leaves for the command line.
pub fn write(args: &Args, file: &Path) -> Result<Vec<String>> {
    let (mut document, mut others) = (DocumentMut::new(), Vec::new());
    document["engines"] = value(Array::from_iter(args.engines.iter().map(ToString::to_string)));
    for flag in &args.bridge_arg {
        match flag.strip_prefix("--").and_then(|it| it.split_once('=')) {
            Some((key, text)) if LIVE[1..].contains(&key) => document[key] = value(text),
            _ => others.push(flag.clone()),
        }
    }
    let mut new = NamedTempFile::new_in(file.parent().context("it is in no folder")?)?;
    write!(new, "# `quillpath up` writes this, from the file of its --config.\n{document}")?;
    new.persist(file).with_context(|| format!("cannot write {}", file.display()))?;
    Ok(others)
}

pub fn follow(origin: Origin, args: &Args, cluster: &Cluster) -> Result<()> {
    let (file, port) = (file(&cluster.folder), (args.port, args.routers));
    let mut running = checked_bridge(&cluster.nodes)?;
    origin.follow(move |command| {
        let Command::Up(mut edited) = command else { unreachable!("it is one command line") };
        // The bridge keeps the owner that it began with, whose key may have been rotated since.
        edited.engine_owner = None;
        ensure!(
            running.is_some() != edited.engines.is_empty(),
            "to go from some engines to none, or from none to some, needs a restart"
        );
        if let Some((running, bridge)) = running.as_mut().zip(rehearse(&edited)?) {
            (edited.port, edited.routers) = port;
            engines::check_ports(&edited)?;
            let next = running.with_engines_of(bridge)?;
            write(&edited, &file)?;
            *running = next;
        }
        Ok(())
    });
    Ok(())
}
