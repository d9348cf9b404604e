//! Counts a request once, though each router that tried it has logged it.
//!
//! A home cannot know how much of its answer arrived. The next try's line says so, and may be in any
//! file. Nearly all requests have one try, so their lines wait in a temporary file.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::Result;
use quillpath_api::CellTry;
use tempfile::{SpooledTempFile, spooled_tempfile};

use super::Counts;

const MEMORY_BYTES: usize = 64 << 20;

pub struct Tries {
    all: BufWriter<SpooledTempFile>,
    /// For each request that was sent again or cut, all that followed its first try.
    later: HashMap<[u32; 2], Vec<CellTry>>,
}

impl Tries {
    pub fn new() -> Self {
        Self { all: BufWriter::new(spooled_tempfile(MEMORY_BYTES)), later: HashMap::new() }
    }

    /// Takes the line of a try, or of a cut.
    pub fn note(&mut self, it: CellTry) {
        if it.number > 0 {
            self.later.entry(it.request).or_default().push(it);
        }
    }

    /// Takes what a try has added to a `row`.
    pub fn note_counts(&mut self, it: CellTry, row: usize, counts: Counts) -> Result<()> {
        serde_json::to_writer(&mut self.all, &(it, row, counts))?;
        Ok(writeln!(self.all)?)
    }

    /// Takes from each row what a later try has replaced. Computed tokens stay, as they do when a
    /// request changes workers.
    pub fn deduct(self, rows: &mut [Counts]) -> Result<()> {
        let mut file = self.all.into_inner()?;
        file.rewind()?;
        for line in BufReader::new(file).lines() {
            let (it, row, counts): (CellTry, usize, Counts) = serde_json::from_str(&line?)?;
            let others = self.later.get(&it.request).into_iter().flatten();
            let mut later = others.filter(|other| other.number > it.number);
            let Some(next) = later.clone().map(|it| it.from_token).min() else { continue };
            let [requests, answered, refused, cached, _, output] = counts;
            let unused = output.saturating_sub(next.saturating_sub(it.from_token).into());
            let excess = match later.all(|it| it.is_cut) {
                true => [0, answered, refused, 0, 0, unused],
                false => [requests, answered, refused, cached, 0, unused],
            };
            rows[row].iter_mut().zip(excess).for_each(|(sum, excess)| *sum -= excess);
        }
        Ok(())
    }
}
