//! The `quillpath` command.

fn main() {}
