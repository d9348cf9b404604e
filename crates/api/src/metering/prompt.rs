//! Where a request's prompt came from, and what was computed for it on the way.

use quillpath_core::wire::{EarlierTries, EngineUsage, TokenSources};

use super::guess::Guess;
use super::meter::Meter;

#[derive(Default)]
pub struct PromptCount {
    /// As the answer's worker has given them.
    pub sources: TokenSources,
    /// They are only a prediction, until an engine gives its own counts.
    pub is_predicted: bool,
    /// The part of the meter's total that came with the answer, and so is among the sources.
    pub announced: u32,
    pub earlier: EarlierTries,
    /// Only if the request has a meter, and the router lacks its model's vocabulary.
    pub guess: Option<Box<Guess>>,
}

impl PromptCount {
    /// An engine's own counts replace the router's.
    pub fn correct(&mut self, usage: EngineUsage) {
        self.guess.iter_mut().for_each(|guess| guess.correct(usage.prompt));
        let mut predicted = self.sources.cached();
        if std::mem::take(&mut self.is_predicted) {
            self.earlier = self.earlier.rescaled(predicted + self.sources.computed, usage.prompt);
            predicted = self.in_models_tokens(predicted);
        }
        self.sources = self.sources.with_counts(usage.prompt, usage.cached.unwrap_or(predicted));
    }

    fn in_models_tokens(&self, tokens: u32) -> u32 {
        self.guess.as_ref().map_or(tokens, |guess| guess.convert(tokens))
    }

    /// Whether there is work to charge for that an engine has yet to be asked to count.
    pub fn needs_engine(&self, meter: &Meter) -> bool {
        let has_work = meter.computed() > 0 || self.sources != TokenSources::default();
        has_work && self.guess.as_ref().is_some_and(|guess| !guess.is_settled())
    }

    pub async fn ask_engine(&mut self, meter: &Meter) {
        if self.needs_engine(meter)
            && let Some(guess) = &mut self.guess
        {
            guess.settle().await;
        }
    }

    /// The answer's sources, and what other workers than its own have computed.
    pub fn total(&self, meter: &Meter) -> TokenSources {
        let elsewhere = meter.computed().saturating_sub(self.announced);
        let elsewhere =
            if self.is_predicted { elsewhere } else { self.in_models_tokens(elsewhere) };
        let recounted = self.earlier.recount(self.sources);
        let computed = recounted.computed.max(self.sources.computed.saturating_add(elsewhere));
        let TokenSources { fast, peer, store, .. } = recounted;
        let [fast, peer, store, computed] = [fast, peer, store, computed]
            .map(|it| if self.is_predicted { self.in_models_tokens(it) } else { it });
        TokenSources { fast, peer, store, computed }
    }
}
