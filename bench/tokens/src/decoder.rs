//! Sends answers' later tokens when a stand-in would, and in as few packets.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use quillpath_core::Time;
use quillpath_core::model::OutputToken;
use quillpath_core::wire::{Job, JobId, Update};
use quillpath_node::clock;
use quillpath_node::uplink::RouterLink;
use tokio::sync::Notify;

use crate::stream::Sequence;
use crate::{Fleet, GAP};

/// Tokens that are not batched leave at multiples of this.
const TICK: Duration = Duration::from_millis(2);

pub struct Decoder(Arc<Shared>);

struct Shared {
    epoch: Time,
    answers: Mutex<Vec<Answer>>,
    added: Notify,
}

struct Answer {
    router: RouterLink,
    id: JobId,
    tokens: Sequence,
    unsent: u32,
    batch: Duration,
    /// When the next token is made, and when it leaves.
    made_at: Time,
    due: Time,
}

impl Decoder {
    pub fn new(_: Fleet) -> Self {
        let epoch = clock::now() - Duration::from_micros(fastrand::u64(..1_000_000));
        let (answers, added) = Default::default();
        let shared = Arc::new(Shared { epoch, answers, added });
        tokio::spawn(shared.clone().run());
        Self(shared)
    }

    pub fn carry_on(&self, router: &RouterLink, id: JobId, job: &Job, first: OutputToken) {
        let (unsent @ 1.., made_at) = (job.output.len() as u32 - 1, clock::now() + GAP) else {
            return;
        };
        let (router, tokens) = (router.clone(), Sequence::after(&first.text()));
        let mut answer = Answer {
            router,
            id,
            tokens,
            unsent,
            batch: job.batch.max(TICK),
            made_at,
            due: made_at,
        };
        answer.plan(self.0.epoch);
        self.0.answers.lock().push(answer);
        self.0.added.notify_one();
    }
}

impl Answer {
    fn plan(&mut self, epoch: Time) {
        let nanos = (self.made_at - epoch).as_nanos().next_multiple_of(self.batch.as_nanos());
        let last = self.made_at + GAP * self.unsent.saturating_sub(1);
        self.due = last.min(epoch + Duration::from_nanos_u128(nanos));
    }

    fn send(&mut self, now: Time) {
        let count = self.unsent.min(1 + (now - self.made_at).div_duration_f32(GAP) as u32);
        let tokens = self.tokens.by_ref().take(count as usize).collect();
        self.router.send(self.id, Update::Tokens(tokens));
        (self.unsent, self.made_at) = (self.unsent - count, self.made_at + GAP * count);
    }
}

impl Shared {
    async fn run(self: Arc<Self>) {
        loop {
            let pause = {
                let (answers, now) = (&mut *self.answers.lock(), clock::now());
                for answer in answers.iter_mut().filter(|it| it.due <= now) {
                    answer.send(now);
                    answer.plan(self.epoch);
                }
                answers.retain(|it| it.unsent > 0);
                answers.iter().map(|it| it.due - now).min()
            };
            _ = tokio::time::timeout(pause.unwrap_or(Duration::MAX), self.added.notified()).await;
        }
    }
}
