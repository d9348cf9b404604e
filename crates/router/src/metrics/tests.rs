use prometheus_client::encoding::prometheus_text::encode;
use quillpath_core::Namespace;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::{Load, Paces, TokenSources};
use quillpath_prompt::Prompt;

use super::tenants::MAX_TENANTS;
use super::*;
use quillpath_api::Credit;
use quillpath_node::admin;

const MODEL: &str = "stand-in";

fn at(seconds: u64) -> Time {
    Time::ZERO + Duration::from_secs(seconds)
}

/// One router's metrics, on a clock that moves a second with each sample.
struct Router {
    metrics: Arc<Metrics>,
    second: u64,
    fleets: HashMap<String, Capacity>,
    losses: Losses,
}

impl Router {
    fn of(workers: usize) -> Self {
        let mut load = Load { paces: Paces::stand_in(1.0), ..Load::default() };
        load.memory.limit = 200_000;
        let mut fleet = Capacity::default();
        (0..workers).for_each(|_| fleet.add(&load));
        let fleets = [(MODEL.to_owned(), fleet)].into_iter().collect();
        let mut router =
            Self { metrics: Metrics::new(at(0)), second: 0, fleets, losses: Losses::default() };
        router.tick();
        router
    }

    fn tick(&mut self) -> Sample {
        self.second += 1;
        self.metrics.sample(at(self.second), &self.fleets, &self.losses)
    }

    /// A prompt of so many tokens, all the same.
    fn job(&self, tenant: &str, token: u32, tokens: usize) -> Dispatched {
        let (model, namespace) = (Arc::new(ModelSpec::light(MODEL)), Namespace::new(tenant, ""));
        let prompt = quillpath_api::Summary::of(&Prompt::from_tokens(
            namespace.root(&model),
            vec![token; tokens],
        ));
        Dispatched {
            tenant: namespace.tenant,
            model,
            prompt,
            arrived: at(self.second),
            max_wait: Duration::from_secs(10),
            shows_first_token: true,
            unseen_tokens: Some(0),
            left_after: None,
            streamed_for: None,
            version: None,
        }
    }

    fn begin(&self, job: &Dispatched, start: Start, sources: TokenSources) {
        self.metrics.received();
        self.metrics.sent(job);
        self.metrics.began(job, &start);
        self.metrics.served(&Served { job, start, sources });
    }

    fn serve(&self, job: &Dispatched, start: Start, sources: TokenSources) {
        self.begin(job, start, sources);
        self.metrics.ended(None, Some(job), Outcome::Answered, 16);
    }

    fn answer(&self, job: &Dispatched, worker: &str, cached: u32) {
        let start = start(job, worker, cached);
        self.serve(job, start, start.sources);
    }

    fn misses(&mut self) -> Misses {
        self.tick().latest.interval().computed_tokens
    }

    fn heaviest(&self) -> String {
        self.metrics.traffic(1).busiest_tenants.remove(0).name
    }

    fn scrape(&self) -> String {
        let (mut registry, exported) = (admin::registry(), self.metrics.clone());
        admin::on_scrape(&mut registry, move |scrape| exported.export(scrape));
        let mut text = String::new();
        encode(&mut text, &registry).unwrap();
        text
    }
}

fn start(job: &Dispatched, worker: &str, cached: u32) -> Start {
    let computed = job.prompt.tokens as u32 - cached;
    Start {
        at: job.arrived + Duration::from_millis(15),
        worker: NodeTag::of(worker),
        sources: TokenSources { fast: cached, computed, ..TokenSources::default() },
        credit: Credit { at_worker: cached, anywhere: cached },
    }
}

