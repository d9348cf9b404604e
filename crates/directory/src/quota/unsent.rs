//! Dates an answer's tokens by when they are sent, however long ago they were charged.
//!
//! Every second, the part of each estimate that is still unsent moves to the present second. So it
//! stays reserved, and what was sent counts for a minute from then.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering};

use foldhash::HashMap;
use quillpath_core::quota::{Change, RequestId, Second};

#[derive(Default)]
pub struct Unsent(HashMap<RequestId, Answer>);

struct Answer {
    tenant: Arc<str>,
    estimate: i64,
    sent: Arc<AtomicU32>,
    /// The latest second that has a part of the estimate, and that part.
    second: Second,
    tokens: i64,
}

/// Through this an answer tells how far it is, with no lock.
pub struct Progress {
    id: RequestId,
    sent: Arc<AtomicU32>,
}

impl Progress {
    pub fn set(&self, tokens: u32) {
        self.sent.fetch_max(tokens, Ordering::Relaxed);
    }
}

impl Unsent {
    pub fn open(
        &mut self,
        id: RequestId,
        tenant: Arc<str>,
        second: Second,
        estimate: i64,
    ) -> Progress {
        let sent = Arc::<AtomicU32>::default();
        self.0
            .insert(id, Answer { tenant, estimate, sent: sent.clone(), second, tokens: estimate });
        Progress { id, sent }
    }

    /// Gives where the rest of its estimate lies, and how much that is.
    pub fn close(&mut self, progress: Progress) -> Option<(Second, i64)> {
        self.0.remove(&progress.id).map(|it| (it.second, it.tokens))
    }

    /// Gives about one change for each tenant.
    pub fn move_to(&mut self, to: Second) -> Vec<(Arc<str>, Change)> {
        let mut moved = BTreeMap::new();
        for it in self.0.values_mut().filter(|it| it.second < to) {
            let left = it.estimate - i64::from(it.sent.load(Ordering::Relaxed));
            if left > 0 {
                *moved.entry((it.tenant.clone(), it.second)).or_default() += left;
                (it.second, it.tokens) = (to, left);
            }
        }
        let change = |((tenant, from), tokens)| (tenant, Change::Redate { from, to, tokens });
        moved.into_iter().map(change).collect()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use quillpath_core::Time;
    use quillpath_core::quota::{Arbiter, Call, Version};
    use quillpath_core::wire::Incarnation;

    use super::*;

    #[test]
    fn a_token_counts_until_a_minute_after_it_is_sent() {
        let (mut arbiter, mut unsent) = (Arbiter::default(), Unsent::default());
        let (id, first) = (RequestId(1), Second::of(Time::ZERO));
        let progress = unsent.open(id, "acme".into(), first, 6000);
        let mut changes = vec![("acme".into(), Change::Open(id, first, [0, 0, 6000]))];
        for second in 0..200_u32 {
            let now = Time::ZERO + Duration::from_secs(second.into());
            progress.set(6000.min(50 * second));
            changes.extend(unsent.move_to(Second::of(now)));
            for (tenant, change) in changes.drain(..) {
                arbiter.handle(now, Incarnation(1), Call::Change(tenant, Version(1), change));
            }
            let expected = 6000_u32.saturating_sub(50 * second.saturating_sub(60));
            assert_eq!(arbiter.used(now, "acme")[2], i64::from(expected), "{second}");
        }
    }
}
