//! `up --cells`: several cells in one folder, with one set of secrets.

use std::str::FromStr;

use anyhow::ensure;
use quillpath_node::args::node_name;

use super::Args;

#[derive(Clone, Debug)]
pub struct CellName {
    region: Option<String>,
    cell: String,
}

impl FromStr for CellName {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.parse::<u32>().is_ok() {
            return Err("expected the cells' names, such as a,b,c, and not their number");
        }
        let (region, cell) = text.split_once('/').map_or((None, text), |it| (Some(it.0), it.1));
        Ok(Self { region: region.map(node_name).transpose()?, cell: node_name(cell)? })
    }
}

/// The flags of each cluster to start, as if it had an `up` of its own.
pub fn split(args: &Args) -> anyhow::Result<Vec<Args>> {
    let mut parts: Vec<Args> = Vec::new();
    for CellName { region, cell } in args.cells.iter().cloned() {
        let is_new = parts.iter().all(|it| it.place.cell.as_ref() != Some(&cell));
        ensure!(is_new, "--cells names {cell} twice");
        let mut part = args.clone();
        part.hosts.name_prefix = Some(args.prefix() + &cell);
        (part.place.cell, part.place.region) = (Some(cell), region);
        parts.push(part);
    }
    Ok(if parts.is_empty() { vec![args.clone()] } else { parts })
}
