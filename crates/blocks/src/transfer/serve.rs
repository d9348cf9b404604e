//! Serving an engine's blocks to its peers.

use std::io;
use std::sync::Arc;

use quillpath_core::chain::Layout;
use quillpath_core::wire::ToBulk;
use quillpath_core::{BlockKey, Owner};

use super::{Direction, Transfer};
use quillpath_node::link::Bulk;

/// What a peer wants. The keys are in a prompt's order, but need not be consecutive.
pub struct Ask<'a> {
    /// The name of the worker that is asked.
    pub node: &'a str,
    pub layout: Layout,
    pub owner: Option<Owner>,
    pub keys: &'a [BlockKey],
}

/// An engine's memory. What it lends is sealed as the block that was asked for, so it must lend
/// nothing for another layout or owner than its blocks have.
pub trait Source: Send + Sync {
    /// It is called on several threads at once, and may block briefly.
    fn lend(&self, ask: &Ask) -> Option<Box<dyn Loan + '_>>;
}

/// The blocks of an [`Ask`], by their places among its keys.
pub trait Loan {
    fn block(&self, index: usize) -> Option<&[u8]>;

    /// Whether the block has stayed as it was since it was lent. It is asked after the bytes have
    /// been read, and a block that may have changed gets no digest.
    fn is_intact(&self, index: usize) -> bool;
}

impl Transfer {
    /// Listens at the node's address, and serves peers until it is dropped.
    pub async fn serve(self: &Arc<Self>, source: Arc<dyn Source>) -> anyhow::Result<()> {
        let (mut listener, this) = (self.network.listen::<(), ()>().await?, self.clone());
        listener.serve_bulk_links_with(Arc::new(move |link, it| this.answer(&*source, link, it)));
        loop {
            listener.accept().await;
        }
    }

    fn answer(&self, source: &dyn Source, link: &mut Bulk, request: ToBulk) -> io::Result<()> {
        let ToBulk::Copy { node, blocks } = request else {
            return Err(io::ErrorKind::Unsupported.into());
        };
        let (layout, owner, keys) = (blocks.layout, blocks.label.owner, &blocks.keys);
        let Some(loan) = source.lend(&Ask { node: &node, layout, owner, keys }) else {
            return link.send_bytes(&[0]);
        };
        for (index, &key) in keys.iter().enumerate() {
            link.extend_deadline();
            let Some(block) = loan.block(index).filter(|it| it.len() == layout.block_bytes())
            else {
                return link.send_bytes(&[0]);
            };
            self.pacer.pay(link, Direction::ToPeer, layout.block_tokens())?;
            link.send_bytes(&[1])?;
            self.sealer.send(link, (&blocks, key), block, || loan.is_intact(index))?;
        }
        Ok(())
    }
}
