//! Which engines a bridge is to serve. The set may change while it runs.

use std::collections::BTreeMap;
use std::fmt;
use std::net::IpAddr;
use std::str::FromStr;
use std::time::Duration;

use anyhow::{Context, ensure};
use futures_util::StreamExt;
use futures_util::stream::{self, BoxStream};
use hyper::Uri;
use quillpath_core::address::check_port;
use quillpath_core::offer::EngineRole;
use tokio::net::lookup_host;
use tokio::time::sleep;
use xxhash_rust::xxh3::xxh3_64;

const RESOLVE_INTERVAL: Duration = Duration::from_secs(2);

/// The longest name that leaves room for a digest and a rank.
const LONGEST_POD_NAME: usize = 112;

/// The engines that there are, each at another address.
pub type Roll = BTreeMap<Target, Duty>;
pub type Rolls = BoxStream<'static, anyhow::Result<Roll>>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Duty {
    Serve,
    /// It gets no new work for now. All that is known of it is kept.
    Rest,
    /// It is another bridge's. This one lets go once its answers have ended.
    Yield,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PodId {
    pub name: String,
    pub uid: String,
}

/// One engine's server.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Target {
    /// An IPv6 address has its brackets.
    pub host: String,
    pub port: u16,
    /// What comes before the API's paths, behind a proxy.
    prefix: String,
    /// Another pod is another engine, even with the same name and address.
    pub(crate) pod: Option<PodId>,
    pub(crate) role: Option<EngineRole>,
}

impl Target {
    pub(crate) fn of_pod(pod: PodId, ip: IpAddr, port: u16, role: Option<EngineRole>) -> Self {
        Self { host: host_of(ip), port, prefix: String::new(), pod: Some(pod), role }
    }

    /// The same for every bridge that has it.
    pub(crate) fn digest(&self) -> u64 {
        xxh3_64(format!("{self} {}", self.pod.as_ref().map_or("", |it| &it.uid)).as_bytes())
    }

    /// Each host has its own engines on loopback.
    pub(crate) fn key_in_ledger(&self) -> u64 {
        let address = self.host.trim_matches(['[', ']']).parse::<std::net::IpAddr>();
        match self.host == "localhost"
            || address.is_ok_and(|it| it.is_loopback() || it.is_unspecified())
        {
            true => self.digest() ^ xxh3_64(rustix::system::uname().nodename().to_bytes()),
            false => self.digest(),
        }
    }

    pub(crate) fn place(&self) -> (&str, u16, &str) {
        (&self.host, self.port, &self.prefix)
    }

    pub fn address(&self) -> String {
        format!("{}:{}", self.host, self.port)
    }

    /// The name of its worker. It follows from the address or pod, so it outlasts changes to the set.
    pub fn name(&self, bridge: &str) -> String {
        let name = match &self.pod {
            Some(PodId { name, .. }) => {
                let both = format!("{bridge}-{name}");
                format!("{both:.LONGEST_POD_NAME$}-{:08x}", self.digest() as u32)
            }
            None => format!("{bridge}-{}{}", self.address().replace(['[', ']'], ""), self.prefix),
        };
        name.replace(|it: char| !it.is_ascii_alphanumeric() && !"._".contains(it), "-")
    }
}

fn host_of(ip: IpAddr) -> String {
    if ip.is_ipv4() { format!("{ip}") } else { format!("[{ip}]") }
}

impl fmt::Display for Target {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "http://{}{}", self.address(), self.prefix)
    }
}

