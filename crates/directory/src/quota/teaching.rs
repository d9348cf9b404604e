//! Sends each peer its [`Lesson`], no faster than it takes the pages in.

use quillpath_core::Time;
use quillpath_core::quota::{Call, Lesson, RequestId, Wants};
use quillpath_core::wire::ToRouter;
use quillpath_node::clock;

use super::{LinkId, State};

pub struct Pupil {
    lesson: Lesson,
    /// These two are from its last greeting.
    wants: Option<Wants>,
    woke_at: Time,
    /// The waking after which it was last told that it has everything.
    informed_to: Option<Time>,
    /// The receipt for the last page, and whether another is to follow it.
    awaited: Option<(RequestId, bool)>,
}

impl Pupil {
    pub fn new(lesson: Lesson) -> Self {
        Self { lesson, wants: None, woke_at: Time::ZERO, informed_to: None, awaited: None }
    }

    pub fn greets(&mut self, woke_at: Time, wants: Option<Wants>) {
        (self.woke_at, self.wants) = (woke_at, wants);
    }
}

impl State {
    pub(super) fn teach(&mut self, link: LinkId) {
        let (id, now) = (RequestId(self.next_id()), clock::now());
        let peer = self.peers.get_mut(&link).filter(|it| it.pupil.awaited.is_none());
        let Some(super::Peer { pupil, sender, .. }) = peer else { return };
        let (mut calls, is_all) = pupil.lesson.next(now, &self.arbiter, pupil.wants.as_ref());
        if !calls.is_empty() {
            // The greeting has it say what it wants after this page.
            calls.extend([Call::Hello(self.me, now), Call::Receipt(id)]);
            pupil.awaited = Some((id, !is_all));
        }
        if is_all && pupil.informed_to.replace(pupil.woke_at) != Some(pupil.woke_at) {
            calls.push(Call::Informed(pupil.woke_at));
        }
        calls.into_iter().for_each(|call| _ = sender.send(&ToRouter::Quota(call.into())));
    }

    pub(super) fn has_receipt(&mut self, link: LinkId, id: RequestId) {
        self.receipts.remove(&id);
        let Some(pupil) = self.peers.get_mut(&link).map(|it| &mut it.pupil) else { return };
        // Other news waits for the next greeting, so that many changes share a page.
        if let Some((_, has_more)) = pupil.awaited.take_if(|it| it.0 == id)
            && (has_more || pupil.informed_to != Some(pupil.woke_at))
        {
            self.teach(link);
        }
    }
}
