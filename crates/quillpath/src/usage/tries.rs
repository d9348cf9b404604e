//! Counts a request once, though each router that tried it has logged it.
//!
//! A home cannot know how much of its answer arrived. The next try's line says so, and may be in any
//! file. Nearly all requests have one try, so their lines wait in a temporary file.

use std::collections::{BTreeMap, HashMap};
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::Result;
use quillpath_api::CellTry;
use tempfile::{SpooledTempFile, spooled_tempfile};

use super::Counts;

const MEMORY_BYTES: usize = 64 << 20;

pub struct Tries {
    all: BufWriter<SpooledTempFile>,
    /// For each request that was sent again, the token at which each such try began.
    later: HashMap<[u32; 2], BTreeMap<u32, u32>>,
}

impl Tries {
    pub fn new() -> Self {
        Self { all: BufWriter::new(spooled_tempfile(MEMORY_BYTES)), later: HashMap::new() }
    }

    pub fn note(&mut self, it: CellTry, row: usize, counts: Counts) -> Result<()> {
        if it.number > 0 {
            self.later.entry(it.request).or_default().insert(it.number, it.from_token);
        }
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
            let next = others.filter(|other| *other.0 > it.number).map(|other| *other.1).min();
            let Some(next) = next else { continue };
            let [requests, answered, refused, cached, _, output] = counts;
            let unused = output.saturating_sub(next.saturating_sub(it.from_token).into());
            let excess = [requests, answered, refused, cached, 0, unused];
            rows[row].iter_mut().zip(excess).for_each(|(sum, excess)| *sum -= excess);
        }
        Ok(())
    }
}
