//! Which of a provider's tokens are a tenant's, and which claim names the person.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use quillpath_core::KeyHash;
use reqwest::Url;
use serde_json::{Value, json};
use toml::Spanned;
use toml::de::{DeTable, DeValue};

use crate::file::{Fault, fault, hash};

const LONGEST_PERSON: usize = 256;
pub const UNVERIFIED: &str = "has an email address or another claim that is not verified";

#[derive(PartialEq)]
pub struct Rule {
    /// A hash of whom it admits. As one of the entry's keys, it is in the tenant's id, and is
    /// revoked, removed and known in other cells as any key is.
    pub key: KeyHash,
    pub issuer: Arc<str>,
    audience: String,
    person: String,
    claims: BTreeMap<String, Value>,
}

impl Rule {
    pub fn read(item: &Spanned<DeValue<'_>>, table: &DeTable<'_>) -> Result<Self, Fault> {
        let (mut issuer, mut audience, mut person) = ("", None, "sub");
        let mut claims = BTreeMap::new();
        for (setting, value) in table {
            match &**setting.get_ref() {
                "issuer" => {
                    issuer = text(value)?;
                    let is_plain = !issuer.contains(|it: char| "@?#".contains(it) || it <= ' ');
                    if !is_plain || !Url::parse(issuer).is_ok_and(|it| is_secure(&it)) {
                        let problem = "`issuer` must be an https:// address, as in its tokens' \
                                       `iss`; http:// is only for loopback";
                        return Err(fault(value, problem));
                    }
                }
                "audience" => audience = Some(text(value)?),
                "person" => person = text(value)?,
                "claims" => claims = read_claims(value)?,
                "name" => {}
                _ => {
                    let problem =
                        "unknown setting; a provider has issuer, audience, claims, person, name";
                    return Err(fault(setting, problem));
                }
            }
        }
        let missing = "an `issuer` needs an `audience`, or any of its tokens would be taken";
        let audience = audience.ok_or_else(|| fault(item, missing))?;
        // No header can hold a line end, so no client can send this as its key.
        let key = hash(format!("oidc\n{}", json!([issuer, audience, claims])).as_bytes());
        let (issuer, audience, person) = (issuer.into(), audience.into(), person.into());
        Ok(Self { key, issuer, audience, person, claims })
    }

    pub fn fits(&self, token: &Value) -> bool {
        self.matches(token) && self.claims.keys().all(|name| !is_unverified(token, name))
    }

    /// Whether it would fit, if the provider vouched for all that the token says.
    pub fn matches(&self, token: &Value) -> bool {
        let has = |name, wanted: &Value| {
            claim(token, name).is_some_and(|it| {
                it == wanted || it.as_array().is_some_and(|it| it.contains(wanted))
            })
        };
        has("aud", &json!(self.audience)) && self.claims.iter().all(|(name, it)| has(name, it))
    }

    pub fn person(&self, token: &Value) -> Result<Arc<str>, &'static str> {
        if is_unverified(token, &self.person) {
            return Err(UNVERIFIED);
        }
        let person = claim(token, &self.person).and_then(Value::as_str);
        let person = person.filter(|it| (1..=LONGEST_PERSON).contains(&it.len()));
        person.map(Arc::from).ok_or("lacks the claim that names its person")
    }
}

/// Whether the provider says that anyone may have typed this claim, as OpenID Connect does with
/// `email_verified` and `phone_number_verified`, and Entra with `xms_edov`.
fn is_unverified(token: &Value, name: &str) -> bool {
    let own = format!("{name}_verified");
    let of_email = ["email_verified", "xms_edov"].into_iter().filter(|_| name.ends_with("email"));
    let passing = [json!(null), json!(true), json!("true"), json!("1")];
    of_email.chain([&*own]).filter_map(|it| claim(token, it)).any(|it| !passing.contains(it))
}

/// Some names are URLs, and others are paths, such as `realm_access.roles`.
fn claim<'a>(token: &'a Value, name: &str) -> Option<&'a Value> {
    token.get(name).or_else(|| name.split('.').try_fold(token, Value::get))
}

fn text<'a>(value: &'a Spanned<DeValue<'_>>) -> Result<&'a str, Fault> {
    let text = value.get_ref().as_str().filter(|it| !it.trim().is_empty());
    text.ok_or_else(|| fault(value, "expected a quoted string that is not blank"))
}

fn read_claims(table: &Spanned<DeValue<'_>>) -> Result<BTreeMap<String, Value>, Fault> {
    let problem = r#"expected claims = { "NAME" = "VALUE" }, with one string or boolean for each"#;
    let mut claims = BTreeMap::new();
    for (name, value) in table.get_ref().as_table().ok_or_else(|| fault(table, problem))? {
        let wanted = match value.get_ref() {
            DeValue::String(text) => json!(**text),
            DeValue::Boolean(it) => json!(it),
            _ => return Err(fault(value, problem)),
        };
        claims.insert(name.get_ref().to_string(), wanted);
    }
    Ok(claims)
}

pub(super) fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|it: IpAddr| it.is_loopback())
}

fn is_secure(url: &Url) -> bool {
    url.scheme() == "https" || url.scheme() == "http" && is_loopback(url)
}
