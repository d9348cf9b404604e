use std::time::Duration;

use quillpath_core::Tenant;

use super::*;
use crate::args::{Format, Profile};
use crate::measure::Demand;

/// A minute of ten requests a second, of which the first so many in each second are refused.
fn minute(fast_tiers: FastTiers, tenant: &str, refused: u64) -> Report {
    let record = |number: u64| Record {
        at: Duration::from_millis(100 * number),
        tenant: Tenant::new(tenant),
        demand: Demand { prompt_tokens: 1000, never_seen: 150, store_reads: 0 },
        outcome: match number % 10 < refused {
            true => Outcome::Refused,
            false => Outcome::Answered { first_token: Duration::from_millis(40), sources: None },
        },
    };
    let setup = Setup {
        traffic: "steady".into(),
        seed: None,
        profile: Profile::Light,
        fleet: Fleet { workers: 1, blocks_per_worker: 1000, speed: 1.0 },
        format: Format::Chat,
        stream: true,
    };
    let (duration, records) = (Duration::from_secs(60), (0..600).map(record).collect());
    let steps = vec![Step { duration, records, sessions: Some(100), ..Step::default() }];
    Report::of(Run { fast_tiers, steps, ..Run::new(setup, Shard::WHOLE) })
}

#[test]
fn a_rate_is_sustained_only_if_the_fast_tiers_were_seen_to_be_full() {
    let rate = |fast_tiers| minute(fast_tiers, "a", 0).sustained_rate;
    assert_eq!([FastTiers::Full, FastTiers::ColdStart].map(rate), [Some(10.0); 2]);
    assert_eq!([FastTiers::NotFull, FastTiers::Unverified].map(rate), [None; 2]);

    let report = minute(FastTiers::Full, "a", 0);
    assert_eq!(report.sustained_sessions, None, "a minute is too short for sessions");
    assert!(!step_line(&report.steps[0].summary).contains("sustained"));
}

#[test]
fn under_overload_it_shows_refusals_and_the_waits_of_the_answered() {
    let report = minute(FastTiers::Full, "a", 7);
    assert_eq!(report.sustained_rate, None);
    assert!(report.steps[0].timeline.iter().all(|moment| moment.refused == 7));
    let text = report.to_string();
    assert!(text.contains("First token       p50 endless"), "{text}");
    assert!(text.contains("answered only   p50 40 ms"), "{text}");
    assert_eq!(report.html().unwrap().matches("Refused, %").count(), 2);
    assert!(minute(FastTiers::Full, "a", 10).html().is_ok());
}

#[test]
fn a_name_cannot_drive_the_terminal() {
    let text = minute(FastTiers::Full, "a\x1b[2J\nb", 0).to_string();
    assert!(text.contains(r"a\u{1b}[2J\nb") && !text.contains('\x1b'), "{text}");
}
