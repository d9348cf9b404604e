//! A bridge's `/metrics`.

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use quillpath_engine::{Cause, SaltCheck};
use quillpath_node::admin::Scrape;
use std::fmt;
use std::sync::Arc;

use crate::post::Post;
use crate::state::State;

type Label = (&'static str, &'static str);

/// One engine's value of a metric, or its values by a label.
enum Reading {
    Count(u64),
    Level(i64),
    Mean(f64),
    Counts(Vec<(Label, u64)>),
    Levels(Vec<(Label, i64)>),
}

/// Counts are summed over the engine's data-parallel ranks, and the rest are their means.
#[rustfmt::skip]
fn read(post: &Post) -> Vec<(&'static str, &'static str, Reading)> {
    use Reading::{Level, Mean};
    let (it, moves, ranks) = (&post.metrics, &post.metrics.moves, post.ranks());
    let sum = |of: &dyn Fn(&State) -> i64| ranks.iter().map(|it| of(&it.state.lock())).sum();
    let mean = |of: &dyn Fn(&State) -> f64| {
        ranks.iter().fold(0., |sum, it| sum + of(&it.state.lock()) / ranks.len() as f64)
    };
    let any = |holds: &dyn Fn(&State) -> bool| ranks.iter().any(|rank| holds(&rank.state.lock()));
    let gauges = |state: &State| state.queue.gauges().unwrap_or_default();
    let is_answering = !ranks.is_empty() && ranks.iter().all(|rank| *rank.is_up.borrow());
    let count = |counter: &Counter| Reading::Count(counter.get());
    let level = |gauge: &Gauge| Level(gauge.get());
    let counts = |name, counters: &[(&'static str, &Counter)]| {
        Reading::Counts(counters.iter().map(|(value, it)| ((name, *value), it.get())).collect())
    };
    let loaded = [("peer", &moves.from_peers), ("store", &moves.from_stores)];
    let requests = [("relayed", &it.relayed), ("refused", &it.refused), ("failed", &it.failed)];
    let tickets = [
        ("given", &it.tickets_given), ("used", &it.tickets_used),
        ("released", &it.tickets_released), ("missing", &it.tickets_missing),
    ];
    let mismatches = Vec::from_iter(Cause::ALL.map(Cause::label).into_iter().zip(&it.mismatches));
    let alarms = Cause::ALL.map(|cause| {
        (("cause", cause.label()), any(&|it| it.alarm.raised() == Some(cause)).into())
    });
    let checks = SaltCheck::ALL.map(|check| {
        (("result", check.label()), any(&|it| it.facts.isolation.check() == check).into())
    });
    vec![
        ("loaded_blocks", "Blocks that the engine loaded", counts("source", &loaded)),
        ("saved_blocks", "Blocks that stores took", count(&moves.saved)),
        ("lent_blocks", "Blocks that the engine gave out for peers", count(&moves.lent)),
        ("unfinished_saves", "Prompts that stores did not get whole", count(&moves.unsaved)),
        ("damaged_reads", "Reads in which a block failed its check", count(&moves.damaged)),
        ("moves_blocks", "1 while the engine's plug-in is in use", Level(any(&|it| it.queue.moves_blocks()).into())),
        ("plugin_declined", "1 while the engine's set-up is declined", level(&moves.declined)),
        ("open_saves", "Prompts that are being saved or wait to be", level(&moves.open_saves)),
        ("staged_blocks", "Blocks in the memory shared with the engine", level(&moves.slots_in_use)),
        ("moved_streams", "Streams that came from other engines", counts("outcome", &[("continued", &it.continued), ("failed", &it.uncontinued)])),
        ("live_batches", "Event batches that the engine published", count(&it.live_batches)),
        ("replayed_batches", "Event batches that only replay brought", count(&it.replayed_batches)),
        ("engine_restarts", "Restarts of the engine that probes found", count(&it.restarts)),
        ("event_losses", "Gaps in events that replay could not fill", count(&it.losses)),
        ("tickets", "Tickets of split requests", counts("outcome", &tickets)),
        ("slices", "Prefixes of cold prompts that were computed ahead", count(&it.slices)),
        ("client_errors", "Requests that the engine found invalid", count(&it.client_errors)),
        ("engine_errors", "Requests on which the engine failed", count(&it.engine_errors)),
        ("output_tokens", "Tokens in the engine's answers", count(&it.output)),
        ("predicted_cached_tokens", "Tokens expected to hit", count(&it.predicted)),
        ("engine_cached_tokens", "Tokens that hit, by the engine's account", count(&it.cached)),
        ("engine_up", "Whether the engine is serving", Level((is_answering && !any(&|it| it.queue.is_stalled())).into())),
        ("credited_blocks", "Blocks of 16 tokens that are proven cached", Level(sum(&|it| it.mirror.credited_blocks() as i64))),
        ("requests_open", "Requests waiting or being answered", Level(sum(&|it| it.jobs.len() as i64))),
        ("engine_seats", "Answers that the engine decodes at once, or 0 if unknown", Level(sum(&|it| it.queue.known_seats().unwrap_or(0).into()))),
        ("engine_running", "Requests that the engine says it is running", Level(sum(&|it| gauges(it).running.into()))),
        ("engine_waiting", "Requests that wait within the engine", Level(sum(&|it| gauges(it).waiting.into()))),
        ("requests", "Requests, by how they ended", counts("outcome", &requests)),
        ("mismatches", "Predictions that were wrong", counts("cause", &mismatches)),
        ("mismatch_alarm", "1 while most predictions are wrong", Reading::Levels(alarms.into())),
        ("salt_check", "1 for what the trial showed", Reading::Levels(checks.into())),
        ("cache_barred", "1 while nobody may hit the engine's cache", Level(any(&|it| it.facts.isolation.sharing().trouble().is_some()).into())),
        ("tokens_per_second", "The engine's prefill speed", Mean(mean(&|it| it.queue.rate().into()))),
        ("latency_seconds", "The engine's time to the first token of a hit", Mean(mean(&|it| it.queue.latency().into()))),
        ("engine_memory_ratio", "The share of KV memory that requests pin", Mean(mean(&|it| gauges(it).memory_share.into()))),
    ]
}

/// With `--engines`, each series has its engine's URL as a label.
pub fn write(scrape: &mut Scrape, posts: &[Arc<Post>]) -> fmt::Result {
    let url = |post: &Post| post.args.is_listed().then(|| post.engine.target.to_string());
    let engines = Vec::from_iter(posts.iter().map(|post| (url(post), read(post))));
    let Some((first_url, first)) = engines.first() else { return Ok(()) };
    for (at, (name, help, reading)) in first.iter().enumerate() {
        let (mut counts, mut levels, mut means) = (Vec::new(), Vec::new(), Vec::new());
        for (url, readings) in &engines {
            let engine = url.as_deref().map(|url| ("engine", url));
            let labels = |own: Option<Label>| Vec::from_iter(own.into_iter().chain(engine));
            match &readings[at].2 {
                Reading::Count(count) => counts.push((labels(None), *count)),
                Reading::Level(level) => levels.push((labels(None), *level)),
                Reading::Mean(mean) => means.push((labels(None), *mean)),
                Reading::Counts(all) => {
                    counts.extend(all.iter().map(|it| (labels(Some(it.0)), it.1)))
                }
                Reading::Levels(all) => {
                    levels.extend(all.iter().map(|it| (labels(Some(it.0)), it.1)))
                }
            }
        }
        match reading {
            Reading::Count(count) if first_url.is_none() => scrape.counter(name, help, *count)?,
            Reading::Level(level) if first_url.is_none() => scrape.gauge(name, help, *level)?,
            Reading::Mean(mean) if first_url.is_none() => scrape.gauge(name, help, *mean)?,
            Reading::Mean(_) => scrape.gauges(name, help, means)?,
            Reading::Count(_) | Reading::Counts(_) => scrape.counters(name, help, counts)?,
            Reading::Level(_) | Reading::Levels(_) => scrape.gauges(name, help, levels)?,
        }
    }
    Ok(())
}
