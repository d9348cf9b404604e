//! When a response that waits is given up. Only its client's delays count, and never the wait for
//! other streams.

use crate::http::BUFFER_BYTES;

/// A client's time to read is counted in so many looks, so a pause of the router costs it only one.
pub const LOOKS: u32 = 16;

/// That of one piece of a response.
pub struct Patience {
    /// What the connection had carried when it last made headway, and the looks since.
    carried: usize,
    still_looks: u32,
    /// What was left of the piece when it last moved, and the looks since that found it left unread.
    left: usize,
    unread_looks: u32,
}

impl Patience {
    pub fn new(carried: usize, left: usize) -> Self {
        Self { carried, still_looks: 0, left, unread_looks: 0 }
    }

    /// Takes a look, and says whether the response may wait for another.
    pub fn lasts(&mut self, carried: usize, left: usize, is_left_unread: bool) -> bool {
        self.still_looks += 1;
        if carried - self.carried >= BUFFER_BYTES {
            (self.carried, self.still_looks) = (carried, 0);
        }
        self.unread_looks += u32::from(is_left_unread);
        if left < self.left {
            (self.left, self.unread_looks) = (left, 0);
        }
        self.still_looks.max(self.unread_looks) < LOOKS
    }
}
