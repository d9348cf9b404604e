//! Loading and saving blocks, where vLLM calls its KV connector.
//!
//! What moves is the stand-in model's own blocks, so a wrong byte gives a wrong answer. The
//! stand-in's paces stand for the whole move, and copies within the machine take no time.

mod bridge;
mod nixl;
mod store;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use quillpath_blocks::transfer::Transfer;
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Member;
use quillpath_node::link::{LinkArgs, Network};

use super::pool::Pool;
use super::scheduler::Request;

/// The tokens that move as one, as in LMCache. Such a *page* is several of the pool's blocks.
pub const PAGE_TOKENS: usize = 256;
pub const PAGE_BLOCKS: usize = PAGE_TOKENS / BLOCK_TOKENS;

#[derive(clap::Args)]
#[group(id = "connector")]
pub struct Args {
    /// Move blocks as Quillpath's plug-in does, through the bridge with this --engine-socket
    #[arg(long, value_name = "PATH", conflicts_with = "stores")]
    bridge_socket: Option<PathBuf>,

    /// Read and write blocks at the Quillpath stores with these --listen addresses, with no bridge
    #[arg(long, value_delimiter = ',')]
    stores: Vec<String>,

    /// Take the blocks of a request that has a ticket in the time of a copy, and not of computing
    #[arg(long, conflicts_with_all = ["stores", "bridge_socket"])]
    pub nixl: bool,

    #[command(flatten)]
    link: LinkArgs,
}

/// Positions are in pages.
pub trait Connector: Send {
    /// Whether the request waits for pages, so that those behind it pass.
    fn is_loading(&mut self, request: &Request) -> bool;

    /// Returns whether the request must wait for the pages that follow the `held` ones.
    fn ask(&mut self, request: &Request, held: usize) -> bool;

    /// The request has its memory. Returns the bytes of the pages that follow the `held` ones.
    fn begin(&mut self, request: &Request, held: usize) -> Vec<u8>;

    /// The request's whole prompt is in the pool.
    fn save(&mut self, request: &Request, pool: &Pool);

    fn close(&mut self, request: &Request);

    /// Comes once for each step. Returns whether an idle engine should take another soon.
    fn step(&mut self, pool: &Pool) -> bool;
}

/// A connector, and its transfers if it makes them itself.
type Opened = (Option<Box<dyn Connector>>, Option<Arc<Transfer>>);

impl Args {
    pub fn open(&self, model: &ModelSpec, blocks: usize) -> anyhow::Result<Opened> {
        let page_bytes = model.block_bytes as usize * PAGE_BLOCKS;
        if let Some(path) = &self.bridge_socket {
            let bridge = bridge::Bridge::new(path.clone(), page_bytes, blocks / PAGE_BLOCKS);
            return Ok((Some(Box::new(bridge.context("cannot make shared memory")?)), None));
        }
        if self.nixl {
            return Ok((Some(Box::new(nixl::Nixl::new(model.clone()))), None));
        }
        if self.stores.is_empty() {
            return Ok((None, None));
        }
        let member = |at: &String| Member { name: at.as_str().into(), address: at.as_str().into() };
        let stores = tokio::sync::watch::channel(self.stores.iter().map(member).collect()).1;
        let transfer = Transfer::new(&Network::new(&self.link)?, stores, b"batching");
        transfer.set_speed(1.0);
        let store = store::Store::new(transfer.clone(), model.clone(), page_bytes)?;
        Ok((Some(Box::new(store)), Some(transfer)))
    }
}
