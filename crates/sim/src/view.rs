//! What routers know from the streams.

use std::sync::Arc;

use quillpath_core::index::Index;
use quillpath_core::stream::{Intake, Leases};

/// An index with its leases. Routers that hear the same reports at the same moments would build
/// the same one, so a large simulation lets them share it.
pub struct View {
    pub index: Arc<Index>,
    pub leases: Arc<Leases>,
    pub intake: Intake,
}

impl View {
    pub fn new() -> Self {
        let (index, leases) = (Arc::new(Index::new(usize::MAX)), Arc::<Leases>::default());
        Self { intake: Intake::new(index.clone(), leases.clone()), index, leases }
    }
}
