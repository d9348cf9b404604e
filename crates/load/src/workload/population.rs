//! Tenants, their repositories, and the users who work on them.

use std::collections::VecDeque;
use std::time::Duration;

use fastrand::Rng;
use quillpath_core::Tenant;

use super::draw::{Weighted, log_normal};
use super::kind::Shape;
use crate::{Request, Segment};

pub const SYSTEM_PROMPT: u32 = 6_000;
pub const LARGEST_REPOSITORY: u32 = 30_000;
/// How steeply a repository's users, and a tenant's repositories, fall off with its rank.
const ZIPF_EXPONENT: f64 = 0.8;

#[derive(Clone)]
struct Team {
    tenant: Tenant,
    system_prompt: Segment,
}

#[derive(Clone)]
struct Repository {
    team: usize,
    files: Vec<Segment>,
    commits: u32,
}

#[derive(Clone)]
struct Session {
    repository: usize,
    /// The user's checkout, which outlasts the repository's replacement by a cold one.
    files: Vec<Segment>,
    commits: u32,
    history: Segment,
    history_limit: u32,
    /// When, in seconds of the workload's own time, the user can have had the last answer.
    answered: f64,
}

/// User `i` works on repository `i` where there is one, so no repository lacks a user.
#[derive(Clone)]
pub struct Population {
    shape: Shape,
    rng: Rng,
    teams: Vec<Team>,
    repositories: Vec<Repository>,
    users: Vec<Session>,
    activity: Weighted,
    /// The users by when they were last picked, if they take turns.
    queue: VecDeque<usize>,
}

impl Population {
    /// `scale` is the fleet's fast memory, in workers of 200,000 blocks.
    pub fn new(shape: Shape, scale: f64, seed: u64, name: impl Fn(usize) -> Tenant) -> Self {
        let count = |each: f64| ((each * scale).round() as usize).max(1);
        let mut rng = Rng::with_seed(seed);
        // Every tenant sends the same opening, so a block that crossed tenants would show.
        let system_prompt = Segment { id: rng.u64(..), tokens: SYSTEM_PROMPT };
        let teams: Vec<_> =
            (0..count(shape.tenants)).map(|i| Team { tenant: name(i), system_prompt }).collect();
        let mut population = Self {
            shape,
            rng,
            teams,
            repositories: Vec::new(),
            users: Vec::new(),
            activity: Weighted::default(),
            queue: (0..count(shape.users)).collect(),
        };
        for team in population.spread(count(shape.repositories), population.teams.len()) {
            let files = population.new_files();
            population.repositories.push(Repository { team, files, commits: 0 });
        }
        let homes = population.spread(count(shape.users), population.repositories.len());
        for (user, repository) in homes.into_iter().enumerate() {
            let session = population.new_session(repository, user == repository);
            population.users.push(session);
        }
        population.activity =
            Weighted::new((0..population.users.len()).map(|_| log_normal(&mut population.rng)));
        population
    }

    pub fn users(&self) -> usize {
        self.users.len()
    }

    /// The user's first request, somewhere in the middle of a session.
    pub fn introduce(&mut self, user: usize) -> Request {
        let session = &mut self.users[user];
        session.history.tokens = self.rng.u32(..session.history_limit);
        self.take_turn(user)
    }

    /// The next request of anyone. `now` is absent in a warm-up.
    pub fn request(&mut self, now: Option<f64>, compute_pace: f64) -> Request {
        let cold = self.rng.f64() < self.shape.cold_share;
        let user = if cold { self.open_cold_repository() } else { self.pick_user(now) };
        let session = &self.users[user];
        if session.history.tokens >= session.history_limit {
            self.users[user] = self.new_session(session.repository, false);
        }
        let before = self.users[user].history.tokens;
        let request = self.take_turn(user);
        let session = &mut self.users[user];
        let new = if cold { request.prompt_tokens() } else { session.history.tokens - before };
        let decoding = f64::from(request.output_tokens) * self.shape.seconds_a_token;
        session.answered = now.map_or(0.0, |now| now + f64::from(new) / compute_pace + decoding);
        request
    }

