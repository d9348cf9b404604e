//! What a store may tell another that it has, when that one will count on it.

use std::sync::Arc;

use quillpath_catalog::{Extract, RunId};
use quillpath_core::wire::ChunkOffer;
use tokio::task::spawn_blocking;

use super::reader::Piece;
use super::shard::Shard;

impl Shard {
    /// Reads what is held of these chunks and gives up what is damaged, so that the store which
    /// offers them sends its own. Of an engine's block, only the file's size can be checked here.
    pub(super) async fn drop_damaged(self: &Arc<Self>, chunks: &[ChunkOffer]) {
        let pieces = |chunk: &ChunkOffer| {
            let state = self.state.lock();
            let on_disk = state.catalog.locate(&chunk.name).into_iter();
            let on_disk = on_disk.filter(|it| it.place.is_some());
            Vec::from_iter(on_disk.map(|it| Piece::new(&state, it)))
        };
        let (mut pieces, this) = (Vec::from_iter(chunks.iter().flat_map(pieces)), self.clone());
        if pieces.is_empty() {
            return;
        }
        pieces.sort_unstable_by_key(|it| it.extract.run);
        pieces.dedup_by_key(|it| it.extract.run);
        let check = move || {
            pieces.iter().for_each(Piece::prefetch);
            for piece in pieces {
                match piece.extract.file {
                    Some(_) => _ = this.open_file(&piece.extract),
                    None => _ = this.read_or_lose(&piece),
                }
            }
        };
        _ = spawn_blocking(check).await;
    }

    /// Counts the leading blocks of each chunk that can be read and lie in runs below `synced`.
    /// `for_good`, they are the store's own from then on.
    pub(super) fn confirm(&self, chunks: &[ChunkOffer], for_good: bool, synced: RunId) -> Vec<u8> {
        self.update(|state| {
            let mut counts = state.catalog.confirm(chunks, for_good);
            let is_safe =
                |it: &Extract| it.run.id < synced && !state.unreadable.contains_key(&it.run);
            for (count, chunk) in counts.iter_mut().zip(chunks) {
                let safe = state.catalog.locate(&chunk.name).into_iter().take_while(is_safe);
                *count = (*count).min(safe.map(|it| it.blocks.len() as u8).sum());
            }
            counts
        })
    }
}
