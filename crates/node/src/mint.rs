//! Draws the ids of clusters, disks and runs.
//!
//! `fastrand` would not do. Its seed is the time since boot, which two machines can have in common.

use quillpath_core::wire::Incarnation;

pub fn mint<Id: From<[u8; 16]>>() -> Id {
    let mut random = [0; _];
    getrandom::fill(&mut random).expect("Linux gives random bytes");
    random.into()
}

pub fn number() -> u64 {
    getrandom::u64().expect("Linux gives random bytes")
}

pub fn incarnation() -> Incarnation {
    Incarnation(number())
}
