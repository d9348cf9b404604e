//! Clients that say when a turn is coming.

use std::time::Duration;

use crate::Request;
use crate::measure::Ledger;

/// `requests`, which are in order of time, each preceded by a notice `lead` before it.
///
/// A notice holds only the part of its prompt that had been sent by then, so it gives nothing away.
/// `ledger` knows the requests before these.
pub fn with_notice(requests: Vec<Request>, mut ledger: Ledger, lead: Duration) -> Vec<Request> {
    let mut all = Vec::with_capacity(2 * requests.len());
    let mut unsent = requests.iter().peekable();
    for request in &requests {
        let at = request.at.saturating_sub(lead);
        while let Some(earlier) = unsent.next_if(|it| it.at < at) {
            ledger.enter(earlier);
            all.push(earlier.clone());
        }
        let segments = ledger.seen(request);
        if !segments.is_empty() {
            all.push(Request {
                at,
                tenant: request.tenant.clone(),
                segments,
                output_tokens: 0,
                zone: request.zone,
            });
        }
    }
    all.extend(unsent.cloned());
    all
}

#[cfg(test)]
mod tests {
    use quillpath_core::Tenant;

    use super::*;
    use crate::{Fleet, Segment};

    #[test]
    fn a_notice_holds_only_what_was_sent_before_it() {
        let turn = |at, tokens| Request {
            at: Duration::from_secs(at),
            tenant: Tenant::new("a"),
            segments: vec![Segment { id: 1, tokens }],
            output_tokens: 1,
            zone: None,
        };
        let notice = |at, tokens| Request { output_tokens: 0, ..turn(at, tokens) };
        let ledger = Ledger::new(&Fleet { workers: 1, blocks_per_worker: 100, speed: 1.0 });
        let turns = vec![turn(3, 100), turn(10, 200), turn(11, 300)];
        assert_eq!(
            with_notice(turns, ledger, Duration::from_secs(2)),
            [turn(3, 100), notice(8, 100), notice(9, 100), turn(10, 200), turn(11, 300)]
        );
    }
}
