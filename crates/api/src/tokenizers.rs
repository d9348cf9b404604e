//! Which tokeniser a router uses for each model.
//!
//! A stand-in has whichever the flags give. An engine has its own, so a folder is used for it only as
//! far as the engine's [`Sample`] bears it out. Otherwise the embedded vocabulary makes the keys, and
//! nothing is concluded from its counts or its template.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use parking_lot::RwLock;
use quillpath_core::catalog::Catalog;
use quillpath_core::ledger::{Retired, TokenizerId};
use quillpath_core::model::ModelSpec;
use quillpath_core::names::{Names, Standing};
use quillpath_core::offer::Sample;
use quillpath_prompt::{Encoder, Likeness, Tokenizer};

use crate::Backend;
use crate::wording::dialect;

const SEARCH_INTERVAL: Duration = Duration::from_millis(100);

pub struct Tokenizers {
    /// All others share its memo.
    embedded: Encoder,
    /// From `--tokenizer`, which does not say whose it is.
    general: Option<Encoder>,
    /// From `--model-tokenizer`.
    named: Vec<(String, Encoder)>,
    /// Where engines have said that theirs are.
    found: RwLock<Vec<Encoder>>,
    verdicts: RwLock<BTreeMap<TokenizerId, BTreeMap<Arc<Sample>, Likeness>>>,
}

impl Tokenizers {
    pub fn load(
        general: Option<&Path>,
        named: &[(String, PathBuf)],
        memo_bytes: usize,
    ) -> anyhow::Result<Self> {
        let embedded = Encoder::new(Tokenizer::load(None)?.into(), memo_bytes);
        let load = |folder: &Path| anyhow::Ok(embedded.with(Tokenizer::load(Some(folder))?.into()));
        let named = named.iter().map(|(model, folder)| Ok((model.clone(), load(folder)?)));
        Ok(Self {
            general: general.map(load).transpose()?,
            named: named.collect::<anyhow::Result<_>>()?,
            embedded,
            found: RwLock::default(),
            verdicts: RwLock::default(),
        })
    }

    pub fn resize_memo(&self, bytes: usize) {
        self.embedded.resize_memo(bytes);
    }

    fn named(&self, model: &str) -> Option<&Encoder> {
        self.named.iter().find(|(name, _)| name == model).map(|(_, it)| it)
    }

    /// That of a stand-in.
    pub fn given(&self, model: &str) -> &Encoder {
        self.named(model).or(self.general.as_ref()).unwrap_or(&self.embedded)
    }

    pub fn of(&self, model: &ModelSpec, catalog: Option<&Catalog>, names: &Names) -> Encoder {
        if !model.is_engine() {
            return self.given(&model.name).clone();
        }
        let samples = catalog.map_or(&[][..], |it| &it.samples);
        let least = |it: &&Encoder, least| self.likeness(it, samples) >= least;
        let named = self.named(&model.name).filter(|it| least(it, Likeness::Unknown));
        let general = || {
            self.general.as_ref().filter(|it| {
                least(it, Likeness::Same)
                    || least(it, Likeness::Unknown) && has_one_engine_model(names)
            })
        };
        // Requests are fitted to its template, and nobody has said that the versions share one.
        let suits_all = |it: &&Encoder| {
            !samples.is_empty()
                && samples.chunks(1).all(|one| self.likeness(it, one) == Likeness::Same)
        };
        let found = || self.found.read().iter().find(suits_all).cloned();
        named.or_else(general).cloned().or_else(found).unwrap_or_else(|| self.embedded.clone())
    }

    /// Why the model's own flag is not followed, if it is not.
    pub fn objection(
        &self,
        model: &ModelSpec,
        catalog: Option<&Catalog>,
        names: &Names,
    ) -> Option<String> {
        let (name, is_only) = (&model.name, has_one_engine_model(names));
        let flagged = self.named(name).or(self.general.as_ref().filter(|_| is_only))?;
        let flag = if self.named(name).is_some() { "--model-tokenizer" } else { "--tokenizer" };
        (self.likeness(flagged, &catalog?.samples) == Likeness::OtherVocabulary).then(|| {
            format!("The {flag} of {name} is not used, since its engines give other tokens.")
        })
    }

