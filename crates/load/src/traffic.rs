//! A workload or a trace, as steps of requests that are ready to send.

use std::sync::Arc;
use std::time::Duration;

use quillpath_core::MAX_PROMPT_TOKENS;

use crate::args::{Args, Shard};
use crate::client::Client;
use crate::conversations::{Conversation, Conversations};
use crate::engines::Fit;
use crate::measure::{Demand, Ledger, MINIMUM_RUN, Offer, Pins};
use crate::trace::Trace;
use crate::zones::{Regions, Workloads};
use crate::{Fleet, Request, mix, with_notice};

#[derive(Clone)]
enum Source {
    Workload(Workloads),
    /// Each replay gives the ids other tokens, so that it finds nothing of itself in the caches.
    Trace {
        trace: Arc<Trace>,
        disguise: Option<u64>,
    },
    /// Each step has sessions of its own, and its "rate" is their number for each worker.
    Sessions {
        seed: u64,
    },
}

/// A request of a timed step.
pub struct Turn {
    pub request: Request,
    pub demand: Demand,
    /// Present if its client retries.
    pub conversation: Option<Conversation>,
}

/// Long enough for most sessions that pause to come back.
const SESSIONS_RUN: Duration = Duration::from_secs(300);

/// So many requests pass from one stage of a step's making to the next.
const BATCH: usize = 16_384;

/// Every generator follows all the requests, since their never-seen tokens depend on each other,
/// and keeps its own share.
#[derive(Clone)]
pub struct Traffic {
    source: Source,
    client: Arc<Client>,
    ledger: Ledger,
    pub fit: Fit,
    fleet: Fleet,
    regions: Regions,
    shard: Shard,
    duration: Option<Duration>,
    notice: Option<Duration>,
    retries: bool,
}

impl Traffic {
    pub fn new(
        args: &Args,
        seed: u64,
        fleet: Fleet,
        window: Option<u32>,
        client: Arc<Client>,
    ) -> anyhow::Result<Self> {
        let (regions, zones) =
            (Regions::new(&client.routers.zones, fleet), client.routers.zones.len());
        let trace = args.trace.as_deref().map(Trace::open).transpose()?;
        let longest = match &trace {
            Some(it) => it.warm_up.iter().chain(&it.timed).map(Request::prompt_tokens).max(),
            None => args.sessions.is_empty().then(|| args.workload.longest_prompt()),
        };
        let fit = Fit::new(window, longest.unwrap_or(MAX_PROMPT_TOKENS as u32));
        let source = match trace {
            Some(trace) => Source::Trace { trace: trace.into(), disguise: args.seed },
            None if !args.sessions.is_empty() => Source::Sessions { seed },
            None => Source::Workload(regions.workloads(args.workload, fit.enlarge(fleet), seed)),
        };
        if let Source::Trace { trace, .. } = &source
            && let Some(last) =
                trace.warm_up.iter().chain(&trace.timed).filter_map(|it| it.zone).max()
            && (2..=last.into()).contains(&zones)
        {
            anyhow::bail!(
                "the trace has `zone` {last}, but there are only {zones} clusters, from 0"
            );
        }
        Ok(Self {
            source,
            fit,
            regions,
            client,
            ledger: Ledger::new(&fleet),
            fleet,
            shard: args.shard.unwrap_or(Shard::WHOLE),
            duration: args.duration.first().copied().map(Duration::from_secs_f64),
            notice: args.notice.map(Duration::from_secs_f64),
            retries: args.retry,
        })
    }

    /// Whether each step is a replay with a warm-up of its own.
    pub fn is_trace(&self) -> bool {
        !matches!(self.source, Source::Workload(_))
    }

    fn sessions(&self, seed: u64, each: f64) -> Trace {
        self.regions.sessions(each.round() as u32, self.duration(each), seed)
    }

    pub fn default_rate(&self) -> f64 {
        match &self.source {
            Source::Workload(_) | Source::Sessions { .. } => self.fleet.design_rate(),
            Source::Trace { trace, .. } => trace.rate(),
        }
    }

    /// The length of a whole step.
    pub fn duration(&self, rate: f64) -> Duration {
        match &self.source {
            Source::Workload(_) => self.duration.unwrap_or(MINIMUM_RUN),
            Source::Sessions { .. } => self.duration.unwrap_or(SESSIONS_RUN),
            Source::Trace { trace, .. } => {
                let (_, whole) = trace.at_rate(rate);
                self.duration.map_or(whole, |duration| duration.min(whole))
            }
        }
    }

    /// How many fillers the fleet's fast memory takes. A trace has none.
    pub fn fillers(&self) -> u64 {
        match &self.source {
            Source::Workload(workload) => workload.fillers(),
            Source::Trace { .. } | Source::Sessions { .. } => 0,
        }
    }

    pub fn fill(&self, indexes: impl Iterator<Item = u64>) -> Vec<Request> {
        let Source::Workload(workload) = &self.source else { return Vec::new() };
        indexes.map(|index| dress(workload.filler(index), None, self.fit, &self.client)).collect()
    }

