//! The engines' API key, which may change while they run or as each is replaced.

use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use hyper::header::HeaderValue;
use tokio::task::spawn_blocking;

#[derive(Clone)]
pub struct Key {
    file: Arc<Path>,
    pub(super) header: HeaderValue,
}

impl Key {
    pub fn read(file: &Path) -> anyhow::Result<Self> {
        let key = std::fs::read_to_string(file)
            .with_context(|| format!("cannot read --engine-key-file {}", file.display()))?;
        let header = format!("Bearer {}", key.trim_start_matches('\u{feff}').trim());
        let header = header.try_into().context("--engine-key-file must hold one line of text")?;
        Ok(Self { file: file.into(), header })
    }

    /// The key that its file holds now, if that is another.
    pub(super) async fn successor(&self) -> Option<Self> {
        let file = self.file.clone();
        let key = spawn_blocking(move || Self::read(&file)).await.ok()?.ok()?;
        (key.header != self.header).then_some(key)
    }
}
