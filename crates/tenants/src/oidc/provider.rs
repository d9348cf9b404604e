//! Keeps one provider's signing keys up to date, and on disk for a restart during its outage.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use jsonwebtoken::jwk::{AlgorithmParameters, Jwk, PublicKeyUse};
use quillpath_node::ledger::unix_time;
use quillpath_node::state::{StateFile, on_own_thread};
use reqwest::redirect::Policy;
use reqwest::{Client, Url};
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tokio_util::task::AbortOnDropHandle;
use tracing::{info, warn};

use super::rule::is_loopback;
use crate::file::hash;

/// No token is judged by an older attempt, so a withdrawn key works for at most this long.
const LONGEST_USE: Duration = Duration::from_secs(60);
/// The next attempt then ends within [`LONGEST_USE`], so that only a pause makes tokens wait.
const REFRESH: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(5);
/// Anyone can send a token that names an unknown key, so the provider is asked no more often.
const LEAST_GAP: Duration = Duration::from_secs(1);
/// A provider that has taken the connection may only be slow.
const FETCH_TIME: Duration = Duration::from_secs(20);
/// A timer that is later than this shows that the router stood still, and not the provider.
const LATENESS: Duration = Duration::from_secs(2);
const CONNECT_TIME: Duration = Duration::from_secs(4);
const LOAD_TIME: Duration = Duration::from_secs(3);
const WAIT: Duration = Duration::from_secs(5);
const DISK_TIME: Duration = Duration::from_millis(500);
const SAVE_INTERVAL: Duration = Duration::from_secs(3600);
/// Tokens from before an outage have expired by then, so older keys would serve only a thief.
const LONGEST_OUTAGE: Duration = Duration::from_secs(24 * 3600);
const MOST_BYTES: usize = 1 << 20;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Keys {
    pub list: Arc<[Jwk]>,
    fetched_at: Duration,
}

#[derive(Clone, Default)]
pub struct Known {
    pub keys: Keys,
    /// When the last attempt that has ended began, and why it failed.
    tried_at: Option<Instant>,
    pub failure: Option<String>,
}

impl Known {
    fn is_recent(&self) -> bool {
        self.tried_at.is_some_and(|at| at.elapsed() < LONGEST_USE)
    }
}

/// The last attempt to get a provider's keys, whenever it is looked at.
pub struct Reading(watch::Receiver<Known>);

impl Reading {
    pub fn is_recent(&self) -> bool {
        self.0.borrow().is_recent()
    }
}

pub struct Provider {
    known: watch::Receiver<Known>,
    wanted: Arc<Notify>,
    _task: AbortOnDropHandle<()>,
}

impl Provider {
    /// It calls `changed` as its keys do.
    pub fn start(
        issuer: Arc<str>,
        folder: Option<&Path>,
        changed: impl Fn() + Send + 'static,
    ) -> Self {
        let name = format!("provider-{}.json", hex::encode(&hash(issuer.as_bytes())[..8]));
        let file = folder.map(|folder| StateFile::new(folder, &name));
        let ((sender, known), wanted) =
            (watch::channel(Known::default()), Arc::<Notify>::default());
        let task = tokio::spawn(refresh(issuer, file, sender, wanted.clone(), changed));
        Self { known, wanted, _task: AbortOnDropHandle::new(task) }
    }

    pub fn failure(&self) -> Option<String> {
        self.known.borrow().failure.clone()
    }

    pub fn reading(&self) -> Reading {
        Reading(self.known.clone())
    }

    /// Keys from before a start or a pause may have been withdrawn, so the provider is tried first.
    pub async fn known(&self) -> Option<Known> {
        self.when(Known::is_recent).await
    }

    /// What the provider says after now. So other tokens cannot use up a new key's turn.
    pub async fn ask(&self) -> Option<Known> {
        let now = Instant::now();
        self.wanted.notify_one();
        self.when(|it| it.tried_at >= Some(now)).await
    }

    async fn when(&self, is_ready: impl Fn(&Known) -> bool) -> Option<Known> {
        let mut known = self.known.clone();
        Some(timeout(WAIT, known.wait_for(is_ready)).await.ok()?.ok()?.clone())
    }
}

