use std::time::Duration;

use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Effort, Member, Paces};

use quillpath_core::scheduler::{Standing, Work};

use super::*;
use crate::metrics::{Counts, Misses, ModelCounts, Requests, Tokens};
use quillpath_directory::{self as directory, Departure};

fn at(seconds: u64) -> Moment {
    Moment { time: Time::ZERO + Duration::from_secs(seconds), unix: seconds }
}

fn worker(name: &str, responsive: bool) -> directory::NodeStatus {
    directory::NodeStatus {
        slot: Slot(0),
        member: Member { name: name.into(), address: "host:1".into() },
        role: Role::Worker(ModelSpec::light("m")),
        release: Default::default(),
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
fn refusals_after_a_loss_of_cache_are_not_put_down_to_a_tenant() {
    let problem = |never_seen, lost_with_node| {
        let mut cluster = serving();
        cluster.recent.requests = Requests { answered: 80, busy: 20, ..Requests::default() };
        cluster.recent.refusals.insert("over_share".into(), 20);
        cluster.cache_loss =
            CacheLoss::of(&Misses { never_seen, lost_with_node, evicted: 5, ..Misses::default() });
        Health::judge(0, &cluster, &[], &[]).problems.remove(0)
    };
    assert_eq!(
        problem(20, 75),
        "20% of requests are refused, mostly because cache was lost: \
         80% of what the workers compute had been cached (mainly lost with a node)."
    );
    assert!(problem(90, 5).ends_with("a tenant is over its share."));
}

#[test]
fn evictions_are_put_down_to_the_heaviest_tenant_only_if_most_of_them_are_its_own() {
    let is_due_to_one = |misses, uses: [(f32, u64); 3]| {
        let tenants = uses.map(|(compute, recent_evicted_tokens)| {
            let mut tenant = TenantTraffic { recent_evicted_tokens, ..TenantTraffic::default() };
            tenant.share.compute = compute;
            tenant
        });
        CacheLoss::of(&misses).unwrap().is_due_to_one_of(&tenants)
    };
    let (evicted, flood) =
        (Misses { evicted: 9, ..Misses::default() }, [(1.6, 8), (0.1, 1), (0.1, 0)]);
    assert!(is_due_to_one(evicted, flood));
    assert!(is_due_to_one(evicted, [(0.6, 9), (0.2, 0), (0.2, 0)]));
    assert!(!is_due_to_one(evicted, [(0.4, 9), (0.3, 0), (0.3, 0)]));
    assert!(!is_due_to_one(evicted, [(0.6, 5), (0.2, 2), (0.2, 2)]));
    assert!(!is_due_to_one(evicted, [(0.6, 0), (0.2, 9), (0.2, 0)]));
    assert!(!is_due_to_one(Misses { lost_with_node: 9, ..Misses::default() }, flood));
}

#[test]
fn a_store_that_crashed_still_explains_misses_once_it_is_back() {
    let store = |name| directory::NodeStatus { role: Role::Store, ..worker(name, true) };
    let lost_until = |names: &[&'static str], was_planned| {
        let (mut roster, loads) = (Roster::default(), HashMap::default());
        let stores = |from: usize| names[from..].iter().copied().map(store).collect();
        roster.update(at(1), vec![], stores(0), &loads);
        let departure = Departure { name: names[0].into(), was_planned };
        roster.update(at(10), vec![departure], stores(1), &loads);
        roster.update(at(20), vec![], stores(1), &loads);
        roster.update(at(21), vec![], stores(0), &loads);
        roster.update(at(90), vec![], stores(0), &loads);
        roster.losses().store
    };
    assert_eq!(lost_until(&["a", "b"], false), Some(at(12).time));
    // What was served while the only store was away was never stored.
    assert_eq!(lost_until(&["a"], false), Some(at(22).time));
    assert_eq!(lost_until(&["a", "b"], true), None);
}

#[test]
fn a_new_router_learns_of_any_number_of_lost_nodes_in_bounded_steps_and_forgets_them() {
    let (mut old, mut new, loads) = (Roster::default(), Roster::default(), HashMap::default());
    let names: Vec<_> = (0..200).map(|n| format!("w{n}")).collect();
    old.update(at(1), vec![], names.iter().map(|name| worker(name, true)).collect(), &loads);
    let lost = names.iter().map(|name| Departure { name: (&**name).into(), was_planned: false });
    old.update(at(5), lost.collect(), vec![], &loads);

    new.update(at(50), vec![], vec![worker("w7", true)], &loads);
    for _ in 0..4 {
        let news = old.tell();
        assert_eq!(news.len(), roster::TOLD_AT_ONCE);
        new.hear(at(50), news);
    }
    let count = |state, since| {
        new.nodes().iter().filter(|it| (it.state, it.since) == (state, since)).count()
    };
    assert_eq!((count(State::Lost, 5), count(State::Live, 50)), (199, 1));

    new.hear(at(86_410), old.tell());
    new.update(at(86_410), vec![], vec![], &loads);
    assert_eq!(new.nodes().len(), 1);
}

#[test]
fn a_new_router_lists_a_lost_router_until_it_hears_from_that_one() {
    let named = |name: &str| Summary {
        name: name.into(),
        address: name.into(),
        is_ready: true,
        ..Summary::default()
    };
    let (mut old, mut new) = (Peers::default(), Peers::default());
    old.hear(at(1), named("dead"));
    new.hear(at(30), Summary { lost_routers: old.tell(at(30)), ..named("old") });
    let states = |peers: &Peers| {
        Vec::from_iter(peers.statuses(at(31)).into_iter().map(|it| (it.state, it.since)))
    };
    assert_eq!(states(&new), [(State::Lost, 1), (State::Live, 30)]);
    new.hear(at(31), named("dead"));
    assert_eq!(states(&new), [(State::Live, 31), (State::Live, 30)]);
}

#[test]
fn the_clusters_rate_holds_while_a_router_stops_and_starts_again() {
    // Each second's requests at the router that stays, and at either run of the other.
    let second = |now: u64| match now {
        ..20 => [50, 50, 0],
        20..23 => [100, 0, 0],
        _ => [50, 0, 50],
    };
    let summary = |run: u32, now: u64| {
        let counts = |seconds: u64| {
            let answered = (now + 1 - seconds..=now).map(|it| second(it)[run as usize]).sum();
            let requests = Requests { answered, ..Requests::default() };
            Counts { seconds: seconds as f32, requests, ..Counts::default() }
        };
        let name = ["stays", "stops", "stops"][run as usize];
        let mut summary =
            Summary { run, name: name.into(), address: name.into(), ..Summary::default() };
        (summary.sample.latest, summary.sample.recent) = (counts(1), counts(10));
        Summary { has_left: (run, now) == (1, 19), ..summary }
    };
    let (mut staying, mut restarted) = (Peers::default(), Peers::default());
    for now in 10..40 {
        let other = [1, 2].into_iter().find(|&run| second(now)[run as usize] > 0);
        other.into_iter().for_each(|run| staying.hear(at(now), summary(run, now)));
        let own = Summary { bygones: staying.bygones(at(now).time, 0), ..summary(0, now) };
        staying.hear(at(now), own.clone());
        assert_eq!(staying.recent().requests.answered, 1000, "at {now}");
        if other == Some(2) {
            [own, summary(2, now)].into_iter().for_each(|it| restarted.hear(at(now), it));
            assert_eq!(restarted.recent().requests.answered, 1000, "at {now}");
        }
    }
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
fn saturation_counts_what_workers_do_even_if_no_answer_begins() {
    let fullest = |effort| {
        let (of, share) =
            model(Load { effort, ..Load::default() }, Requests::default(), 0).demand.dominant();
        (of, (100.0 * share).round())
    };
    assert_eq!(fullest(Effort::new(0.8, 0.1, 0.0)), ("compute", 80.0));
    assert_eq!(fullest(Effort::new(0.2, 0.5, 0.0)), ("links", 50.0));
    assert_eq!(fullest(Effort::new(0.2, 0.0, 0.6)), ("decoding", 90.0));
}

#[test]
fn a_queue_counts_only_as_far_as_idle_time_could_not_clear_it() {
    let percent = |computing| {
        let mut load = Load { effort: Effort::new(computing, 0.0, 0.0), ..Load::default() };
        load.compute.add(&Work::new(TenantTag::of("acme"), Standing::default(), 2.0, 15_000.0));
        (100.0 * model(load, Requests::default(), 0).saturation).round()
    };
    assert_eq!([0.0, 0.7, 0.9, 1.0].map(percent), [20.0, 70.0, 100.0, 120.0]);
}

#[test]
fn saturation_is_that_of_the_fuller_role() {
    let (mut roster, loads) = (Roster::default(), [(Slot(0), Load::default())].into_iter());
    roster.update(at(0), vec![], vec![worker("a", true), worker("b", true)], &loads.collect());
    let mut nodes = roster.nodes();
    nodes[0].engine_role = Some("prefill".into());
    nodes[0].load.iter_mut().for_each(|load| load.computing_share = 0.8);
    let model = ModelStatus::new("m", (&ModelCounts::default(), 10.0), Capacity::default(), &nodes);
    assert_eq!(model.saturation, 0.8);
}

#[test]
fn a_version_that_drains_adds_to_the_saturation_of_one_that_stays() {
    let (mut roster, loads) = (Roster::default(), [(Slot(0), Load::default())].into_iter());
    let workers = ["a", "b", "c"].map(|name| worker(name, true));
    roster.update(at(0), vec![], workers.into(), &loads.collect());
    let mut nodes = roster.nodes();
    (nodes[0].weights, nodes[0].state) = (Some("v1".into()), State::Draining);
    nodes[0].load.iter_mut().for_each(|load| load.computing_share = 0.8);
    let model = ModelStatus::new("m", (&ModelCounts::default(), 10.0), Capacity::default(), &nodes);
    assert_eq!(model.saturation, 0.4);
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
