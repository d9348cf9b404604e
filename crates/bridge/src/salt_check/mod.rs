//! Trying whether the engine, and any cache behind it, honours `cache_salt`.

mod backing;
mod watch;

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Context, ensure};
use quillpath_core::BLOCK_TOKENS;
use quillpath_core::offer::EngineKind;
use quillpath_engine::{SaltCheck, trial_salt};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::backing::Backing;
use super::Bridge;
use super::engine::Unsuccessful;
use super::health::TICK;
use quillpath_node::clock::now;

/// Two whole chunks of LMCache's, and then longer prompts for larger chunks and blocks.
const PROMPT_TOKENS: [u32; 3] = [600, 2400, 9600];
/// A bait is made longer while that would take no more than this.
const BAIT_TIME: Duration = Duration::from_secs(1);
/// Shared caches are written in the background.
const WRITE_TIME: Duration = Duration::from_secs(2);
/// A busy engine may evict a trial's prompt before its end.
const ATTEMPTS: usize = 3;
/// Trials are repeated after pauses that double between these.
const PAUSES: [Duration; 2] = [Duration::from_secs(4), Duration::from_secs(600)];
/// The repeats that come so close together that clients would feel each whole bait.
const EARLY_REPEATS: usize = 3;
/// A trial waits its turn in a full engine.
const PATIENCE: Duration = Duration::from_secs(120);

/// A prompt that the engine has computed, and the salt of its owner.
#[derive(Clone)]
pub struct Planted {
    pub salt: String,
    pub prompt: Vec<u32>,
    /// The salts of strangers who have computed its [head](Self::head), and nothing beyond.
    halfway: Vec<String>,
}

impl Planted {
    /// Chunks of any length that fits the prompt have an end at least a block beyond this.
    fn head(&self) -> &[u32] {
        &self.prompt[..(self.prompt.len() / 2).saturating_sub(BLOCK_TOKENS).max(1)]
    }
}

fn new_salt() -> String {
    trial_salt(fastrand::u64(..))
}

fn random_tokens(count: usize) -> impl Iterator<Item = u32> {
    (0..count).map(|_| fastrand::u32(32..256))
}

/// A few tokens may be the engine's own opening ones.
pub fn is_hit(tokens: u32) -> bool {
    tokens as usize >= BLOCK_TOKENS
}

impl Bridge {
    /// Tries each run of the engine before it gets requests, and now and then afterwards.
    pub(super) async fn check_salts(&self) {
        tokio::join!(self.try_each_run(), self.watch_process());
    }

