//! Letting the middle of a stream go to its client without a step for each update.
//!
//! While one worker is answering and all is well, a step only counts what has come, and notes when.
//! A [`Bypass`] does the same, where the update arrives. Before its next step, the request
//! [catches up](Request::catch_up) with that.

use std::time::Duration;

use quillpath_core::Time;
use quillpath_core::wire::{EngineUsage, Update};

use super::{Request, Surroundings};

/// What has passed a request by.
#[derive(Default)]
pub struct Bypass {
    /// The tokens that a stand-in has yet to send. An engine owes none.
    owed: u32,
    tokens: u32,
    /// The last of those, which the client has not been sent.
    unseen: u32,
    heard: Option<Time>,
    /// When the client was last sent something, and the job's own time by then.
    delivered: Option<Time>,
    own: Duration,
    /// A report of that time, since then.
    progress: Option<(Time, Duration)>,
    is_movable: bool,
    usage: Option<EngineUsage>,
    /// The bytes that are kept of the request's trail, and those that follow them.
    trail: Option<(u32, Vec<u8>)>,
}

impl Bypass {
    /// Whether the request would do no more with this update than pass it on, or note it.
    pub fn admits(&self, update: &Update) -> bool {
        let is_engine = self.owed == 0;
        match update {
            Update::Tokens(tokens) => (1..self.owed as usize).contains(&tokens.len()),
            Update::RelayBody(_) => is_engine,
            Update::Progress(_) => is_engine && self.progress.is_none(),
            Update::RelayTraced { kept, .. } => self.is_movable && *kept > 0,
            Update::RelayUsage(usage) => is_engine && usage.after_events.is_some(),
            _ => false,
        }
    }

    pub fn delivered_at(&self) -> Option<Time> {
        self.delivered
    }

    /// An engine's latest counts.
    pub fn usage(&self) -> Option<EngineUsage> {
        self.usage
    }

    /// Takes an update that it admits. If that has a part of the answer, and the client has not been
    /// sent anything for it, no other may follow.
    pub fn note(&mut self, now: Time, update: &Update, is_delivered: bool) {
        self.heard = Some(now);
        match update {
            Update::Tokens(tokens) => {
                let count = tokens.len() as u32;
                (self.owed, self.tokens) = (self.owed - count, self.tokens + count);
                self.unseen = if is_delivered { 0 } else { count };
            }
            Update::RelayTraced { kept, trail, .. } => {
                let (first, rest) = self.trail.get_or_insert((*kept, Vec::new()));
                rest.truncate(kept.saturating_sub(*first) as usize);
                rest.extend_from_slice(trail);
                *first = (*first).min(*kept);
            }
            Update::Progress(own) => self.progress = Some((now, *own)),
            Update::RelayUsage(usage) => self.usage = Some(*usage),
            _ => {}
        }
        if is_delivered {
            self.delivered = Some(now);
            self.own = self.progress.take().map_or(self.own, |(_, own)| own.max(self.own));
        }
    }
}

impl Request {
    /// One for the lead's updates, if that is the only attempt and is in the middle of a stream. The
    /// request must not step until it has caught up with it.
    pub fn bypass(&self) -> Option<Bypass> {
        let attempts = &self.attempts;
        let lead = attempts.lead.as_ref()?;
        let is_alone =
            attempts.spares().is_empty() && attempts.parked.is_none() && attempts.source.is_none();
        let (is_flowing, owed) = match self.is_engine_stream() {
            true => (!self.is_moving(), 0),
            false => {
                let output = &self.demands.output;
                let is_level = lead.token_time.is_some() && lead.next_token == output.start;
                (is_level && !output.is_empty(), output.len() as u32)
            }
        };
        let is_calm = lead.owed_from.is_none() && !self.is_stranded;
        (self.demands.is_streamed && is_alone && is_flowing && is_calm).then(|| Bypass {
            owed,
            own: lead.own,
            is_movable: self.is_movable(),
            usage: self.usage,
            ..Bypass::default()
        })
    }

    /// Leaves the request as it would be after a step for each update, and each delivery.
    pub fn catch_up(&mut self, bypass: Bypass, router: &mut impl Surroundings) {
        self.take_bypassed(bypass);
        self.note_stall(router.stall(router.now()), router);
    }

    fn take_bypassed(&mut self, bypass: Bypass) {
        let Bypass { tokens, unseen, heard, delivered, own, progress, usage, trail, .. } = bypass;
        let Some((lead, heard)) = self.attempts.lead.as_mut().zip(heard) else { return };
        let own_before = std::mem::replace(&mut lead.own, own);
        (lead.heard, lead.next_token) = (heard, lead.next_token + tokens);
        lead.decoded = if delivered.is_some() { Duration::ZERO } else { lead.decoded };
        let (earned_at, earned) = match (progress, lead.token_time) {
            (Some((at, own)), _) => (at, lead.report(at, own)),
            (None, Some(each)) if unseen > 0 => {
                let decoded = std::mem::take(&mut lead.decoded);
                (heard, each.saturating_mul(unseen).saturating_sub(decoded))
            }
            (None, _) => (heard, Duration::ZERO),
        };
        self.was_spared &= lead.own == own_before;
        delivered.into_iter().for_each(|at| self.delivered(at));
        self.allow(earned_at, earned);
        if tokens > 0 {
            self.give_tokens(tokens);
        }
        if let Some((kept, rest)) = trail {
            self.extend_trail(kept, &rest);
        }
        self.usage = usage;
    }
}
