//! Ports that stay a node's own, even while it is down.
//!
//! A node must be able to start again at its old addresses. So its ports lie outside the range
//! that the kernel hands to outgoing connections, and each `up` claims its ports against every
//! other `up` for as long as it runs. A claim is an abstract socket: it has the same scope as a
//! port, and the kernel ends it with the process.

use std::io::ErrorKind;
use std::net::{IpAddr, Ipv4Addr, TcpListener};
use std::ops::RangeInclusive;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram, UnixListener};

use anyhow::{Context, bail, ensure};

/// Ports are claimed in aligned groups, so that a thousand nodes take few files.
const GROUP: u16 = 16;
const EPHEMERAL_RANGE: &str = "/proc/sys/net/ipv4/ip_local_port_range";

pub struct Ports {
    ip: IpAddr,
    claims: Vec<UnixListener>,
    /// Each stands for the claims on all ports of a group. Others can look for it without taking it.
    whole_groups: Vec<UnixDatagram>,
    fixed: Vec<u16>,
}

impl Ports {
    /// For nodes that listen on `ip`, or on loopback.
    pub fn new(ip: IpAddr) -> Self {
        Self { ip, claims: Vec::new(), whole_groups: Vec::new(), fixed: Vec::new() }
    }

    /// Takes exactly the `count` ports from `first` on.
    pub fn fix(&mut self, first: u16, count: usize) -> anyhow::Result<Vec<u16>> {
        let ports: Vec<u16> = (first..=u16::MAX).take(count).collect();
        ensure!(ports.len() == count, "--port {first} leaves no room for three ports a router");
        for &port in &ports {
            ensure!(
                self.claim(&port_name(port))? && !is_group_taken(port)? && self.is_free(port)?,
                "port {port} is in use; choose another --port, or 0 for any"
            );
        }
        self.fixed.extend(&ports);
        Ok(ports)
    }

    /// Takes any `count` free ports of `range`.
    pub fn pick(&mut self, range: RangeInclusive<u16>, count: usize) -> anyhow::Result<Vec<u16>> {
        let all: Vec<u16> = range.clone().filter(|port| !self.fixed.contains(port)).collect();
        let mut groups: Vec<&[u16]> = all.chunk_by(|a, b| a / GROUP == b / GROUP).collect();
        // Stray nodes of a cluster that has just ended may still dial its ports.
        fastrand::shuffle(&mut groups);
        let mut ports = Vec::new();
        for group in groups {
            if ports.len() >= count {
                break;
            }
            if self.claim(&group_name(group[0]))? {
                ports.extend(self.pick_among(group, count - ports.len())?);
            }
        }
        if ports.len() < count {
            let (low, high, free) = (range.start(), range.end(), ports.len());
            bail!(
                "the nodes need {count} ports, but {low}-{high} has {free} free; widen --port-range"
            );
        }
        ports.sort_unstable();
        Ok(ports)
    }

    /// Takes up to `most` ports of a group that it has claimed. Another `up` may have fixed some.
    fn pick_among(&mut self, group: &[u16], most: usize) -> anyhow::Result<Vec<u16>> {
        let (mut ports, mut claims) = (Vec::new(), Vec::new());
        for &port in group {
            if ports.len() < most
                && let Some(claim) = try_claim(&port_name(port))?
                && self.is_free(port)?
            {
                ports.push(port);
                claims.push(claim);
            }
        }
        if ports.len() == usize::from(GROUP) {
            let whole = UnixDatagram::bind_addr(&whole_address(group[0])?);
            self.whole_groups.push(whole.context("cannot claim ports")?);
        } else {
            self.claims.extend(claims);
        }
        Ok(ports)
    }

    fn claim(&mut self, name: &str) -> anyhow::Result<bool> {
        let Some(claim) = try_claim(name)? else { return Ok(false) };
        self.claims.push(claim);
        Ok(true)
    }

    fn is_free(&self, port: u16) -> anyhow::Result<bool> {
        for ip in [self.ip, Ipv4Addr::LOCALHOST.into()] {
            match TcpListener::bind((ip, port)) {
                Ok(_) => {}
                Err(error) if error.kind() == ErrorKind::AddrInUse => return Ok(false),
                Err(error) => bail!("cannot listen on {ip}, port {port}: {error}"),
            }
        }
        Ok(true)
    }
}

fn port_name(port: u16) -> String {
    format!("port-{port}")
}

fn group_name(port: u16) -> String {
    format!("group-{}", port / GROUP)
}

fn address(name: &str) -> std::io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("quillpath-{name}"))
}

fn whole_address(port: u16) -> std::io::Result<SocketAddr> {
    address(&format!("whole-{}", group_name(port)))
}

/// Whether an `up` has picked every port of this one's group. Claim the port before asking.
fn is_group_taken(port: u16) -> anyhow::Result<bool> {
    Ok(UnixDatagram::unbound()?.connect_addr(&whole_address(port)?).is_ok())
}

fn try_claim(name: &str) -> anyhow::Result<Option<UnixListener>> {
    match UnixListener::bind_addr(&address(name)?) {
        Ok(claim) => Ok(Some(claim)),
        Err(error) if error.kind() == ErrorKind::AddrInUse => Ok(None),
        Err(error) => Err(error).context("cannot claim ports"),
    }
}

/// From 10,000 up to the kernel's ephemeral ports, or to those of Kubernetes' services.
pub fn default_range() -> RangeInclusive<u16> {
    let text = std::fs::read_to_string(EPHEMERAL_RANGE).unwrap_or_default();
    match text.split_whitespace().next().and_then(|low| low.parse::<u16>().ok()) {
        Some(low @ 12_000..) => 10_000..=low.min(30_000) - 1,
        _ => {
            tracing::warn!(
                "{EPHEMERAL_RANGE} leaves too few ports for servers, so an outgoing connection may \
                 take a node's; reserve some and pass them as --port-range"
            );
            10_000..=29_999
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ports() -> Ports {
        Ports::new(Ipv4Addr::LOCALHOST.into())
    }

    #[test]
    fn a_port_that_one_launcher_picked_is_not_picked_by_another_while_nothing_listens() {
        let mut first = ports();
        let port = first.pick(default_range(), 1).unwrap()[0];
        let error = ports().pick(port..=port, 1).unwrap_err();
        assert!(error.to_string().contains("--port-range"), "{error}");
    }

    #[test]
    fn a_port_that_one_launcher_fixed_is_not_picked_by_another_while_nothing_listens() {
        let mut first = ports();
        let port = (9_100..10_000).find(|&port| first.fix(port, 1).is_ok()).unwrap();
        let error = ports().pick(port..=port, 1).unwrap_err();
        assert!(error.to_string().contains("has 0 free"), "{error}");
    }

    #[test]
    fn no_port_that_one_launcher_picked_can_be_fixed_by_another_while_nothing_listens() {
        let mut first = ports();
        let picked = first.pick(default_range(), 40).unwrap();
        assert!(!first.whole_groups.is_empty() && first.claims.len() < 40);
        assert!(picked.iter().all(|&port| ports().fix(port, 1).is_err()));
    }

    #[test]
    fn a_fixed_port_in_use_is_named() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let port = listener.local_addr().unwrap().port();
        let error = ports().fix(port, 1).unwrap_err();
        assert!(error.to_string().contains(&format!("port {port} is in use")), "{error}");
    }
}
