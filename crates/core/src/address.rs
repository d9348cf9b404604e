//! Addresses as operators type them.

/// Checks a URL's `HOST` or `HOST:PORT`. The HTTP client takes a port that it cannot read for none,
/// and would send the request, with its key, to port 80.
pub fn check_port(authority: &str) -> Result<(), &'static str> {
    let after_host = authority.rsplit(['@', ']']).next().unwrap_or(authority);
    match after_host.split_once(':') {
        Some((_, port)) if port.parse::<u16>().is_err() => {
            Err("the port must be a number from 0 to 65535")
        }
        _ => Ok(()),
    }
}

#[cfg(test)]
mod tests {
    use super::check_port;

    #[test]
    fn only_a_port_that_cannot_be_read_is_refused() {
        for sound in ["host", "host:8000", "[::1]", "[::1]:65535", "user:word@host"] {
            assert_eq!(check_port(sound), Ok(()), "{sound}");
        }
        for slip in ["host:80000", "host:8o00", "host:", "[::1]:99999"] {
            assert!(check_port(slip).is_err(), "{slip}");
        }
    }
}