    /// Changes a tenth of the repositories from a random point on, and, where that is no larger
    /// a blow, the system prompt of the smallest tenant.
    pub fn invalidate(&mut self) {
        let count = self.repositories.len();
        for index in self.rng.choose_multiple(0..count, count.div_ceil(10)) {
            let repository = &mut self.repositories[index];
            let size = length(&repository.files);
            let kept = self.rng.u32(..size);
            repository.files = opening(&repository.files, kept);
            repository.files.push(Segment { id: self.rng.u64(..), tokens: size - kept });
            repository.commits += 1;
        }
        if let [_, _, _, _, _, _, _, .., smallest] = &mut self.teams[..] {
            smallest.system_prompt.id = self.rng.u64(..);
        }
    }

    /// Replaces every repository by a cold one, on which every user starts a session.
    pub fn move_on(&mut self) {
        for index in 0..self.repositories.len() {
            self.repositories[index].files = self.new_files();
        }
        for user in 0..self.users.len() {
            self.users[user] = self.new_session(self.users[user].repository, true);
        }
    }

    /// Gives each of `items` an owner: one to every owner first, and the rest by rank.
    fn spread(&mut self, items: usize, owners: usize) -> Vec<usize> {
        let ranks = Weighted::zipf(owners, ZIPF_EXPONENT);
        (0..items).map(|i| if i < owners { i } else { ranks.draw(&mut self.rng) }).collect()
    }

    fn new_files(&mut self) -> Vec<Segment> {
        let tokens = self.rng.u32(self.shape.smallest_repository..=LARGEST_REPOSITORY);
        vec![Segment { id: self.rng.u64(..), tokens }]
    }

    fn new_session(&mut self, repository: usize, whole: bool) -> Session {
        let Repository { files, commits, .. } = &self.repositories[repository];
        let size = length(files);
        let partial = !whole && self.rng.f64() < self.shape.partial_share;
        let longest = self.shape.longest_history;
        Session {
            repository,
            files: opening(files, if partial { self.rng.u32(size / 2..size) } else { size }),
            commits: *commits,
            history: Segment { id: self.rng.u64(..), tokens: 0 },
            history_limit: self.rng.u32(longest / 3..=longest),
            answered: 0.0,
        }
    }

    /// A cold repository takes an old one's place, which keeps the population's size. Its other
    /// users follow as their sessions end.
    fn open_cold_repository(&mut self) -> usize {
        let index = self.rng.usize(..self.repositories.len());
        self.repositories[index].files = self.new_files();
        self.users[index] = self.new_session(index, true);
        index
    }

    /// Prefers a user whose last turn can have been computed, since the next one builds on it.
    fn pick_user(&mut self, now: Option<f64>) -> usize {
        if self.shape.takes_turns {
            let next = self.rng.usize(..self.queue.len().div_ceil(4));
            let user = self.queue.swap_remove_front(next).expect("there is a user");
            self.queue.push_back(user);
            return user;
        }
        let mut user = 0;
        for _ in 0..8 {
            user = self.activity.draw(&mut self.rng);
            if now.is_none_or(|now| self.users[user].answered <= now) {
                break;
            }
        }
        user
    }

    fn take_turn(&mut self, user: usize) -> Request {
        let session = &mut self.users[user];
        let repository = &self.repositories[session.repository];
        if session.commits != repository.commits {
            session.files = opening(&repository.files, length(&session.files));
            session.commits = repository.commits;
        }
        session.history.tokens += self.shape.turn.draw(&mut self.rng);
        let team = &self.teams[repository.team];
        let tail = Segment { id: self.rng.u64(..), tokens: self.shape.tail.draw(&mut self.rng) };
        Request {
            at: Duration::ZERO,
            tenant: team.tenant.clone(),
            segments: [&[team.system_prompt], &session.files[..], &[session.history, tail]]
                .concat(),
            output_tokens: self.shape.answer.draw(&mut self.rng),
            zone: None,
        }
    }
}

fn length(segments: &[Segment]) -> u32 {
    segments.iter().map(|segment| segment.tokens).sum()
}

/// The first `tokens` tokens of `segments`.
fn opening(segments: &[Segment], mut tokens: u32) -> Vec<Segment> {
    let cut = segments.iter().map_while(|segment| {
        let taken = segment.tokens.min(tokens);
        tokens -= taken;
        (taken > 0).then_some(Segment { id: segment.id, tokens: taken })
    });
    cut.collect()
}
