//! From a request to its block keys.

use std::sync::Arc;

use quillpath_core::model::ModelSpec;
use quillpath_core::{BlockKey, Namespace};

use crate::{BadRequest, Body, Prompt, Tokenizer};

/// Work on more bytes than this takes over about 0.2 ms.
const LIGHT_BYTES: usize = 24 * 1024;

/// Makes [`Prompt`]s with one tokeniser. Clones are cheap.
#[derive(Clone)]
pub struct Encoder {
    tokenizer: Arc<Tokenizer>,
}

impl Encoder {
    pub fn new(tokenizer: Arc<Tokenizer>, _memo_bytes: usize) -> Self {
        Self { tokenizer }
    }

    pub fn tokenizer(&self) -> &Arc<Tokenizer> {
        &self.tokenizer
    }

    /// Does all the work on this thread.
    pub fn prompt(
        &self,
        body: &Body,
        model: &ModelSpec,
        namespace: &Namespace,
    ) -> Result<Prompt, BadRequest> {
        self.begin(body, model, namespace)?.finish()
    }

    /// Does the cheap part of the work, so that the caller can choose a thread for the rest.
    pub fn begin(
        &self,
        body: &Body,
        model: &ModelSpec,
        namespace: &Namespace,
    ) -> Result<Pending, BadRequest> {
        Ok(Pending { encoder: self.clone(), body: body.clone(), root: namespace.root(model) })
    }
}

/// A prompt that is yet to be tokenised.
pub struct Pending {
    encoder: Encoder,
    body: Body,
    root: BlockKey,
}

impl Pending {
    /// Whether finishing would hold up the other requests of an I/O thread.
    pub fn is_heavy(&self) -> bool {
        self.body.bytes.len() > LIGHT_BYTES
    }

    pub fn finish(self) -> Result<Prompt, BadRequest> {
        let tokens = self.encoder.tokenizer.encode(&self.body)?;
        BadRequest::check_length(tokens.len())?;
        Ok(Prompt::from_tokens(self.root, tokens))
    }
}
