//! Takes the tokens of OpenID Connect providers for keys.
//!
//! A token's signature is checked once. All that is remembered is which [`Rule`] it fits, so each
//! request still asks the file and the ledger whether that rule is a tenant's.

mod provider;
mod rule;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use jsonwebtoken::dangerous::insecure_decode;
use jsonwebtoken::errors::ErrorKind;
use jsonwebtoken::jwk::Jwk;
use jsonwebtoken::{DecodingKey, Header, TokenData, Validation, decode};
use parking_lot::{Mutex, RwLock};
use quillpath_core::KeyHash;
use quillpath_node::ledger::unix_time;
use serde::de::IgnoredAny;
use serde_json::Value;

use self::provider::{Provider, Reading};
pub use self::rule::Rule;
use self::rule::UNVERIFIED;
use crate::file::{Listing, hash};
use crate::reading::READING_INTERVAL;
use crate::{Tenants, Unserved};

/// At so many, all are forgotten, which costs each live one another check.
const MOST_REMEMBERED: usize = 1 << 16;
/// By so much a provider's clock may be ahead, when it says from when a token is valid.
const CLOCK_SKEW_S: u64 = 60;
const UNSIGNED: Unserved = Unserved::BadToken("is not signed by its issuer");

#[derive(Clone)]
pub struct Bearer {
    pub rule: KeyHash,
    pub person: Arc<str>,
    expiry: Duration,
}

#[derive(Default)]
pub struct Tokens {
    verified: Arc<RwLock<Verified>>,
    providers: Mutex<BTreeMap<Arc<str>, Arc<Provider>>>,
    folder: Option<PathBuf>,
}

#[derive(Default)]
struct Verified {
    bearers: HashMap<KeyHash, (Bearer, Reading)>,
    /// Ends with each change of the rules or the signing keys. A check that spans one is not kept.
    era: u64,
}

impl Verified {
    fn forget(&mut self) {
        self.bearers.clear();
        self.era += 1;
    }
}

impl Tokens {
    pub fn known(&self, token: &KeyHash) -> Option<Bearer> {
        let verified = self.verified.read();
        let (bearer, reading) = verified.bearers.get(token)?;
        (unix_time() < bearer.expiry && reading.is_recent()).then(|| bearer.clone())
    }

    pub fn forget(&self) {
        self.verified.write().forget();
    }

    /// Follows the file's providers, so that their keys are here before any outage.
    pub async fn follow(&self, listing: &RwLock<Listing>) -> ! {
        loop {
            let issuers = Vec::from_iter(listing.read().rules.keys().cloned());
            self.providers.lock().retain(|issuer, _| issuers.contains(issuer));
            issuers.iter().for_each(|issuer| _ = self.provider(issuer));
            tokio::time::sleep(READING_INTERVAL).await;
        }
    }

    /// A sentence for each provider that cannot be reached.
    pub fn outages(&self) -> Vec<String> {
        let say = |(issuer, provider): (&Arc<str>, &Arc<Provider>)| {
            Some(format!(
                "A router cannot get the signing keys of {issuer}, and goes by any that it has had \
                 in the last day: {}.",
                provider.failure()?
            ))
        };
        self.providers.lock().iter().filter_map(say).collect()
    }

    fn provider(&self, issuer: &Arc<str>) -> Arc<Provider> {
        let start = || {
            let verified = self.verified.clone();
            let changed = move || verified.write().forget();
            Arc::new(Provider::start(issuer.clone(), self.folder.as_deref(), changed))
        };
        self.providers.lock().entry(issuer.clone()).or_insert_with(start).clone()
    }
}

impl Tenants {
    /// Has it keep providers' signing keys in `folder`.
    pub fn saving_in(mut self, folder: &Path) -> Self {
        self.tokens.folder = Some(folder.to_owned());
        self
    }

