//! Draws the ids of clusters and disks.

pub fn mint<Id: From<[u8; 16]>>() -> Id {
    let mut random = [0; _];
    getrandom::fill(&mut random).expect("Linux gives random bytes");
    random.into()
}
