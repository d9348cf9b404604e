//! Keeps the counts of lines until all logs have been read, since any file may repeat a line or
//! have another try at its request. They can outgrow memory, so they wait in temporary files.

use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use quillpath_api::CellTry;
use tempfile::{SpooledTempFile, spooled_tempfile};

use super::Counts;

const MEMORY_BYTES: usize = 96 << 20;
/// Equal lines share a part, so only one part's digests are in memory at a time.
const PARTS: usize = 64;

/// A line's row and counts. If it is a try or a cut, also its place and whether its body was read.
pub type Kept = (usize, Counts, Option<(CellTry, bool)>);

pub struct Pile([BufWriter<SpooledTempFile>; PARTS]);

impl Pile {
    pub fn new() -> Self {
        Self(std::array::from_fn(|_| BufWriter::new(spooled_tempfile(MEMORY_BYTES / PARTS))))
    }

    /// A line with no `digest` is never taken for a repeat.
    pub fn add(&mut self, digest: Option<u128>, line: Kept) -> io::Result<()> {
        let part = digest.map_or_else(|| fastrand::usize(..), |it| it as usize) % PARTS;
        serde_json::to_writer(&mut self.0[part], &(digest, line))?;
        writeln!(self.0[part])
    }

    /// Call it after the last line, since its buffers may be what takes a part to disk.
    pub fn flush(&mut self) -> io::Result<()> {
        self.0.iter_mut().try_for_each(Write::flush)
    }

    /// Gives each line, and whether it repeats one that has been given.
    pub fn drain(self, mut take: impl FnMut(Kept, bool)) -> io::Result<()> {
        for part in self.0 {
            let (mut file, mut seen) = (part.into_inner()?, HashSet::new());
            file.rewind()?;
            for line in BufReader::new(file).lines() {
                let (digest, line): (Option<u128>, _) = serde_json::from_str(&line?)?;
                take(line, digest.is_some_and(|it| !seen.insert(it)));
            }
        }
        Ok(())
    }
}