    /// For a step at `rate`.
    pub fn warm_up(&mut self, rate: f64) -> Vec<Request> {
        let (requests, disguise) = match &mut self.source {
            &mut Source::Sessions { seed } => (self.sessions(seed, rate).warm_up, None),
            Source::Workload(workload) => (workload.warm_up(), None),
            Source::Trace { trace, disguise } => (trace.warm_up.clone(), *disguise),
        };
        let is_trace = self.is_trace();
        let entered = requests.into_iter().map(|mut request| {
            if !is_trace {
                // Answers leave nothing in a cache, and paced ones would slow the warm-up.
                request.output_tokens = 1;
            }
            let request = dress(request, disguise, self.fit, &self.client);
            self.ledger.enter(&request);
            request
        });
        let own = entered.enumerate().filter(|(at, it)| self.shard.has(self.client.key(it), *at));
        own.map(|(_, request)| request).collect()
    }

    /// Fresh requests. After a trace's step, its warm-up is due again.
    pub fn step(&mut self, rate: f64, duration: Duration) -> Vec<Turn> {
        let (requests, disguise): (Box<dyn Iterator<Item = Request>>, _) = match &mut self.source {
            Source::Workload(workload) => (Box::new(workload.step(rate, duration)), None),
            &mut Source::Sessions { seed } => {
                self.source = Source::Sessions { seed: mix(seed, 1) };
                (Box::new(self.sessions(seed, rate).timed.into_iter()), None)
            }
            Source::Trace { trace, disguise } => {
                let (timed, _) = trace.at_rate(rate);
                let next = mix(disguise.unwrap_or(0), 1);
                (
                    Box::new(timed.take_while(|request| request.at <= duration)),
                    disguise.replace(next),
                )
            }
        };
        let mut conversations = self.retries.then(Conversations::default);
        let mut requests: Box<dyn Iterator<Item = _>> = Box::new(requests.map(|request| {
            let conversation = conversations.as_mut().map(|all| all.enter(&request));
            (dress(request, disguise, self.fit, &self.client), conversation)
        }));
        if let Some(lead) = self.notice {
            let all = with_notice(requests.map(|it| it.0).collect(), self.ledger.clone(), lead);
            requests = Box::new(all.into_iter().map(|request| (request, None)));
        }
        let mut pins = self.client.decode_pace.map(Pins::new);
        let mut draw = || Vec::from_iter(requests.by_ref().take(BATCH));
        let (mut own, mut batch, mut position) = (Vec::new(), draw(), 0);
        while !batch.is_empty() {
            let (mut demands, mut pinned) = (Vec::new(), Vec::new());
            let turns = || batch.iter().map(|it| Some(&it.0).filter(|it| !it.is_notice()));
            // These three take about as long as each other, and a large fleet waits for them.
            let next = rayon::in_place_scope(|scope| {
                let enter = |it: Option<_>| it.map(|it| self.ledger.enter(it)).unwrap_or_default();
                scope.spawn(|_| demands.extend(turns().map(enter)));
                let pin =
                    |it: Option<_>| it.zip(pins.as_mut()).map_or(0, |(it, all)| all.enter(it));
                scope.spawn(|_| pinned.extend(turns().map(pin)));
                draw()
            });
            let demands =
                demands.into_iter().zip(pinned).map(|(it, pinned)| Demand { pinned, ..it });
            for ((request, conversation), demand) in batch.into_iter().zip(demands) {
                // Only the generator that gave a conversation up knows that it did.
                let number = conversation.as_ref().map(|it| it.number as u64);
                if self.shard.has(number.or_else(|| self.client.key(&request)), position) {
                    own.push(Turn { request, demand, conversation });
                }
                position += 1;
            }
            batch = next;
        }
        own
    }

    /// The ceiling of a step like the next one.
    pub fn expected_ceiling(&self) -> f64 {
        let mut offer = self.offer(self.default_rate());
        // At a higher rate, running answers share more of what they pin.
        for _ in 0..3 {
            if offer.ceiling.is_finite() && offer.ceiling == offer.memory_ceiling {
                offer = self.offer(offer.ceiling);
            }
        }
        offer.ceiling
    }

    fn offer(&self, rate: f64) -> Offer {
        let duration = self.duration(rate);
        let step = self.clone().step(rate, duration);
        let turns = step.iter().filter(|turn| !turn.request.is_notice());
        Offer::of(turns.map(|turn| (turn.request.at, turn.demand)), duration, &self.fleet)
    }
}

/// Makes a request's segments say exactly which tokens the server will see.
fn dress(mut request: Request, disguise: Option<u64>, fit: Fit, client: &Client) -> Request {
    fit.apply(&mut request);
    if let Some(disguise) = disguise {
        request.segments.iter_mut().for_each(|segment| segment.id = mix(segment.id, disguise));
    }
    client.accounts.keep_apart(&mut request);
    client.spelling.frame(&mut request);
    request
}