    /// With the engine that is most like it, of those that tell. Versions of a model may differ.
    fn likeness(&self, encoder: &Encoder, samples: &[Arc<Sample>]) -> Likeness {
        let tokenizer = encoder.tokenizer();
        let compare = |sample: &Arc<Sample>| {
            let known =
                self.verdicts.read().get(&tokenizer.id).and_then(|it| it.get(sample).copied());
            known.unwrap_or_else(|| {
                let likeness = tokenizer.likeness(sample, dialect(sample.kind));
                self.verdicts
                    .write()
                    .entry(tokenizer.id)
                    .or_default()
                    .insert(sample.clone(), likeness);
                likeness
            })
        };
        samples
            .iter()
            .filter(|it| it.text.is_some())
            .map(compare)
            .max()
            .unwrap_or(Likeness::Unknown)
    }

    /// Looks once for the tokeniser that each engine names, if its model has none.
    pub async fn search<T>(&self, backend: &impl Backend) -> T {
        let mut tried = BTreeSet::new();
        loop {
            let names = backend.names();
            for served in names.models(Standing::Present) {
                let catalog = backend.catalog(&served.model).unwrap_or_default();
                for sample in &catalog.samples {
                    if self.of(&served.model, Some(&catalog), &names).tokenizer().is_embedded()
                        && tried.insert(sample.clone())
                    {
                        let (model, sample) = (served.name.clone(), sample.clone());
                        let found =
                            tokio::task::spawn_blocking(move || find(&model, &sample)).await;
                        let found = found.ok().flatten().map(|it| self.embedded.with(it.into()));
                        self.found.write().extend(found);
                    }
                }
            }
            tokio::time::sleep(SEARCH_INTERVAL).await;
        }
    }

    pub fn memo_bytes(&self) -> usize {
        self.embedded.memo_bytes()
    }

    pub fn retire(&self, retired: &Retired) {
        self.embedded.retire(retired);
    }
}

/// Models that have gone count too, since the flag may have been meant for one of them.
fn has_one_engine_model(names: &Names) -> bool {
    names.models(Standing::Withdrawn).filter(|it| it.model.is_engine()).count() == 1
}

/// The engine may be on another host, where the same path holds other files.
fn find(model: &str, sample: &Sample) -> Option<Tokenizer> {
    let source = sample.source.as_deref()?;
    let folders = [PathBuf::from(source)].into_iter().chain(downloads(source));
    folders.filter(|it| it.join("tokenizer.json").is_file()).find_map(|folder| {
        let loaded =
            Tokenizer::load(Some(&folder)).inspect_err(|it| tracing::warn!("{it:#}")).ok()?;
        let (folder, is_same) =
            (folder.display(), loaded.likeness(sample, dialect(sample.kind)) == Likeness::Same);
        match is_same {
            true => tracing::info!("found the tokeniser of `{model}` in {folder}"),
            false => {
                tracing::info!("the engine of `{model}` gives other tokens than {folder} does")
            }
        }
        is_same.then_some(loaded)
    })
}

/// The revisions of a repository that Hugging Face's library has downloaded to this host.
fn downloads(repository: &str) -> impl Iterator<Item = PathBuf> {
    let under = |name, path| env::var_os(name).map(|it| PathBuf::from(it).join(path));
    let cache = under("HF_HUB_CACHE", "")
        .or_else(|| under("HF_HOME", "hub"))
        .or_else(|| under("XDG_CACHE_HOME", "huggingface/hub"))
        .or_else(|| under("HOME", ".cache/huggingface/hub"));
    let snapshots = format!("models--{}/snapshots", repository.replace('/', "--"));
    let entries = cache.and_then(|it| fs::read_dir(it.join(snapshots)).ok());
    entries.into_iter().flatten().flatten().map(|it| it.path())
}
