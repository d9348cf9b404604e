//! Counts a request once, though each router that tried it has logged it.
//!
//! A home cannot know how much of its answer arrived. The next try's line says so, and may be in any
//! file. Nearly all requests have one try, so their lines wait in a temporary file.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::io::{BufRead, BufReader, BufWriter, Seek, Write};

use anyhow::Result;
use quillpath_api::CellTry;
use tempfile::{SpooledTempFile, spooled_tempfile};

use super::Counts;

const MEMORY_BYTES: usize = 64 << 20;
const COMPUTED: usize = 4;

/// A cut is the last of these, so that it is billed even if no home has left a line.
pub struct Try {
    pub place: CellTry,
    /// The row to which its counts have been added.
    pub row: usize,
    pub counts: Counts,
    /// Its router had read the body, which names the user and the model.
    pub was_read: bool,
}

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

    pub fn note_counts(&mut self, it: &Try) -> Result<()> {
        serde_json::to_writer(&mut self.all, &(it.place, it.row, it.counts, it.was_read))?;
        Ok(writeln!(self.all)?)
    }

    /// Puts one request in the place of its tries. Computed tokens stay, as they do when a request
    /// changes workers.
    pub fn merge(self, rows: &mut [Counts]) -> Result<()> {
        let mut file = self.all.into_inner()?;
        file.rewind()?;
        let mut requests = HashMap::<_, Vec<Try>>::new();
        for line in BufReader::new(file).lines() {
            let (place, row, counts, was_read) = serde_json::from_str(&line?)?;
            let it = Try { place, row, counts, was_read };
            if self.later.contains_key(&place.request) {
                let mut excess = counts;
                excess[COMPUTED] = 0;
                rows[row].iter_mut().zip(excess).for_each(|(sum, excess)| *sum -= excess);
                requests.entry(place.request).or_default().push(it);
            }
        }
        for (request, mut tries) in requests {
            tries.sort_by_key(|it| Reverse(it.place.number));
            let counts = as_one(&tries, self.later[&request].iter().find(|it| it.is_cut));
            let row = tries.iter().find(|it| it.was_read).unwrap_or(&tries[0]).row;
            rows[row].iter_mut().zip(counts).for_each(|(sum, more)| *sum += more);
        }
        Ok(())
    }
}

/// What the client has had of these `tries`, of which the last comes first. A killed router has
/// left no line, so the output is not added up from them.
fn as_one(tries: &[Try], cut: Option<&CellTry>) -> Counts {
    let hits = |&Try { counts: [_, answered, _, cached, _, output], .. }: &Try| {
        (answered + cached + output > 0).then_some(cached)
    };
    let cached = tries.iter().find_map(hits).unwrap_or(0);
    let Try { place, counts: [_, answered, refused, .., output], .. } = tries[0];
    match (cut, u64::from(place.from_token)) {
        (Some(cut), _) => [1, 0, 0, cached, 0, cut.from_token.into()],
        (None, 0) => [1, answered, refused, cached, 0, output],
        // A client whose stream has begun sees no refusal.
        (None, before) => [1, answered, 0, cached, 0, before + output],
    }
}
