//! The endpoints that answer, and the format of each.

use quillpath_prompt::Kind;

use super::{Envelope, Format, completions, messages, responses};

/// The endpoints that answer. Event ids depend on their order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    Completion,
    Chat,
    Messages,
    Responses,
}

impl Shape {
    pub const ALL: [Self; 4] = [Self::Completion, Self::Chat, Self::Messages, Self::Responses];

    pub fn kind(self) -> Kind {
        match self {
            Self::Completion => Kind::Completion,
            Self::Chat => Kind::Chat,
            Self::Messages => Kind::Messages,
            Self::Responses => Kind::Responses,
        }
    }

    pub fn path(self) -> &'static str {
        match self {
            Self::Completion => "/v1/completions",
            Self::Chat => "/v1/chat/completions",
            Self::Messages => "/v1/messages",
            Self::Responses => "/v1/responses",
        }
    }

    /// What an engine is asked in its place. Engines' own versions of the newer two differ in how
    /// they render a prompt, and some ignore the salt that keeps tenants apart.
    pub fn at_engine(self) -> Self {
        if self == Self::Completion { self } else { Self::Chat }
    }

    /// Whether a stream's last events repeat its whole text.
    pub fn repeats_text(self) -> bool {
        self == Self::Responses
    }

    pub fn format(self, envelope: Envelope) -> Box<dyn Format> {
        match self {
            Self::Completion | Self::Chat => {
                Box::new(completions::Completions::new(self == Self::Chat, envelope))
            }
            Self::Messages => Box::new(messages::Messages::new(envelope)),
            Self::Responses => Box::new(responses::Responses::new(envelope)),
        }
    }
}
