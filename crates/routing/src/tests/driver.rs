//! A driver whose workers are played by hand, and which checks every command that it gets.

use std::ops::{Deref, DerefMut};

use bytes::Bytes;

use super::*;
use quillpath_core::wire::Update;

/// An [`Input`], about the latest open attempt.
pub enum Cue {
    Timer,
    Update(Update),
    LinkLost,
    Overrun,
}

/// The one thing that a step did.
pub enum Action {
    Wait,
    Start(Route),
    Send,
    Begin,
    Tokens,
    Relayed(Bytes),
    Refuse(Refusal),
}

pub struct Driver {
    request: Request,
    /// Oldest first.
    pub open: Vec<AttemptId>,
    pub cancelled: Vec<AttemptId>,
    pub chosen: Vec<AttemptId>,
}

impl Driver {
    pub fn new(arrived: Time, demands: Demands) -> Self {
        let (open, cancelled, chosen) = Default::default();
        Self { request: Request::new(arrived, demands), open, cancelled, chosen }
    }

    pub fn step(&mut self, cue: Cue, router: &mut impl Surroundings) -> Action {
        let latest = || *self.open.last().expect("no attempt is open");
        let input = match cue {
            Cue::Timer => Input::Timer,
            Cue::Update(update) => Input::Update(latest(), update),
            Cue::LinkLost => Input::LinkLost(latest()),
            Cue::Overrun => Input::Overrun(latest()),
        };
        self.take(input, router)
    }

    pub fn take(&mut self, input: Input, router: &mut impl Surroundings) -> Action {
        let output = self.request.step(input, router);
        let ordered = self.obey();
        if self.is_finished() || matches!(output, Some(Output::Refuse(_))) {
            assert_eq!(self.open, [], "a request that is over has left attempts open");
        }
        match output {
            None => ordered,
            Some(Output::Begin) => Action::Begin,
            Some(Output::Tokens(_)) => Action::Tokens,
            Some(Output::Relayed(bytes)) => Action::Relayed(bytes),
            Some(Output::Refuse(refusal)) => Action::Refuse(refusal),
        }
    }

    pub fn obey(&mut self) -> Action {
        let mut action = Action::Wait;
        while let Some(command) = self.request.next_command() {
            let place = |id| self.open.iter().position(|&it| it == id).expect("it is not open");
            match command {
                Command::Start(id, route) => {
                    assert!(!self.open.contains(&id) && !self.cancelled.contains(&id));
                    self.open.push(id);
                    action = Action::Start(route);
                }
                Command::SendPrompt(id, ..) | Command::SendPlan(id, _) => {
                    place(id);
                    action = Action::Send;
                }
                Command::Choose(id) => self.chosen.push(self.open[place(id)]),
                Command::Cancel(id) => self.cancelled.push(self.open.remove(place(id))),
                Command::Forget(id) => _ = self.open.remove(place(id)),
                Command::Count(_) | Command::SendTicket(..) | Command::Release(..) => {}
            }
        }
        action
    }
}

impl Deref for Driver {
    type Target = Request;

    fn deref(&self) -> &Request {
        &self.request
    }
}

impl DerefMut for Driver {
    fn deref_mut(&mut self) -> &mut Request {
        &mut self.request
    }
}
