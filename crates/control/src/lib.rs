//! Whose ledger a router believes, when it may serve, and when a command is done.
//!
//! Two rules together keep a confirmed command in force, with no vote:
//!
//! 1. A command is confirmed only once every listed disk has saved it.
//! 2. A router that starts serves nobody until it has the ledger of another listed disk, if any.
//!
//! Nothing here opens a socket or a file, reads a clock or draws randomness.

mod belief;
mod catching_up;
mod receipts;
mod seat;

pub use self::belief::{Belief, believable_news};
pub use self::catching_up::{Awaited, CatchingUp};
pub use self::receipts::{PurgeReceipt, Receipt};
pub use self::seat::Seat;
