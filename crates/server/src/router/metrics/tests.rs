use prometheus_client::encoding::prometheus_text::encode;

use super::*;
use crate::admin;

fn answer(metrics: &Metrics, tenant: &str, wait_ms: u64) {
    let tenant = Tenant::new(tenant);
    let sources = TokenSources { fast: 90, computed: 10, ..TokenSources::default() };
    metrics.received();
    metrics.began(&tenant, Duration::from_millis(wait_ms), sources);
    metrics.ended(Some(&tenant), Outcome::Answered, 16);
}

fn at(metrics: &Metrics, seconds: u64) -> Time {
    metrics.started + Duration::from_secs(seconds)
}

fn scrape(metrics: &Arc<Metrics>) -> String {
    let (mut registry, exported) = (admin::registry(), metrics.clone());
    admin::on_scrape(&mut registry, move |scrape| exported.export(scrape));
    let mut text = String::new();
    encode(&mut text, &registry).unwrap();
    text
}

#[test]
fn a_tenant_is_labelled_with_its_exact_name() {
    let metrics = Metrics::new();
    answer(&metrics, "a\"b\\c\n", 1);
    assert!(scrape(&metrics).contains(r#"{tenant="a\"b\\c\n",outcome="answered"} 1"#));
}

#[test]
fn refusals_are_counted_by_cause() {
    let metrics = Metrics::new();
    metrics.refused(RefusalKind::OverShare);
    let text = scrape(&metrics);
    assert!(text.contains("quillpath_refusals_total{cause=\"over_share\"} 1\n"), "{text}");
    assert!(text.contains("quillpath_refusals_total{cause=\"tokenising\"} 0\n"), "{text}");
}

#[test]
fn a_long_wait_is_shown_to_within_a_second() {
    let metrics = Metrics::new();
    answer(&metrics, "slow", 5200);
    let waits = metrics.traffic(at(&metrics, 1), 0).since_start.first_token_seconds.unwrap();
    assert!((5.0..6.0).contains(&waits.p99));
}

#[test]
fn recent_figures_forget_what_the_totals_keep() {
    let metrics = Metrics::new();
    answer(&metrics, "early", 4000);
    for second in 1..=200 {
        (0..10).for_each(|_| answer(&metrics, "steady", 15));
        metrics.sample(at(&metrics, second));
    }
    metrics.received();

    let traffic = metrics.traffic(at(&metrics, 200), 1);
    assert_eq!((traffic.since_start.requests.answered, traffic.in_flight), (2001, 1));
    assert_eq!((traffic.recent.requests.answered, traffic.recent.seconds), (100, 10.0));
    assert_eq!(traffic.recent.prompt_tokens.computed, 1000);
    assert!((0.01..=0.02).contains(&traffic.recent.first_token_seconds.unwrap().p99));
    assert_eq!(traffic.history.len(), HISTORY_SAMPLES);
    assert_eq!(traffic.busiest_tenants[0].name.as_str(), "steady");
    assert!((traffic.busiest_tenants[0].counts.requests_per_second - 10.0).abs() < 0.1);
}

#[test]
fn any_number_of_tenants_takes_bounded_memory_and_series() {
    let metrics = Metrics::new();
    (0..10_000).for_each(|number| answer(&metrics, &format!("tenant-{number}"), 1));
    assert_eq!(metrics.traffic(at(&metrics, 1), 0).tenant_count, MAX_TENANTS);

    let text = scrape(&metrics);
    assert!(text.contains("quillpath_requests_total{outcome=\"answered\"} 10000\n"), "{text}");
    assert_eq!(text.matches("{tenant=").count(), 1000);
    assert!(text.contains("first_token_seconds_bucket{le=\"+Inf\"} 10000\n"), "{text}");

    (1..=100).for_each(|second| metrics.sample(at(&metrics, second)));
    answer(&metrics, "newcomer", 1);
    assert_eq!(metrics.traffic(at(&metrics, 100), 1).busiest_tenants[0].name.as_str(), "newcomer");
}
