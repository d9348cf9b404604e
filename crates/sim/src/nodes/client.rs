//! Sends requests, checks every token, and resumes elsewhere when a router dies.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::model::{OutputToken, Seed};
use quillpath_load::Request;
use quillpath_load::measure::Outcome;

use crate::message::{AskId, Message, NodeId};
use crate::model::Prompt;
use crate::network::Post;

const RESEND_PAUSE: Duration = Duration::from_millis(200);

/// What a client saw of one request.
#[derive(Clone, Debug)]
pub struct Exchange {
    pub number: usize,
    pub time: Range<Time>,
    /// `None` if the client left first.
    pub outcome: Option<Outcome>,
    /// The workers that were tried before the first token, through any router.
    pub attempts: u32,
    /// For a token or a refusal, less the time for which the router was paused.
    pub longest_wait: Duration,
    pub router: NodeId,
}

struct Open {
    exchange: Exchange,
    prompt: Arc<Prompt>,
    expected: Seed,
    output: Range<u32>,
    resends: u32,
    /// Tokens have come on the present connection, so it can no longer be refused.
    is_accepted: bool,
    /// `None` between a broken connection and the next.
    waiting_since: Option<Time>,
}

impl Open {
    fn note_wait(&mut self, post: &Post<'_>) {
        let Some(since) = self.waiting_since.replace(post.now) else { return };
        let paused = post.network.time_paused(self.exchange.router, since..post.now);
        self.exchange.longest_wait = self.exchange.longest_wait.max(post.now - since - paused);
    }

    fn ask(&mut self, post: &mut Post<'_>) {
        (self.waiting_since, self.is_accepted) = (Some(post.now), false);
        let ask = (self.exchange.number, self.resends);
        let message = Message::Ask(ask, self.prompt.clone(), self.output.clone());
        post.send(self.exchange.router, message);
    }
}

pub struct Client {
    routers: Range<NodeId>,
    /// Where requests go first.
    router: NodeId,
    open: BTreeMap<usize, Open>,
    pub ended: Vec<Exchange>,
}

impl Client {
    pub fn new(routers: Range<NodeId>, router: NodeId) -> Self {
        Self { routers, router, open: BTreeMap::new(), ended: Vec::new() }
    }

    pub fn handle(&mut self, from: NodeId, message: Message, post: &mut Post<'_>) {
        match message {
            Message::Send(number, request) => self.send(number, &request, post),
            Message::Resend(number) => self.open.get_mut(&number).map_or((), |open| open.ask(post)),
            Message::Began { ask, sources, attempts } => {
                let Some(Open { exchange, prompt, .. }) = self.current(ask) else { return };
                if exchange.outcome.is_none() {
                    exchange.attempts += attempts;
                    let first_token = post.now - exchange.time.start;
                    exchange.outcome =
                        Some(Outcome::Answered { first_token, sources: Some(sources) });
                }
                if (sources.cached() + sources.computed) as usize != prompt.tokens {
                    exchange.outcome = Some(Outcome::Wrong);
                }
            }
            Message::Tokens(ask, tokens) => self.take_tokens(ask, &tokens, post),
            Message::Refusal(ask) => {
                let Some(Open { exchange, is_accepted, .. }) = self.current(ask) else { return };
                exchange.outcome = Some(match exchange.outcome {
                    Some(Outcome::Wrong) => Outcome::Wrong,
                    _ if *is_accepted => Outcome::Failed,
                    _ => Outcome::Refused,
                });
                self.end(ask.0, post);
            }
            Message::Abandon(number) => {
                let Some(Open { exchange, resends, .. }) = self.open.get_mut(&number) else {
                    return;
                };
                exchange.outcome = exchange.outcome.filter(|it| matches!(it, Outcome::Wrong));
                post.send(exchange.router, Message::Leave((number, *resends)));
                self.end(number, post);
            }
            Message::Gone => self.leave_router(from, post),
            _ => {}
        }
    }

    fn send(&mut self, number: usize, request: &Request, post: &mut Post<'_>) {
        let prompt = Arc::new(Prompt::new(request));
        let mut open = Open {
            exchange: Exchange {
                number,
                time: post.now..post.now,
                outcome: None,
                attempts: 0,
                longest_wait: Duration::ZERO,
                router: self.router,
            },
            expected: prompt.answer(),
            prompt,
            output: 0..request.output_tokens,
            resends: 0,
            is_accepted: false,
            waiting_since: None,
        };
        open.ask(post);
        self.open.insert(number, open);
    }

    fn current(&mut self, (number, resends): AskId) -> Option<&mut Open> {
        self.open.get_mut(&number).filter(|open| open.resends == resends)
    }

    fn take_tokens(&mut self, ask: AskId, tokens: &[OutputToken], post: &Post<'_>) {
        let Some(open) = self.current(ask) else { return };
        open.note_wait(post);
        open.is_accepted = true;
        for &token in tokens {
            if open.output.next().map(|index| open.expected.token(index)) != Some(token) {
                open.exchange.outcome = Some(Outcome::Wrong);
            }
        }
        if open.output.is_empty() {
            self.end(ask.0, post);
        }
    }

    fn leave_router(&mut self, router: NodeId, post: &mut Post<'_>) {
        let next = if router + 1 == self.routers.end { self.routers.start } else { router + 1 };
        for (&number, open) in &mut self.open {
            if open.exchange.router == router && open.waiting_since.is_some() {
                open.note_wait(post);
                (open.exchange.router, open.waiting_since) = (next, None);
                open.exchange.attempts += 1;
                open.resends += 1;
                post.remind(post.now + RESEND_PAUSE, Message::Resend(number));
            }
        }
    }

    fn end(&mut self, number: usize, post: &Post<'_>) {
        if let Some(mut open) = self.open.remove(&number) {
            open.note_wait(post);
            open.exchange.time.end = post.now;
            self.ended.push(open.exchange);
        }
    }
}
