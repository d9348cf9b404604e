//! Divides something that runs out, such as memory, so that no tenant can take all of it.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

/// A tenant may hold this many times what it leaves free. Alone, it gets seven eighths. As others
/// take the rest, it is the first to be refused.
const GREED: usize = 7;

/// What the requests in flight of all tenants share.
pub struct Budget {
    total: usize,
    free: AtomicUsize,
}

/// What one tenant holds of a [`Budget`].
pub struct Share {
    budget: Arc<Budget>,
    held: AtomicUsize,
    cap: usize,
}

/// One request's part of a [`Share`], given back when dropped.
pub struct Room {
    share: Arc<Share>,
    amount: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortfall {
    /// Until other requests end.
    ForNow,
    /// No request may hold more than this.
    Always(usize),
}

impl Budget {
    pub fn new(total: usize) -> Arc<Self> {
        Arc::new(Self { total, free: total.into() })
    }

    pub fn share(self: &Arc<Self>) -> Arc<Share> {
        self.capped_share(usize::MAX)
    }

    /// One that never holds more than `cap`, however much is free.
    pub fn capped_share(self: &Arc<Self>, cap: usize) -> Arc<Share> {
        Arc::new(Share { budget: self.clone(), held: 0.into(), cap })
    }
}

impl Share {
    pub fn empty_room(self: &Arc<Self>) -> Room {
        Room { share: self.clone(), amount: 0 }
    }

    pub fn take(self: &Arc<Self>, amount: usize) -> Result<Room, Shortfall> {
        let mut room = self.empty_room();
        room.resize(amount).map(|()| room)
    }
}

/// The memory for those parts of an answer whose size cannot be known before they come.
#[derive(Clone)]
pub struct Unread {
    pub share: Arc<Share>,
    /// Its request has set this much aside already.
    pub reserved: usize,
}

/// The bytes of an answer that wait for its client.
pub struct Backlog {
    bytes: usize,
    reserved: usize,
    room: Room,
}

impl Unread {
    pub fn backlog(&self) -> Backlog {
        Backlog { bytes: 0, reserved: self.reserved, room: self.share.empty_room() }
    }
}

impl Backlog {
    /// Returns false, and counts nothing, if the tenant has no room for them.
    pub fn add(&mut self, bytes: usize) -> bool {
        self.set(self.bytes + bytes)
    }

    pub fn remove(&mut self, bytes: usize) {
        self.set(self.bytes - bytes);
    }

    fn set(&mut self, bytes: usize) -> bool {
        let beyond = bytes.saturating_sub(self.reserved);
        let fits = beyond == self.room.amount || self.room.resize(beyond).is_ok();
        self.bytes = if fits { bytes } else { self.bytes };
        fits
    }
}

impl Room {
    pub fn amount(&self) -> usize {
        self.amount
    }

    /// Whether all tenants together hold over half of the budget.
    pub fn is_scarce(&self) -> bool {
        let budget = &self.share.budget;
        budget.free.load(Relaxed) < budget.total / 2
    }

    /// Changes nothing if it fails, and never fails to shrink.
    pub fn resize(&mut self, amount: usize) -> Result<(), Shortfall> {
        let Share { budget, held, cap } = &*self.share;
        if amount <= self.amount {
            budget.free.fetch_add(self.amount - amount, Relaxed);
            held.fetch_sub(self.amount - amount, Relaxed);
        } else {
            let most = budget.total / (GREED + 1) * GREED;
            if amount > most {
                return Err(Shortfall::Always(most));
            }
            let more = amount - self.amount;
            let own = held.load(Relaxed) + more;
            let take =
                |free: usize| free.checked_sub(more).filter(|left| own <= (GREED * left).min(*cap));
            budget.free.try_update(Relaxed, Relaxed, take).map_err(|_| Shortfall::ForNow)?;
            held.fetch_add(more, Relaxed);
        }
        self.amount = amount;
        Ok(())
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        _ = self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unread_bytes_beyond_the_reserve_count_until_they_are_read_or_dropped() {
        let unread = Unread { share: Budget::new(8000).share(), reserved: 1000 };
        let (mut first, mut second) = (unread.backlog(), unread.backlog());
        assert_eq!([first.add(8000), first.add(1)], [true, false]);
        assert_eq!([second.add(1000), second.add(1)], [true, false]);
        first.remove(4000);
        assert_eq!([second.add(4000), second.add(1)], [true, false]);
        drop(first);
        assert!(second.add(3000));
    }

    #[test]
    fn a_tenant_that_has_taken_all_it_may_leaves_room_for_another() {
        let budget = Budget::new(800);
        let (greedy, quiet) = (budget.share(), budget.share());
        let mut rooms: Vec<_> = std::iter::from_fn(|| greedy.take(10).ok()).collect();
        assert_eq!(rooms.len(), 70);
        let _room = quiet.take(80).unwrap();
        rooms.truncate(65);
        assert_eq!(greedy.take(10).err(), Some(Shortfall::ForNow));
        assert!(quiet.take(40).is_ok());
        assert_eq!(quiet.take(701).err(), Some(Shortfall::Always(700)));
    }
}
