//! What every endpoint serves its requests with.

use std::sync::Arc;

use quillpath_core::model::ModelSpec;
use quillpath_prompt::Encoder;

use crate::{Api, Backend, Observer};

pub struct Service<B> {
    pub api: Arc<Api>,
    pub backend: Arc<B>,
    pub observer: Arc<dyn Observer>,
}

impl<B> Clone for Service<B> {
    fn clone(&self) -> Self {
        Self {
            api: self.api.clone(),
            backend: self.backend.clone(),
            observer: self.observer.clone(),
        }
    }
}

impl<B: Backend> Service<B> {
    pub fn encoder(&self, model: &ModelSpec) -> Encoder {
        self.api.tokenizers.of(model, self.backend.catalog(model).as_deref(), &self.backend.names())
    }
}