    pub(super) async fn verify(&self, token: &[u8]) -> Result<Bearer, Unserved> {
        let era = self.tokens.verified.read().era;
        let (issuer, header, bearer) = self.claimed(token)?;
        let provider = self.tokens.provider(&issuer);
        let known = provider.known().await.ok_or(Unserved::NoProvider)?;
        match check(token, &header, &known.keys.list) {
            Some(outcome) => outcome?,
            None => {
                let known = provider.ask().await.filter(|it| it.failure.is_none());
                let keys = known.ok_or(Unserved::NoProvider)?.keys.list;
                check(token, &header, &keys).ok_or(UNSIGNED)??
            }
        }
        let mut verified = self.tokens.verified.write();
        if verified.bearers.len() >= MOST_REMEMBERED {
            verified.bearers.clear();
        }
        if verified.era == era {
            verified.bearers.insert(hash(token), (bearer.clone(), provider.reading()));
        }
        Ok(bearer)
    }

    /// Who a token says that it is from and for. Its signature has yet to be checked.
    fn claimed(&self, token: &[u8]) -> Result<(Arc<str>, Header, Bearer), Unserved> {
        let listing = self.file.as_ref().ok_or(Unserved::Unlisted)?.1.read();
        // That is `{"` in Base64.
        if listing.rules.is_empty() || !token.starts_with(b"ey") {
            return Err(Unserved::Unlisted);
        }
        let TokenData { header, claims } =
            insecure_decode::<Value>(token).or(Err(Unserved::BadToken("is not a signed JWT")))?;
        if !is_for_signing_in(&header, &claims) {
            return Err(Unserved::BadToken("is neither an access token nor an ID token"));
        }
        let rules = claims["iss"].as_str().and_then(|it| listing.rules.get(it));
        let rules = || rules.into_iter().flatten();
        let rule = rules().find(|rule| rule.fits(&claims)).ok_or_else(|| {
            Unserved::BadToken(match rules().any(|rule| rule.matches(&claims)) {
                true => UNVERIFIED,
                false => "has no tenant's issuer, audience and claims",
            })
        })?;
        let expiry = claims["exp"].as_f64().and_then(|it| Duration::try_from_secs_f64(it).ok());
        let expiry = expiry.ok_or(Unserved::BadToken("has no expiry"))?;
        if expiry <= unix_time() {
            return Err(Unserved::BadToken("has expired"));
        }
        let person = rule.person(&claims).map_err(Unserved::BadToken)?;
        Ok((rule.issuer.clone(), header, Bearer { rule: rule.key, person, expiry }))
    }
}

/// A provider signs other things for the same audience, such as the news that a person has signed
/// out. Those have a type of their own (RFC 8725, 3.11), or `events` (RFC 8417).
fn is_for_signing_in(header: &Header, claims: &Value) -> bool {
    let kind = header.typ.as_deref().unwrap_or_default().to_ascii_lowercase();
    let purpose = kind.trim_start_matches("application/").split_once('+').map(|it| it.0);
    matches!(purpose, None | Some("at" | "id" | "id_token")) && !claims["events"].is_object()
}

/// `None` if the token may be signed by a key that is newer than these.
fn check(token: &[u8], header: &Header, keys: &[Jwk]) -> Option<Result<(), Unserved>> {
    let mut validation = Validation::new(header.alg);
    // The rule has checked the audience and the issuer.
    (validation.validate_aud, validation.validate_nbf) = (false, true);
    validation.leeway = CLOCK_SKEW_S;
    let mut outcome = None;
    for key in keys.iter().filter(|it| header.kid.is_none() || it.common.key_id == header.kid) {
        let decoded = DecodingKey::from_jwk(key)
            .and_then(|key| decode::<IgnoredAny>(token, &key, &validation));
        match decoded.map_err(|error| error.into_kind()) {
            Ok(_) => return Some(Ok(())),
            Err(ErrorKind::ImmatureSignature) => {
                return Some(Err(Unserved::BadToken("is not valid yet")));
            }
            Err(_) => outcome = header.kid.as_ref().map(|_| Err(UNSIGNED)),
        }
    }
    outcome
}