impl FromStr for Target {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        const EXPECTED: &str = "expected an http:// address, such as http://127.0.0.1:8000";
        let url: Uri = text.parse().ok().context(EXPECTED)?;
        let authority = url.authority().filter(|_| url.scheme_str() == Some("http"));
        // The URL's parser takes `a[::1]` for the host `a[`.
        let is_host =
            |it: &str| !it.is_empty() && (it.starts_with('[') || !it.contains(['[', ']']));
        let authority = authority.filter(|it| is_host(it.host())).context(EXPECTED)?;
        check_port(authority.as_str()).map_err(anyhow::Error::msg)?;
        ensure!(url.query().is_none(), EXPECTED);
        let mut prefix = url.path();
        while let Some(shorter) = prefix.strip_suffix('/').or(prefix.strip_suffix("/v1")) {
            prefix = shorter;
        }
        Ok(Self {
            host: authority.host().to_ascii_lowercase(),
            port: authority.port_u16().unwrap_or(80),
            prefix: prefix.to_owned(),
            pod: None,
            role: None,
        })
    }
}

/// One entry of `--engines`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Source {
    One(Target),
    /// An engine at each address of the host's name.
    Dns(Target),
}

impl FromStr for Source {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let text = text.trim();
        ensure!(!text.contains(char::is_whitespace), "separate engines with commas");
        let named = text.split_once('+').and_then(|(role, rest)| Some((role.parse().ok()?, rest)));
        let (role, text) = named.map_or((None, text), |(role, rest)| (Some(role), rest));
        Ok(match text.strip_prefix("dns+") {
            Some(url) => Self::Dns(Target { role, ..url.parse()? }),
            None => Self::One(Target { role, ..text.parse()? }),
        })
    }
}

impl fmt::Display for Source {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (Self::One(target) | Self::Dns(target)) = self;
        target.role.map_or(Ok(()), |role| write!(f, "{}+", role.name()))?;
        match self {
            Self::One(target) => target.fmt(f),
            Self::Dns(target) => write!(f, "dns+{target}"),
        }
    }
}

impl Source {
    /// Its engines, at the start and whenever they may have changed.
    pub(crate) fn follow(self) -> BoxStream<'static, Vec<Target>> {
        match self {
            Self::One(target) => stream::iter([vec![target]]).boxed(),
            Self::Dns(named) => stream::unfold((named, Duration::ZERO), async |(named, pause)| {
                sleep(pause).await;
                Some((resolve(&named).await, (named, RESOLVE_INTERVAL)))
            })
            .boxed(),
        }
    }
}

/// Waits until the name resolves, so a name server that is down changes nothing that is running.
async fn resolve(named: &Target) -> Vec<Target> {
    let mut has_warned = false;
    loop {
        match lookup_host(named.address()).await {
            Ok(found) => {
                let mut found = Vec::from_iter(found);
                // An engine with addresses of both families must not join twice.
                if found.iter().any(|it| it.is_ipv4()) {
                    found.retain(|it| it.is_ipv4());
                }
                return found
                    .iter()
                    .map(|it| Target { host: host_of(it.ip()), ..named.clone() })
                    .collect();
            }
            Err(error) if !std::mem::replace(&mut has_warned, true) => {
                tracing::warn!("cannot resolve dns+{named}, and trying again: {error}");
            }
            Err(_) => {}
        }
        sleep(RESOLVE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spellings_of_one_server_are_one_engine() {
        for text in ["http://gpu:80", "http://GPU/", "http://gpu/v1/", "http://gpu//v1"] {
            assert_eq!(text.parse::<Target>().unwrap().to_string(), "http://gpu:80");
        }
        let behind_proxy: Target = "http://[::1]:8000/a/v1".parse().unwrap();
        assert_eq!(behind_proxy.to_string(), "http://[::1]:8000/a");
        assert_eq!(behind_proxy.name("b"), "b---1-8000-a");
        for slip in [
            "gpu:8000",
            "https://gpu",
            "http://gpu:8o00",
            "http://:80",
            "",
            "dns+gpu",
            "http://a[::1]",
        ] {
            assert!(slip.parse::<Source>().is_err(), "{slip}");
        }
        let on_lines = "http://a\nhttp://b".parse::<Source>().unwrap_err();
        assert!(on_lines.to_string().contains("commas"));
    }
}
