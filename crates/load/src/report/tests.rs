use std::time::Duration;

use quillpath_core::Tenant;

use super::*;
use crate::args::{Format, Profile};
use crate::measure::Demand;

/// A minute of ten requests a second, of which the first so many in each second are refused.
fn minute(fast_tiers: FastTiers, tenant: &str, refused: u64) -> Report {
    minute_of(fast_tiers, tenant, |number| (number % 10 < refused).then_some(Outcome::Refused))
}

/// The same minute, with every request answered unless `mishap` gives its number another outcome.
fn minute_of(
    fast_tiers: FastTiers,
    tenant: &str,
    mishap: impl Fn(u64) -> Option<Outcome>,
) -> Report {
    Report::of(run_of(fast_tiers, tenant, mishap))
}

fn run_of(fast_tiers: FastTiers, tenant: &str, mishap: impl Fn(u64) -> Option<Outcome>) -> Run {
    let answered = Outcome::Answered { first_token: Duration::from_millis(40), sources: None };
    let record = |number: u64| Record {
        at: Duration::from_millis(100 * number),
        tenant: Tenant::new(tenant),
        demand: Demand { prompt_tokens: 1000, never_seen: 150, ..Demand::default() },
        outcome: mishap(number).unwrap_or(answered),
    };
    let setup = Setup {
        traffic: "steady".into(),
        seed: None,
        profile: Profile::Light,
        fleet: Fleet { workers: 1, blocks_per_worker: 1000, speed: 1.0 },
        format: Format::Chat,
        stream: true,
        http2: None,
        affinity: None,
        decode_pace: None,
        retries: false,
        real_engines: None,
    };
    let (duration, records) = (Duration::from_secs(60), (0..600).map(record).collect());
    let steps = vec![Step { duration, records, ..Step::default() }];
    Run { fast_tiers, steps, ..Run::new(setup, Shard::WHOLE) }
}

#[test]
fn a_rate_is_sustained_only_if_the_fast_tiers_were_seen_to_be_full() {
    let rate = |fast_tiers| minute(fast_tiers, "a", 0).sustained_rate;
    assert_eq!([FastTiers::Full, FastTiers::ColdStart].map(rate), [Some(10.0); 2]);
    assert_eq!([FastTiers::NotFull, FastTiers::Unverified].map(rate), [None; 2]);

    let report = minute(FastTiers::Full, "a", 0);
    assert!(!step_line(&report.steps[0].summary).contains("sustained"));
}

#[test]
fn a_minute_is_too_short_for_sessions() {
    let mut run = run_of(FastTiers::Full, "a", |_| None);
    run.steps[0].sessions = Some(100);
    let report = Report::of(run);
    assert_eq!((report.sustained_sessions, report.sustained_rate), (None, None));
}

#[test]
fn a_search_that_sustains_no_rate_says_so() {
    let refused = || run_of(FastTiers::Full, "a", |_| Some(Outcome::Refused));
    let mut run = refused();
    run.steps.extend(refused().steps);
    assert!(Report::of(run).to_string().contains("none of the rates that were tried"));
}

#[test]
fn no_wait_is_drawn_through_an_outage() {
    let lines = |outage: std::ops::Range<u64>| {
        let report =
            minute_of(FastTiers::Full, "a", |n| outage.contains(&n).then_some(Outcome::Refused));
        report.html().unwrap().matches(r#"stroke-width="2" points"#).count()
    };
    assert_eq!(lines(200..400), lines(0..0) + 3);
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
fn failures_and_wrong_answers_are_plotted_and_refusals_are_not_among_them() {
    // The plots of failures, against load and over time.
    let plots = |outcome| -> Vec<String> {
        let report = minute_of(FastTiers::Full, "a", |number| (number == 305).then_some(outcome?));
        let html = report.html().unwrap();
        let plots =
            html.split("<svg").skip(1).filter_map(|rest| Some(rest.split_once("</svg>")?.0));
        plots.filter(|svg| svg.contains("Failed or wrong")).map(str::to_owned).collect()
    };
    let (clean, failed) = (plots(None), plots(Some(Outcome::Failed)));
    assert_eq!(clean.len(), 2);
    assert!(clean.iter().zip(&failed).all(|(clean, failed)| clean != failed), "one failure shows");
    assert!(plots(Some(Outcome::Wrong)) == failed);
    assert!(plots(Some(Outcome::Refused)) == clean);
}

#[test]
fn a_name_cannot_drive_the_terminal() {
    let text = minute(FastTiers::Full, "a\x1b[2J\nb", 0).to_string();
    assert!(text.contains(r"a\u{1b}[2J\nb") && !text.contains('\x1b'), "{text}");
}
