//! Which build this process is.

use std::sync::OnceLock;

use quillpath_core::wire::Release;

static COMMIT: OnceLock<u32> = OnceLock::new();

/// Only the last crate is told the commit, so that no other is rebuilt for each one.
pub fn set_commit(hexadecimal: &str) {
    if let Ok(commit) = u32::from_str_radix(hexadecimal, 16) {
        COMMIT.get_or_init(|| commit);
    }
}

pub fn current() -> Release {
    let number = [
        env!("CARGO_PKG_VERSION_MAJOR"),
        env!("CARGO_PKG_VERSION_MINOR"),
        env!("CARGO_PKG_VERSION_PATCH"),
    ];
    let number = number.map(|part| part.parse().expect("a version's parts are small numbers"));
    Release { number, commit: COMMIT.get().copied() }
}
