//! Counts a request once, though each router that tried it has logged it.
//!
//! A home cannot know how much of its answer arrived. The next try's line says so, and may be in any
//! file.

use std::cmp::Reverse;
use std::collections::HashMap;

use quillpath_api::CellTry;

use super::{Counts, subtract};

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

#[derive(Default)]
pub struct Tries {
    /// For each request that was sent again or cut, all that followed its first try.
    later: HashMap<[u32; 2], Vec<CellTry>>,
    /// The lines of those requests.
    taken: HashMap<[u32; 2], Vec<Try>>,
}

impl Tries {
    /// Takes the line of a try, or of a cut.
    pub fn note(&mut self, it: CellTry) {
        if it.number > 0 {
            self.later.entry(it.request).or_default().push(it);
        }
    }

    /// Once all have been noted, takes a line out of its row if its request has others. Computed
    /// tokens stay, as they do when a request changes workers.
    pub fn take(&mut self, it: Try, rows: &mut [Counts]) {
        if self.later.contains_key(&it.place.request) {
            let mut excess = it.counts;
            excess[COMPUTED] = 0;
            subtract(&mut rows[it.row], excess);
            self.taken.entry(it.place.request).or_default().push(it);
        }
    }

    /// Puts one request in the place of the tries that were taken.
    pub fn merge(self, rows: &mut [Counts]) {
        for (request, mut tries) in self.taken {
            tries.sort_by_key(|it| Reverse(it.place.number));
            let counts = as_one(&tries, self.later[&request].iter().find(|it| it.is_cut));
            let row = tries.iter().find(|it| it.was_read).unwrap_or(&tries[0]).row;
            rows[row].iter_mut().zip(counts).for_each(|(sum, more)| *sum += more);
        }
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
