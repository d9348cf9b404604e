//! Which workers hold a run, and how much of it.

use foldhash::fast::FixedState;
use hashbrown::HashMap;
use smallvec::SmallVec;

use super::memory::heap_bytes;

/// A [`Slot`](super::Slot) that is known to be in range.
pub(super) type WorkerId = u16;

/// Up to this many holders, a scan of four cache lines is quicker than a table.
const CROWD: usize = 64;

/// A worker and how many blocks it holds from the run's start, packed to sort longest first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Holding(u32);

impl Holding {
    fn new(worker: WorkerId, blocks: usize) -> Self {
        Self(u32::from(!(blocks as u16)) << 16 | u32::from(worker))
    }

    fn worker(self) -> WorkerId {
        self.0 as u16
    }

    fn blocks(self) -> usize {
        usize::from(!(self.0 >> 16) as u16)
    }
}

#[derive(Clone, Default)]
pub(super) struct Holders {
    longest_first: SmallVec<[Holding; 4]>,
    /// The same holdings by worker, kept only for a crowd.
    by_worker: Option<Box<HashMap<WorkerId, u16, FixedState>>>,
}

impl Holders {
    pub fn bytes(&self) -> usize {
        let table = self
            .by_worker
            .as_deref()
            .map_or(0, |table| size_of_val(table) + table.allocation_size());
        heap_bytes(&self.longest_first) + table
    }

    /// Whether a copy needs no allocation.
    pub fn is_few(&self) -> bool {
        !self.longest_first.spilled() && self.by_worker.is_none()
    }

    /// The one worker that holds more than `blocks`, if there is just one.
    pub fn alone_beyond(&self, blocks: usize) -> Option<WorkerId> {
        let mut beyond = self.longest_first.iter().take_while(|held| held.blocks() > blocks);
        beyond.next().filter(|_| beyond.next().is_none()).map(|held| held.worker())
    }

    pub fn longest(&self) -> usize {
        self.longest_first.first().map_or(0, |holding| holding.blocks())
    }

    pub fn blocks_of(&self, worker: WorkerId) -> usize {
        match &self.by_worker {
            Some(table) => table.get(&worker).map_or(0, |&blocks| blocks.into()),
            None => self
                .longest_first
                .iter()
                .find(|held| held.worker() == worker)
                .map_or(0, |held| held.blocks()),
        }
    }

    /// Changes a holding of `old` blocks, which must be right, to another size. Zero means none.
    pub fn change(&mut self, worker: WorkerId, old: usize, new: usize) {
        let list = &mut self.longest_first;
        let holding = Holding::new(worker, new);
        let [from, to] = [Holding::new(worker, old), holding]
            .map(|key| list.partition_point(|&other| other < key));
        if old == 0 {
            list.insert(to, holding);
        } else if new == 0 {
            list.remove(from);
            if list.len() * 4 < list.capacity() {
                list.shrink_to_fit();
                self.by_worker = None;
            }
        } else if to <= from {
            list.copy_within(to..from, to + 1);
            list[to] = holding;
        } else {
            list.copy_within(from + 1..to, from);
            list[to - 1] = holding;
        }
        match &mut self.by_worker {
            Some(table) if new == 0 => drop(table.remove(&worker)),
            Some(table) => drop(table.insert(worker, new as u16)),
            None if list.len() > CROWD => {
                let table = list
                    .iter()
                    .map(|holding| (holding.worker(), holding.blocks() as u16))
                    .collect();
                self.by_worker = Some(Box::new(table));
            }
            None => {}
        }
    }

    /// Offers holders to `take`, longest first, until it returns false. Holdings count as at most
    /// `cap` blocks, and `spin` says where to begin among equals.
    pub fn offer(&self, cap: usize, spin: u64, mut take: impl FnMut(WorkerId, usize) -> bool) {
        let mut rest = &self.longest_first[..];
        while let Some(first) = rest.first() {
            let blocks = first.blocks().min(cap);
            let equals;
            (equals, rest) =
                rest.split_at(rest.partition_point(|holding| holding.blocks() >= blocks));
            let (back, front) = equals.split_at((spin % equals.len() as u64) as usize);
            if !front.iter().chain(back).all(|holding| take(holding.worker(), blocks)) {
                return;
            }
        }
    }
}
