//! A decoder's side of vLLM's NIXL connector, for timing only.
//!
//! It makes the prompt's blocks itself, and takes as long as a copy from a peer would over its one
//! inbound link. No prefiller pins anything, and no ticket is checked.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use quillpath_core::BLOCK_TOKENS;
use quillpath_core::model::ModelSpec;
use quillpath_core::wire::Paces;

use super::{Connector, PAGE_BLOCKS, PAGE_TOKENS, Pool, Request};

pub struct Nixl {
    model: ModelSpec,
    arrivals: HashMap<u64, Instant>,
    free_at: Instant,
}

impl Nixl {
    pub fn new(model: ModelSpec) -> Self {
        Self { model, arrivals: HashMap::new(), free_at: Instant::now() }
    }
}

impl Connector for Nixl {
    fn is_loading(&mut self, request: &Request) -> bool {
        self.arrivals.get(&request.id).is_some_and(|&at| Instant::now() < at)
    }

    fn ask(&mut self, request: &Request, held: usize) -> bool {
        let has_ticket = request.transfer["do_remote_prefill"] == true && request.answered == 0;
        if has_ticket && !self.arrivals.contains_key(&request.id) {
            let seconds = Paces::stand_in(1.0).copy_s(request.tokens.len() - held * PAGE_TOKENS, 0);
            self.free_at = self.free_at.max(Instant::now()) + Duration::from_secs_f32(seconds);
            self.arrivals.insert(request.id, self.free_at);
        }
        self.is_loading(request)
    }

    fn begin(&mut self, request: &Request, held: usize) -> Vec<u8> {
        if self.arrivals.remove(&request.id).is_none() {
            return Vec::new();
        }
        let (mut link, mut bytes) = (self.model.first_link(&request.namespace), Vec::new());
        for tokens in request.tokens[..request.tokens.len() - 1].chunks_exact(BLOCK_TOKENS) {
            link = self.model.block(link, tokens, &mut bytes);
        }
        bytes.split_off(held * PAGE_BLOCKS * self.model.block_bytes as usize)
    }

    fn save(&mut self, _: &Request, _: &Pool) {}

    fn close(&mut self, request: &Request) {
        self.arrivals.remove(&request.id);
    }

    fn step(&mut self, _: &Pool) -> bool {
        false
    }
}