    async fn try_each_run(&self) {
        let (mut has_warned, mut bait) = (false, None);
        loop {
            while !*self.is_up.borrow() || self.state.lock().pulse.declines() {
                sleep(TICK).await;
            }
            tokio::select! {
                biased;
                () = self.signals.replaced.notified() => {}
                Err(error) = self.try_salts(&mut bait) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!("cannot try the engine's salts yet: {error:#}");
                    }
                    sleep(Duration::from_millis(500)).await;
                }
            }
        }
    }

    /// `bait` is a prompt that has lain in the engine without leaking, if it has passed.
    async fn try_salts(&self, bait: &mut Option<Planted>) -> anyhow::Result<Infallible> {
        // Asking for the bait caches it, so it is kept only once it has hit.
        let finding = match bait.take() {
            Some(old) if is_hit(self.hit(&old.salt, &old.prompt).await?) => {
                let old = bait.insert(old);
                let finding = if self.leaks(old).await? {
                    SaltCheck::Ignored
                } else if self.trusted_backing().await?.is_none() {
                    SaltCheck::Backed
                } else {
                    self.prove(None).await?
                };
                bait.take_if(|_| finding != SaltCheck::Honoured);
                finding
            }
            _ => {
                let was_never_backed = self.state.lock().was_never_backed;
                let finding = self.examine(bait).await?;
                // Earlier prompts then lay only in the cache of a process that kept them apart.
                let isolation = &mut self.state.lock().isolation;
                let is_new = isolation.check() == SaltCheck::Pending;
                if was_never_backed && is_new && finding != SaltCheck::Honoured {
                    isolation.unmix();
                }
                finding
            }
        };
        // A full engine proves nothing, and that verdict would turn every tenant away for good.
        let waits = self.change(|state| state.is_retried && state.isolation.is_mixed());
        ensure!(
            !waits || finding != SaltCheck::Unproven,
            "it loses a prompt at once, or reports no hits. Requests wait until it passes again"
        );
        self.record(finding);
        let mut pause = PAUSES[0];
        loop {
            self.await_next_trial(Instant::now() + pause).await;
            pause = PAUSES[1].min(2 * pause);
            let check = self.state.lock().isolation.check();
            let finding = match bait {
                _ if check == SaltCheck::Ignored => self.plant().await.map(|_| check)?,
                Some(bait) => self.repeat(bait).await?,
                None => self.examine(bait).await?,
            };
            self.record(finding);
        }
    }

    /// Looks again at an engine that has passed. Whatever a stranger misses holds up clients'
    /// requests, so it is one who is already halfway, while any is left.
    async fn repeat(&self, bait: &mut Planted) -> anyhow::Result<SaltCheck> {
        if let Some(salt) = bait.halfway.pop() {
            let hit = self.hit(&salt, &bait.prompt).await?;
            if is_hit(hit.saturating_sub(bait.head().len() as u32)) {
                return Ok(SaltCheck::Ignored);
            } else if is_hit(hit) {
                // Only the process that passed has the stranger's half and shows it no more.
                return Ok(SaltCheck::Honoured);
            }
        } else if self.leaks(bait).await? {
            return Ok(SaltCheck::Ignored);
        }
        self.prove(None).await
    }

    /// The whole trial, for an engine of which nothing is known.
    async fn examine(&self, kept: &mut Option<Planted>) -> anyhow::Result<SaltCheck> {
        let (kind, check) = self.change(|state| (state.listing.kind, state.isolation.check()));
        // This also times the engine.
        let planted = self.plant().await?;
        if check == SaltCheck::Pending {
            // Neither of its two prompts marks a place in the engine's queue.
            let _both = [(); 2].map(|()| self.count_own(PROMPT_TOKENS[0] as usize));
            self.try_passing(&new_salt()).await;
        }
        // It reads no salt, and a stranger misses there whenever it is given another slot.
        if kind == EngineKind::LlamaCpp || check == SaltCheck::Ignored {
            return Ok(SaltCheck::Ignored);
        }
        let Some(planted) = planted else {
            return Ok(if check == SaltCheck::Backed { check } else { SaltCheck::Unproven });
        };
        let Some(backing) = self.trusted_backing().await? else { return Ok(SaltCheck::Backed) };
        let mut bait = planted.clone();
        if backing != Backing::Sound {
            bait = self.plant_bait().await?;
            let written = Instant::now() + WRITE_TIME;
            while check == SaltCheck::Pending
                && bait.halfway.len() < EARLY_REPEATS
                && Instant::now() < written
            {
                let salt = new_salt();
                self.hit(&salt, bait.head()).await?;
                bait.halfway.push(salt);
            }
            sleep_until(written).await;
            if self.leaks(&bait).await? {
                return Ok(SaltCheck::Ignored);
            }
        }
        let finding = self.prove(Some(planted)).await?;
        *kept = (finding == SaltCheck::Honoured).then_some(bait);
        Ok(finding)
    }

    /// What lies behind the engine, unless that rules out a pass. An error says nothing either way.
    async fn trusted_backing(&self) -> anyhow::Result<Option<Backing>> {
        let (kind, check) = self.change(|state| (state.listing.kind, state.isolation.check()));
        let backing = timeout(PATIENCE, self.backing(kind)).await.context("no answer").flatten();
        let is_trusted = self.args.trust_engine_cache;
        let backing = if is_trusted { backing.unwrap_or(Backing::Unknown) } else { backing? };
        let is_doubted = backing != Backing::Sound && !is_trusted;
        self.change(|state| {
            state.was_never_backed &= backing == Backing::Sound;
            state.isolation.rely_on_salt(is_doubted && self.args.weights_version.is_some());
        });
        Ok(match backing {
            _ if is_trusted => Some(backing),
            Backing::Foreign => None,
            Backing::Unknown if check == SaltCheck::Backed => None,
            backing => Some(backing),
        })
    }

    /// A miss proves something only if the prompt was cached at the time. So the owner extends its
    /// prompt, a stranger sends the opening, and the owner must then hit beyond that. The opening
    /// itself could be the stranger's copy.
    async fn prove(&self, mut planted: Option<Planted>) -> anyhow::Result<SaltCheck> {
        for _ in 0..ATTEMPTS {
            let opening = if planted.is_some() { planted.take() } else { self.plant().await? };
            let Some(opening) = opening else { break };
            let shared = opening.prompt.len();
            let longer =
                Vec::from_iter(opening.prompt.iter().copied().chain(random_tokens(shared)));
            self.hit(&opening.salt, &longer).await?;
            if self.leaks(&opening).await? {
                return Ok(SaltCheck::Ignored);
            } else if self.hit(&opening.salt, &longer).await? as usize >= shared + BLOCK_TOKENS {
                return Ok(SaltCheck::Honoured);
            }
        }
        Ok(SaltCheck::Unproven)
    }

    async fn leaks(&self, planted: &Planted) -> anyhow::Result<bool> {
        self.hit(&new_salt(), &planted.prompt).await.map(is_hit)
    }

    /// The shortest prompt that hits when its owner repeats it, if any does.
    async fn plant(&self) -> anyhow::Result<Option<Planted>> {
        for tokens in self.prompt_lengths(2) {
            let planted = self.compute(tokens).await?;
            match self.reported_hit(&planted.salt, &planted.prompt).await? {
                Some(hit) if is_hit(hit) => {
                    self.state.lock().keepsake.get_or_insert_with(|| planted.clone());
                    return Ok(Some(planted));
                }
                Some(_) => {}
                None => break,
            }
        }
        Ok(None)
    }

    /// The longest prompt that is quick to compute, and has at least a chunk of 2,048 tokens.
    async fn plant_bait(&self) -> anyhow::Result<Planted> {
        let mut lengths = self.prompt_lengths(1).into_iter().rev();
        let longest = lengths.next().unwrap_or(1);
        if let Some(shorter) = lengths.next().filter(|_| longest > PROMPT_TOKENS[1]) {
            let (sent, planted) = (Instant::now(), self.compute(shorter).await?);
            if sent.elapsed() * longest > BAIT_TIME * shorter {
                return Ok(planted);
            }
        }
        self.compute(longest).await
    }

    /// Those of [`PROMPT_TOKENS`], cut so that so many `times` each fit the engine's window.
    fn prompt_lengths(&self, times: u32) -> Vec<u32> {
        let state = self.state.lock();
        let limits = [state.listing.window, state.refused_tokens.map(|tokens| tokens / 2)];
        let window = limits.into_iter().flatten().min().unwrap_or(u32::MAX);
        let longest = (window.saturating_sub(BLOCK_TOKENS as u32) / times).max(1);
        let mut lengths = PROMPT_TOKENS.map(|tokens| tokens.min(longest)).to_vec();
        lengths.dedup();
        lengths
    }

    async fn compute(&self, tokens: u32) -> anyhow::Result<Planted> {
        let prompt = random_tokens(tokens as usize).collect();
        let planted = Planted { salt: new_salt(), prompt, halfway: Vec::new() };
        self.hit(&planted.salt, &planted.prompt).await?;
        Ok(planted)
    }

    /// A trial also times the engine, so one comes early if that is in doubt.
    async fn await_next_trial(&self, due: Instant) {
        loop {
            sleep(PAUSES[0]).await;
            let state = self.state.lock();
            let check = state.isolation.check();
            // Nothing can undo this verdict, and each trial displaces a prompt in llama.cpp.
            let is_final = check == SaltCheck::Ignored;
            // It connects only once it has read the weights.
            let has_old_plugin = self.mover.as_ref().is_some_and(|it| it.has_old_plugin());
            let is_due = Instant::now() >= due && !is_final;
            let is_wanted = match state.jobs.is_empty() {
                true if self.args.let_engine_idle => false,
                is_idle => is_due || is_idle && state.queue.doubts_rate(),
            };
            if is_wanted || has_old_plugin && check == SaltCheck::Backed {
                return;
            }
        }
    }

    /// The tokens of a prompt that the engine found cached. Older ones leave out a count of zero.
    async fn hit(&self, salt: &str, prompt: &[u32]) -> anyhow::Result<u32> {
        Ok(self.reported_hit(salt, prompt).await?.unwrap_or(0))
    }

    async fn reported_hit(&self, salt: &str, prompt: &[u32]) -> anyhow::Result<Option<u32>> {
        let send = async |prompt| {
            timeout(PATIENCE, self.time_prefill(Some(salt), prompt)).await.context("no answer")?
        };
        self.state.lock().queue.begin_trial(now(), prompt.len() as u32);
        let reply = send(prompt).await;
        self.state.lock().queue.end_trial();
        // Not every engine tells its window. If it takes one token, the length was at fault.
        if let Err(error) = &reply
            && matches!(Unsuccessful::refusal(error), Some(400 | 413 | 422))
            && send(&prompt[..1]).await.is_ok()
        {
            self.state.lock().refused_tokens = Some(prompt.len() as u32);
        }
        reply
    }

    /// The process that passed the trial may have gone.
    pub(super) fn doubt_trial(&self) {
        if self.state.lock().isolation.check() == SaltCheck::Honoured {
            tracing::info!("the engine may have been replaced, so its salts are tried again");
            self.try_again(true);
        }
    }

    fn record(&self, check: SaltCheck) {
        self.change(|state| {
            let before = state.isolation.check();
            state.isolation.record(check);
            state.is_retried = false;
            let tenant = state.isolation.only_tenant();
            match state.isolation.check() {
                now if now == before => {}
                SaltCheck::Ignored => tracing::warn!(
                    tenant,
                    "the engine, or a cache behind it, ignores cache_salt, so it serves one tenant \
                     only; --tenant says which"
                ),
                SaltCheck::Backed => tracing::warn!(
                    tenant,
                    "the engine has a cache behind it that may ignore cache_salt, so it serves one \
                     tenant only; give --trust-engine-cache if that cache keeps salts apart"
                ),
                SaltCheck::Unproven => tracing::warn!(
                    tenant,
                    "the engine reports no cache hits, or loses them at once, so it cannot show \
                     that it keeps tenants apart and serves one only; start vLLM with \
                     --enable-prompt-tokens-details or SGLang with --enable-cache-report"
                ),
                SaltCheck::Honoured | SaltCheck::Pending => {}
            }
            if before == SaltCheck::Pending {
                tracing::info!(model = self.model.name, "the engine is serving");
            }
        });
    }
}
