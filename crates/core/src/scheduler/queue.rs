//! The order of a resource that serves one job at a time.
//!
//! The job with the least left to do goes first, which gives the shortest waits while there is
//! enough for all. A job that has waited for about its own length is overdue, and passes the jobs of
//! tenants that have had more service than its own. So a busy tenant delays a quiet one by no
//! more than that, whether its jobs are few and long or many and tiny.

use foldhash::HashMap;
use smallvec::SmallVec;

use super::Work;
use super::backlog::Flow;

/// Flows beyond so many are found by a table. A search for each job would make a worker with a long
/// queue too slow ever to shorten it.
const FEW_FLOWS: usize = 16;

/// Each flow with the job of it that goes first. `jobs` are in the order of their arrival.
pub(super) fn flows<T>(jobs: impl Iterator<Item = (T, Work)>) -> SmallVec<[(Flow, T); 4]> {
    let mut flows = SmallVec::<[(Flow, T); 4]>::new();
    let mut later = HashMap::default();
    for (job, work) in jobs {
        let new = Flow::of(&work);
        let early = flows.iter().take(FEW_FLOWS).position(|(flow, _)| flow.is_like(&new));
        let at = match early {
            Some(at) => at,
            None if flows.len() < FEW_FLOWS => flows.len(),
            None => *later.entry(new.kind()).or_insert(flows.len()),
        };
        match flows.get_mut(at) {
            Some((flow, first)) => {
                if new.lengths[0] < flow.lengths[0] {
                    *first = job;
                }
                flow.add(&new);
            }
            None => flows.push((new, job)),
        }
    }
    flows
}

/// The job to serve next, of those that are `ready`. Of equals, the earlier one wins.
pub fn next<T>(ready: impl Iterator<Item = (T, Work)>) -> Option<T> {
    let mut flows = flows(ready);
    let all = || flows.iter().map(|(flow, _)| flow).enumerate();
    let (shortest, _) = all().min_by(|(_, a), (_, b)| {
        a.priority.cmp(&b.priority).then(a.lengths[0].total_cmp(&b.lengths[0]))
    })?;
    let first = flows[shortest].0;
    let due = all().filter(|&(at, it)| at == shortest || it.passes_in(&first) == Some(0.0));
    let (lightest, _) = due.reduce(|a, b| if b.1.usage_over(a.1) < 1.0 { b } else { a })?;
    Some(flows.swap_remove(lightest).1)
}
