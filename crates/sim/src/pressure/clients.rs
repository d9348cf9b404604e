//! Clients that hold conversations, retry a refusal twice as the SDKs do, and then give up.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;
use foldhash::HashMap;
use quillpath_core::{Tenant, Time};
use quillpath_load::measure::Outcome;
use quillpath_load::{Request, Segment};

use super::{RUN_S, SHOCK_S};
use crate::Cluster;

const TRIES: u32 = 3;

#[derive(Clone, Copy)]
pub enum Arrivals {
    /// Shares of the fleet's compute, outside the shock and in it.
    Open(f64, f64),
    /// During the shock, so many clients each begin again as soon as they end.
    Closed(u32),
}

/// Some tenants whose conversations are alike. Lengths are in tokens.
#[derive(Clone)]
pub struct Crowd {
    pub name: &'static str,
    pub tenants: u32,
    pub weight: f32,
    pub extra_wait: Duration,
    pub arrivals: Arrivals,
    /// What all of a tenant's prompts begin with. It is cached before the run.
    pub prefix: u32,
    pub opening: Range<u32>,
    pub turns: u32,
    pub step: Range<u32>,
    pub answer: u32,
    pub retries: bool,
}

impl Crowd {
    pub fn tenant(&self, number: u32) -> Tenant {
        Tenant::new(&format!("{}-{number}", self.name))
    }

    pub fn first_request(&self, tenant: u32) -> Request {
        let prefix = (self.prefix > 0).then_some(Segment { id: 0, tokens: self.prefix });
        let (tenant, segments) = (self.tenant(tenant), Vec::from_iter(prefix));
        Request { at: Duration::ZERO, tenant, segments, output_tokens: self.answer, zone: None }
    }

    fn mean_tokens(&self) -> f64 {
        let mean = |it: &Range<u32>| f64::from(it.start + it.end - 1) / 2.0;
        mean(&self.opening) + f64::from(self.turns) * mean(&self.step)
    }
}

/// One try at one turn.
pub struct Try {
    pub crowd: usize,
    /// The fleet has computed all but its last segment, and lost nothing since.
    pub is_cached: bool,
    pub sent_s: f64,
    pub took_s: f64,
    pub new_tokens: u32,
    /// `None` if it was refused.
    pub computed: Option<u32>,
}

struct Conversation {
    crowd: usize,
    request: Request,
    turns_left: u32,
    tries: u32,
    is_cached: bool,
}

pub struct Clients<'a> {
    crowds: &'a [Crowd],
    start: Time,
    rng: Rng,
    /// By when they send next.
    pausing: BTreeMap<(Time, u64), Conversation>,
    open: HashMap<usize, Conversation>,
    pub tries: Vec<Try>,
}

impl<'a> Clients<'a> {
    /// The fleet computes `pace` tokens a second.
    pub fn new(crowds: &'a [Crowd], start: Time, pace: f64, seed: u64) -> Self {
        let (rng, (pausing, open, tries)) = (Rng::with_seed(seed), Default::default());
        let mut clients = Self { crowds, start, rng, pausing, open, tries };
        let at = |seconds| start + Duration::from_secs_f64(seconds);
        for (number, crowd) in crowds.iter().enumerate() {
            match crowd.arrivals {
                Arrivals::Closed(count) => {
                    (0..count).for_each(|_| clients.begin(number, at(SHOCK_S.start)));
                }
                Arrivals::Open(usual, shock) => {
                    let (most, mut at_s) = (usual.max(shock), 0.0);
                    while at_s < RUN_S {
                        let load = if SHOCK_S.contains(&at_s) { shock } else { usual };
                        if clients.rng.f64() * most < load {
                            clients.begin(number, at(at_s));
                        }
                        at_s -=
                            (1.0 - clients.rng.f64()).ln() * crowd.mean_tokens() / (most * pace);
                    }
                }
            }
        }
        clients
    }

    fn begin(&mut self, number: usize, at: Time) {
        let crowd = &self.crowds[number];
        let request = crowd.first_request(self.rng.u32(..crowd.tenants));
        let (turns_left, is_cached) = (crowd.turns, crowd.prefix >= crowd.opening.end);
        let conversation = Conversation { crowd: number, request, turns_left, tries: 0, is_cached };
        self.add_turn(at, conversation, crowd.opening.clone());
    }

    fn add_turn(&mut self, at: Time, mut conversation: Conversation, tokens: Range<u32>) {
        let segment = Segment { id: self.rng.u64(1..), tokens: self.rng.u32(tokens) };
        conversation.request.segments.push(segment);
        self.pausing.insert((at, segment.id), conversation);
    }

    /// Notes that the fleet has lost every block. Returns the tokens of the live conversations.
    pub fn turn_cold(&mut self) -> f64 {
        let all = self.pausing.values_mut().chain(self.open.values_mut());
        let lost = all.filter_map(|it| std::mem::take(&mut it.is_cached).then_some(&it.request));
        lost.map(|it| f64::from(it.prompt_tokens())).sum()
    }

    /// Sends what is due in the next `stride`, and runs the cluster for that long.
    pub fn run_for(&mut self, cluster: &mut Cluster, stride: Duration) {
        let until = (cluster.world.now() + stride).min(self.start + Duration::from_secs_f64(RUN_S));
        while let Some(due) = self.pausing.first_entry().filter(|it| it.key().0 < until) {
            let ((at, _), conversation) = due.remove_entry();
            let at = at.max(cluster.world.now());
            self.open.insert(cluster.send(at, conversation.request.clone(), None), conversation);
        }
        cluster.run_for(stride);
        for ended in cluster.take_ended() {
            let conversation = self.open.remove(&ended.number).expect("it was sent");
            let (took, computed) = match ended.outcome {
                Some(Outcome::Answered { first_token, sources, .. }) => {
                    (first_token, sources.map(|it| it.computed))
                }
                Some(Outcome::Refused) => (ended.time.end - ended.time.start, None),
                other => panic!("a request ended as {other:?}"),
            };
            self.tries.push(Try {
                crowd: conversation.crowd,
                is_cached: conversation.is_cached,
                sent_s: (ended.time.start - self.start).as_secs_f64(),
                took_s: took.as_secs_f64(),
                new_tokens: conversation.request.segments.last().map_or(0, |it| it.tokens),
                computed,
            });
            self.go_on(ended.time.end, conversation, computed.is_some());
        }
    }

    fn go_on(&mut self, now: Time, mut it: Conversation, was_answered: bool) {
        let crowd = &self.crowds[it.crowd];
        let pause = Duration::from_secs_f64(0.5 + self.rng.f64());
        it.tries += 1;
        if was_answered && it.turns_left > 0 {
            (it.turns_left, it.tries, it.is_cached) = (it.turns_left - 1, 0, true);
            self.add_turn(now + 2 * pause, it, crowd.step.clone());
        } else if !was_answered && crowd.retries && it.tries < TRIES {
            self.pausing.insert((now + pause, self.rng.u64(..)), it);
        } else if matches!(crowd.arrivals, Arrivals::Closed(_))
            && (now - self.start).as_secs_f64() < SHOCK_S.end
        {
            self.begin(it.crowd, now);
        }
    }
}
