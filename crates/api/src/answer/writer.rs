//! Writes an answer's blocks in a format, whole or as events.

use super::flow::Step;
use crate::Outcome;
use crate::error::ApiError;
use crate::format::{Block, Ending, Format, Sink, Usage};

pub struct Writer {
    pub format: Box<dyn Format>,
    pub out: Sink,
    /// The answer so far, if it is not streamed.
    blocks: Option<Vec<(Block, String)>>,
}

impl Writer {
    pub fn whole(format: Box<dyn Format>) -> Self {
        Self { format, out: Sink::default(), blocks: Some(Vec::new()) }
    }

    pub fn stream(mut format: Box<dyn Format>, mut out: Sink, usage: Usage) -> Self {
        format.open(&mut out, usage);
        Self { format, out, blocks: None }
    }

    pub fn is_streamed(&self) -> bool {
        self.blocks.is_none()
    }

    pub fn block(&mut self, block: Block) {
        match &mut self.blocks {
            Some(blocks) => blocks.push((block, String::new())),
            None => self.format.block(&mut self.out, block),
        }
    }

    pub fn delta(&mut self, text: &str) {
        match &mut self.blocks {
            Some(blocks) => blocks.last_mut().expect("a delta follows its block").1.push_str(text),
            None => self.format.delta(&mut self.out, text),
        }
    }

    pub fn ping(&mut self) {
        if self.is_streamed() {
            self.format.ping(&mut self.out);
        }
    }

    pub fn end(&mut self, ending: &Ending) -> Step {
        match &mut self.blocks {
            Some(blocks) => _ = self.out.swap(self.format.whole(std::mem::take(blocks), ending)),
            None => self.format.close(&mut self.out, ending),
        }
        Step::End(Outcome::Answered)
    }

    pub fn fail(&mut self, error: &ApiError) {
        self.format.fail(&mut self.out, error);
    }
}