#[test]
fn a_tenant_is_labelled_with_its_exact_name() {
    let router = Router::of(1);
    router.answer(&router.job("a\"b\\c\n", 1, 100), "w", 0);
    assert!(router.scrape().contains(r#"{tenant="a\"b\\c\n",outcome="answered"} 1"#));
}

#[test]
fn refusals_are_counted_by_cause() {
    let router = Router::of(1);
    router.metrics.refused(RefusalKind::OverShare);
    let text = router.scrape();
    assert!(text.contains("quillpath_refusals_total{cause=\"over_share\"} 1\n"), "{text}");
    assert!(text.contains("quillpath_refusals_total{cause=\"tokenising\"} 0\n"), "{text}");
}

#[test]
fn a_long_wait_is_shown_to_within_a_second_and_is_late_only_if_promised() {
    let router = Router::of(1);
    let wait = |job: Dispatched, seconds: f32| {
        let start =
            Start { at: job.arrived + Duration::from_secs_f32(seconds), ..start(&job, "w", 0) };
        router.serve(&job, start, start.sources);
    };
    wait(router.job("slow", 1, 100), 5.2);
    wait(Dispatched { shows_first_token: false, ..router.job("unstreamed", 1, 100) }, 60.0);
    let waits = router.metrics.traffic(0).since_start.first_token_seconds.unwrap();
    assert!((5.0..6.0).contains(&waits.p99));

    wait(router.job("huge", 1, 200_000), 14.0);
    wait(Dispatched { max_wait: Duration::from_secs(60), ..router.job("patient", 1, 100) }, 30.0);
    assert!(router.scrape().contains("late_first_tokens_total 0\n"));
    wait(router.job("late", 1, 100), 10.5);
    assert!(router.scrape().contains("late_first_tokens_total 1\n"));
}

#[test]
fn recent_figures_forget_what_the_totals_keep() {
    let mut router = Router::of(1);
    router.answer(&router.job("early", 1, 1000), "w", 0);
    for _ in 0..200 {
        (0..10).for_each(|_| router.answer(&router.job("steady", 1, 100), "w", 90));
        router.tick();
    }
    router.metrics.received();

    let traffic = router.metrics.traffic(1);
    assert_eq!((traffic.since_start.requests.answered, traffic.in_flight), (2001, 1));
    assert_eq!((traffic.recent.requests.answered, traffic.recent.seconds), (100, 10.0));
    assert_eq!(traffic.recent.prompt_tokens.computed, 1000);
    assert!((0.01..=0.02).contains(&traffic.recent.first_token_seconds.unwrap().p99));
    assert_eq!(traffic.history.len(), HISTORY_SAMPLES);
    assert_eq!(traffic.busiest_tenants[0].name.as_str(), "steady");
    assert!((traffic.busiest_tenants[0].requests_per_second - 10.0).abs() < 0.1);
}

#[test]
fn a_tenants_figures_cover_exactly_their_windows() {
    let mut router = Router::of(1);
    (0..100).for_each(|_| _ = router.tick());
    router.answer(&router.job("acme", 1, 15_000), "w", 0);
    let mut after = |samples| {
        (0..samples).for_each(|_| _ = router.tick());
        let tenant = router.metrics.tenants().remove(0);
        assert_eq!((tenant.prompt_tokens.computed, tenant.requests.answered), (15_000, 1));
        let seconds = [tenant.share.compute * 10.0, tenant.share_last_minute.compute * 60.0];
        let seconds = seconds.map(|it| (it * 1000.0).round() / 1000.0);
        (tenant.recent_prompt_tokens.computed, tenant.requests_per_second, seconds)
    };
    assert_eq!(after(1), (15_000, 0.1, [1.0, 1.0]));
    assert_eq!(after(9), (15_000, 0.1, [1.0, 1.0]));
    assert_eq!(after(1), (0, 0.0, [0.0, 1.0]));
    assert_eq!(after(49), (0, 0.0, [0.0, 1.0]));
    assert_eq!(after(1), (0, 0.0, [0.0, 0.0]));
}

#[test]
fn a_heavy_tenant_shows_however_late_and_rare_among_any_number() {
    let mut router = Router::of(8);
    let crowd = |router: &mut Router| {
        (0..10_000).for_each(|n| router.answer(&router.job(&format!("t{n}"), 1, 10), "w", 0));
        router.tick();
    };
    crowd(&mut router);
    assert_eq!(router.metrics.traffic(0).tenant_count, MAX_TENANTS);
    let text = router.scrape();
    assert!(text.contains("quillpath_requests_total{outcome=\"answered\"} 10000\n"), "{text}");
    assert_eq!(text.matches("{tenant=").count(), 75 * 15);

    router.answer(&router.job("rare", 1, 100_000), "w", 0);
    crowd(&mut router);
    assert_eq!(router.heaviest(), "rare");
    (0..58).for_each(|_| _ = router.tick());
    crowd(&mut router);
    assert_eq!(router.heaviest(), "rare");

    // It computes nothing and ends no request, but its answers pin memory.
    let job = router.job("pinning", 1, 100_000);
    let start = start(&job, "w", 100_000);
    (0..100).for_each(|_| router.begin(&job, start, start.sources));
    crowd(&mut router);
    assert_eq!(router.heaviest(), "pinning");
}

#[test]
fn computed_tokens_are_put_down_to_their_cause() {
    let mut router = Router::of(8);
    let job = |router: &Router| router.job("acme", 1, 4096 + 100);
    router.answer(&job(&router), "a", 0);
    assert_eq!(router.misses(), Misses { never_seen: 4196, ..Misses::default() });

    router.answer(&job(&router), "a", 1024);
    let sample = router.tick().latest;
    assert_eq!(
        sample.interval().computed_tokens,
        Misses { evicted: 3072, never_seen: 100, ..Misses::default() }
    );
    assert_eq!(sample.models[MODEL].worst_breaks(1), [(1024, 3172)]);

    router.losses.workers.insert(NodeTag::of("a"), at(router.second));
    router.answer(&job(&router), "b", 0);
    assert_eq!(router.misses().lost_with_node, 4096);

    let spread =
        Start { credit: Credit { at_worker: 0, anywhere: 4192 }, ..start(&job(&router), "c", 0) };
    router.serve(&job(&router), spread, spread.sources);
    assert_eq!(
        router.misses(),
        Misses { held_elsewhere: 4096, never_seen: 100, ..Misses::default() }
    );

    let engines = TokenSources { computed: 4300, ..TokenSources::default() };
    let job = Dispatched { model: ModelSpec::engine(MODEL).into(), ..job(&router) };
    router.serve(&job, start(&job, "c", 4192), engines);
    let misses = router.misses();
    assert!(misses.rendered_differently > 4290 && misses.total() == 4300, "{misses:?}");
}

#[test]
fn a_new_prefix_that_two_requests_share_is_never_seen_whichever_computes_it() {
    let mut router = Router::of(8);
    let job = router.job("acme", 1, 4096);
    router.answer(&job, "a", 4096);
    let credit = Credit { at_worker: 0, anywhere: 4096 };
    let computing = Start { credit, ..start(&job, "a", 0) };
    router.serve(&job, computing, computing.sources);
    assert_eq!(router.misses(), Misses { never_seen: 4096, ..Misses::default() });
}

#[test]
fn a_sample_shared_between_routers_gives_the_proportions_at_2400_workers() {
    let (mut first, mut second) = (Router::of(2400), Router::of(2400));
    for token in 0..400 {
        first.answer(&first.job("acme", token, 32 * 1024), "a", 0);
    }
    second.metrics.hear(at(0), &first.tick().sightings);
    for token in 200..1000 {
        second.answer(&second.job("acme", token, 32 * 1024), "b", 0);
    }
    let misses = second.misses();
    assert_eq!(misses.total(), 800 * 32 * 1024);
    let evicted = misses.evicted as f64 / misses.total() as f64;
    assert!((0.15..0.35).contains(&evicted), "{misses:?}");
}