async fn refresh(
    issuer: Arc<str>,
    file: Option<StateFile>,
    known: watch::Sender<Known>,
    wanted: Arc<Notify>,
    changed: impl Fn(),
) {
    let own = file.clone();
    let loading = timeout(LOAD_TIME, on_own_thread(move || own?.peek::<Keys>()));
    let mut saved = loading.await.ok().and_then(Result::ok).flatten().unwrap_or_default();
    let (mut keys, mut client) = (saved.clone(), None);
    loop {
        let began = Instant::now();
        let fetched = timeout(FETCH_TIME, fetch(&issuer, &mut client)).await;
        if began.elapsed() > FETCH_TIME + LATENESS {
            continue;
        }
        let failure = match fetched.context("it does not answer").flatten() {
            Ok(list) => {
                keys = Keys { list, fetched_at: unix_time() };
                None
            }
            Err(error) => Some(format!("{error:#}")),
        };
        if unix_time().saturating_sub(keys.fetched_at) > LONGEST_OUTAGE {
            keys.list = Arc::default();
        }
        let is_due = keys.list != saved.list || keys.fetched_at > saved.fetched_at + SAVE_INTERVAL;
        if let Some(file) = file.as_ref().filter(|_| is_due && failure.is_none()) {
            match timeout(DISK_TIME, file.save_in_background(keys.clone())).await {
                Ok(Err(error)) => warn!("a restart will need {issuer}: {error:#}"),
                _ => saved = keys.clone(),
            }
        }
        let now = Known { keys: keys.clone(), tried_at: Some(began), failure: failure.clone() };
        let is_changed = known.borrow().keys.list != keys.list;
        if is_changed {
            // Or the new attempt would vouch, for a moment, for tokens that the old keys passed.
            changed();
        }
        let before = known.send_replace(now);
        if is_changed {
            changed();
            info!(keys = keys.list.len(), "has new signing keys of {issuer}");
        }
        if let (None, Some(failure)) = (before.failure, &failure) {
            warn!("cannot get the signing keys of {issuer}: {failure}");
        }
        sleep_until(began + LEAST_GAP).await;
        let pause = if failure.is_some() { RETRY } else { REFRESH };
        _ = timeout_at(began + pause, wanted.notified()).await;
    }
}

async fn fetch(issuer: &str, client: &mut Option<Client>) -> Result<Arc<[Jwk]>> {
    let base = issuer.trim_end_matches('/');
    let address = Url::parse(&format!("{base}/.well-known/openid-configuration"))?;
    let (is_local, is_plain) = (is_loopback(&address), address.scheme() == "http");
    let client = match client {
        Some(client) => client,
        None => {
            // An idle connection may have been dropped without a word since the last refresh.
            let mut builder = Client::builder().redirect(Policy::none()).pool_max_idle_per_host(0);
            builder = builder.connect_timeout(CONNECT_TIME);
            builder = if is_local { builder.no_proxy() } else { builder };
            builder = if is_plain { builder.tls_certs_only([]) } else { builder };
            // That reads the system's certificates.
            client.insert(on_own_thread(|| builder.build()).await??)
        }
    };
    let settings = get(client, address).await?;
    ensure!(
        settings["issuer"] == issuer,
        "it calls itself {:.200}",
        settings["issuer"].to_string()
    );
    let address = Url::parse(settings["jwks_uri"].as_str().context("it names no `jwks_uri`")?)?;
    let is_secure = address.scheme() == "https" || is_local && is_loopback(&address);
    ensure!(is_secure, "its `jwks_uri` is not https://");
    let set = get(client, address).await?;
    // An empty list is an answer too: every key has been withdrawn.
    let keys = set["keys"].as_array().context("its `jwks_uri` has no list of `keys`")?;
    Ok(keys.iter().flat_map(Jwk::deserialize).filter(is_for_signatures).collect())
}

/// A shared secret that is published would let anyone sign.
fn is_for_signatures(key: &Jwk) -> bool {
    use AlgorithmParameters::{EllipticCurve, OctetKeyPair, RSA};
    matches!(key.algorithm, RSA(_) | EllipticCurve(_) | OctetKeyPair(_))
        && matches!(key.common.public_key_use, None | Some(PublicKeyUse::Signature))
}

async fn get(client: &Client, address: Url) -> Result<Value> {
    let (mut response, mut body) = (client.get(address.clone()).send().await?, Vec::new());
    ensure!(response.status().is_success(), "{address} answers {}", response.status());
    while let Some(chunk) = response.chunk().await? {
        body.extend(chunk);
        ensure!(body.len() <= MOST_BYTES, "{address} sends over {MOST_BYTES} bytes");
    }
    serde_json::from_slice(&body).with_context(|| format!("{address} sends no JSON"))
}
