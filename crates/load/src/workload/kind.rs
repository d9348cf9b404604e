//! The built-in workloads, as numbers.

use std::fmt;

use clap::ValueEnum;

use super::draw::Length;
use super::population::{LARGEST_REPOSITORY, SYSTEM_PROMPT};

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Kind {
    /// Editor traffic: short turns on shared repositories, and now and then a cold one
    Steady,
    /// Conversations that grow by tool output, with prompts of about 60,000 tokens
    Agents,
    /// Agents with prompts of 90,000 tokens and answers of 530; give the workers --decode-tokens-per-s 50
    LongAgents,
    /// Steady, but in the middle third a crowd on one new repository sends half of all requests
    FlashCrowd,
    /// Steady, but a third of the way in, commits and a new system prompt invalidate prefixes
    Invalidation,
    /// Editor traffic on repositories that add up to three times the fleet's fast memory
    WorkingSet,
    /// Working-set, but each user pauses until most of the others have had a turn
    Returning,
    /// Steady, but in the middle third one tenant adds a third more requests, with long tails
    NoisyTenant,
    /// Steady with answers of 200 tokens; give the workers --decode-tokens-per-s 50
    LongAnswers,
    /// Every request opens with the same 36,000 tokens
    HotPrefix,
    /// Steady, plus one tenant that adds a tenth more requests, each long and unique
    Flood,
}

impl fmt::Display for Kind {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(self.to_possible_value().expect("no kind is hidden").get_name())
    }
}

/// Populations are for one worker of 200,000 blocks.
#[derive(Clone, Copy)]
pub(super) struct Shape {
    pub tenants: f64,
    pub repositories: f64,
    pub users: f64,
    pub smallest_repository: u32,
    /// The share of sessions that use only a repository's first part.
    pub partial_share: f64,
    /// The share of requests that open a repository which nobody has seen.
    pub cold_share: f64,
    /// What a turn adds to its session's history, for later turns to build on.
    pub turn: Length,
    /// What follows the history in one request only, such as the text around the cursor.
    pub tail: Length,
    /// A session ends when its history reaches between a third of this and all of it.
    pub longest_history: u32,
    pub answer: Length,
    /// How long a user waits for each token of an answer, before the next turn.
    pub seconds_a_token: f64,
    /// Users take turns, and are not drawn at random.
    pub takes_turns: bool,
}

pub(super) const NOISY_TAIL: Length = Length { median: 500, longest: 8_000 };

const EDITOR: Shape = Shape {
    tenants: 0.83,
    repositories: 21.0,
    users: 83.0,
    smallest_repository: 18_000,
    partial_share: 0.25,
    cold_share: 0.007,
    turn: Length { median: 110, longest: 2_000 },
    tail: Length { median: 70, longest: 1_500 },
    longest_history: 4_500,
    answer: Length { median: 16, longest: 64 },
    seconds_a_token: 0.0,
    takes_turns: false,
};

impl Kind {
    /// Whether the middle of a step differs from its ends.
    pub fn has_burst(self) -> bool {
        matches!(self, Self::FlashCrowd | Self::Invalidation | Self::NoisyTenant)
    }

    /// The length of a search's short steps, as a share of a whole one. A burst takes a third of a
    /// step, and needs longer to show its effect.
    pub fn short_step_share(self) -> f64 {
        if self.has_burst() { 0.4 } else { 0.2 }
    }

    pub fn longest_prompt(self) -> u32 {
        let Shape { longest_history, turn, tail, .. } = self.shape();
        let tail = if self == Self::NoisyTenant { NOISY_TAIL } else { tail };
        SYSTEM_PROMPT + LARGEST_REPOSITORY + longest_history + turn.longest + tail.longest
    }

    pub(super) fn shape(self) -> Shape {
        match self {
            Self::Agents => Shape {
                repositories: 10.0,
                users: 25.0,
                turn: Length { median: 1_000, longest: 12_000 },
                longest_history: 90_000,
                ..EDITOR
            },
            Self::LongAgents => Shape {
                users: 80.0,
                longest_history: 175_000,
                answer: Length { median: 355, longest: 8_000 },
                seconds_a_token: 0.02,
                ..Self::Agents.shape()
            },
            // 400 repositories of 24,000 tokens are three times 200,000 blocks.
            Self::WorkingSet => {
                Shape { repositories: 400.0, users: 400.0, partial_share: 0.0, ..EDITOR }
            }
            Self::Returning => Shape { takes_turns: true, ..Self::WorkingSet.shape() },
            Self::LongAnswers => {
                Shape { answer: Length { median: u32::MAX, longest: 200 }, ..EDITOR }
            }
            // Longer tails replace the cold repositories, so that the ceiling equals steady's.
            Self::HotPrefix => Shape {
                tenants: 0.0,
                repositories: 0.0,
                smallest_repository: LARGEST_REPOSITORY,
                partial_share: 0.0,
                cold_share: 0.0,
                tail: Length { median: 185, longest: 3_000 },
                ..EDITOR
            },
            _ => EDITOR,
        }
    }
}
