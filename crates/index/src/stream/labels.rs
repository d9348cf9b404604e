//! Finds the partition of each of a node's events.

use quillpath_core::wire::{Event, ExtentId};
use quillpath_core::wire::{Partition, Partitions};

pub struct Labelled {
    pub event: Event,
    /// With none, it concerns every router. A store's chunks have none.
    partition: Option<Partition>,
}

impl Labelled {
    pub fn concerns(&self, partitions: Partitions) -> bool {
        self.partition.is_none_or(|partition| partitions.contains(partition))
    }
}

/// The partition of each extent, which is that of its prompt's first block.
#[derive(Default)]
pub struct Labels(Vec<Option<Partition>>);

impl Labels {
    /// Give it all of the node's events, in order.
    pub fn label(&mut self, events: Vec<Event>) -> Vec<Labelled> {
        events.into_iter().map(|event| Labelled { partition: self.note(&event), event }).collect()
    }

    fn note(&mut self, event: &Event) -> Option<Partition> {
        match event {
            Event::Stored { extent, parent, short_hashes, .. } => {
                let partition = match parent {
                    Some(parent) => self.of(*parent),
                    None => short_hashes.first().copied().map(Partition::of),
                };
                let at = extent.0 as usize;
                self.0.resize(self.0.len().max(at + 1), None);
                self.0[at] = partition;
                partition
            }
            Event::Evicted { extent, .. } => self.of(*extent),
            Event::ChunksStored(_)
            | Event::ChunksEvicted(_)
            | Event::NamesStored(_)
            | Event::NamesEvicted(_)
            | Event::Cleared => None,
        }
    }

    fn of(&self, extent: ExtentId) -> Option<Partition> {
        *self.0.get(extent.0 as usize)?
    }
}
