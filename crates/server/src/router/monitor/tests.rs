use std::time::Duration;

use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Member, Paces};

use quillpath_core::scheduler::{Standing, Work};

use super::*;
use crate::router::directory::{self, Departure};
use crate::router::metrics::{ModelCounts, Requests, Tokens};

fn at(seconds: u64) -> Moment {
    Moment { time: Time::ZERO + Duration::from_secs(seconds), unix: seconds }
}

fn worker(name: &str, responsive: bool) -> directory::NodeStatus {
    directory::NodeStatus {
        slot: Slot(0),
        member: Member { name: name.into(), address: "host:1".into() },
        role: Role::Worker(ModelSpec::light("m")),
        responsive,
        credited: responsive,
        lag: None,
        progress: Default::default(),
        is_leaving: false,
    }
}

/// A model of one worker with this load, and these counts in ten seconds.
fn model(load: Load, requests: Requests, computed: u64) -> ModelStatus {
    let (load, mut roster) = (Load { paces: Paces::stand_in(1.0), ..load }, Roster::default());
    let mut capacity = Capacity::default();
    capacity.add(&load);
    roster.update(at(0), vec![], vec![worker("w", true)], &[(Slot(0), load)].into_iter().collect());
    let prompt_tokens = Tokens { computed, ..Tokens::default() };
    let counts = ModelCounts { requests, prompt_tokens, ..ModelCounts::default() };
    ModelStatus::new("m", (&counts, 10.0), capacity, &roster.nodes())
}

fn serving() -> Cluster {
    Cluster { models: vec![model(Load::default(), Requests::default(), 0)], ..Cluster::default() }
}

#[test]
fn a_lost_node_keeps_the_time_at_which_it_froze_and_one_that_left_is_no_problem() {
    let (mut roster, loads) = (Roster::default(), HashMap::default());
    roster.update(at(1), vec![], vec![worker("frozen", true), worker("stopped", true)], &loads);
    roster.update(at(5), vec![], vec![worker("frozen", false), worker("stopped", true)], &loads);
    let departures = [("frozen", false), ("stopped", true)]
        .map(|(name, was_planned)| Departure { name: name.into(), was_planned });
    roster.update(at(15), departures.into(), vec![], &loads);
    let states: Vec<_> = roster.nodes().iter().map(|node| (node.state, node.since)).collect();
    assert_eq!(states, [(State::Lost, 5), (State::Left, 15)]);

    let judge = |now| Health::judge(now, &serving(), &roster.nodes(), &[]);
    assert_eq!(judge(20).problems, ["1 worker is lost: frozen."]);
    assert_eq!((judge(20).level, judge(4000).level), (Level::Degraded, Level::Healthy));
    roster.update(at(100_000), vec![], vec![], &loads);
    assert!(roster.nodes().is_empty());
}

#[test]
fn refusals_make_an_outage_unless_a_tenant_has_met_its_own_limit() {
    let level = |cause: &str, busy| {
        let mut cluster = serving();
        cluster.recent.requests = Requests { answered: 1000 - busy, busy, ..Requests::default() };
        cluster.recent.refusals.insert(cause.into(), busy);
        Health::judge(0, &cluster, &[], &[]).level
    };
    assert_eq!(level("queues", 750), Level::Outage);
    assert_eq!(level("queues", 50), Level::Degraded);
    assert_eq!(level("queues", 1), Level::Healthy);
    assert_eq!(level("tenant_limit", 750), Level::Healthy);
    assert_eq!(Health::judge(0, &Cluster::default(), &[], &[]).level, Level::Outage);
}

#[test]
fn saturation_follows_the_fullest_resource_and_passes_one_under_overload() {
    let requests = |answered, busy| Requests { answered, busy, ..Requests::default() };
    assert_eq!(model(Load::default(), requests(100, 0), 75_000).saturation, 0.5);
    assert_eq!(model(Load::default(), requests(100, 50), 150_000).saturation, 1.5);
    let decoding = Load { engine_use: Some([0.3, 0.9]), ..Load::default() };
    assert_eq!(model(decoding, requests(100, 0), 1000).demand.dominant(), ("seats", 0.9));
}

#[test]
fn a_tenant_that_fills_the_queues_outranks_one_that_gets_more_done() {
    let mut tenants = [("usual", 0.3), ("flood", 0.15)].map(|(name, compute)| {
        let mut tenant = TenantTraffic { name: name.into(), ..TenantTraffic::default() };
        tenant.share.compute = compute;
        tenant
    });
    let mut load = Load::default();
    load.compute.add(&Work::new(TenantTag::of("flood"), Standing::default(), 5.0, 15_000.0));
    add_queued_work(&mut tenants, [&load].into_iter());
    assert_eq!(notable(tenants.into(), 1)[0].name, "flood");
}
