//! Keeps the user and password of a URL out of all that the program prints.

use clap::error::{ContextKind, ContextValue};

const SCHEME_END: &str = "://";
const HIDDEN: &str = "...";

/// For a command's results, in which a word like `sso:ann@example.com` is somebody's name.
pub fn hide_in_urls(text: &str) -> String {
    hide_from(text, |_| None)
}

/// For errors and the log, where a slip or a library may leave `user:password@host` with no scheme.
pub fn hide(text: &str) -> String {
    hide_from(text, |word| Some(word.split('@').next()?.find(':')? + 1))
}

/// `bare_start` says where a password begins in a word with no scheme.
fn hide_from(text: &str, bare_start: fn(&str) -> Option<usize>) -> String {
    let mut shown = String::with_capacity(text.len());
    for word in text.split_inclusive(|it: char| it.is_whitespace() || it == '"') {
        for (number, piece) in word.split(SCHEME_END).enumerate() {
            let start = if number > 0 { Some(0) } else { bare_start(piece) };
            shown += if number > 0 { SCHEME_END } else { "" };
            // A password may hold a `/` or an `@` that should have been escaped.
            match start.zip(piece.rfind('@')) {
                Some((start, end)) => shown.extend([&piece[..start], HIDDEN, &piece[end..]]),
                None => shown += piece,
            }
        }
    }
    shown
}

/// The same for the word that an error quotes, which may lack its scheme or have spaces.
pub fn hide_in(mut error: clap::Error) -> clap::Error {
    for kind in [ContextKind::InvalidValue, ContextKind::InvalidArg, ContextKind::InvalidSubcommand]
    {
        if let Some(ContextValue::String(word)) = error.get(kind)
            && let Some((login, rest)) = word.rsplit_once('@').filter(|it| it.0.contains(':'))
        {
            let scheme = login.find(SCHEME_END).map_or("", |at| &login[..at + SCHEME_END.len()]);
            let shown = format!("{scheme}{HIDDEN}@{rest}");
            error.insert(kind, ContextValue::String(shown));
        }
    }
    error
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_logins_of_urls_are_hidden() {
        for (text, shown) in [
            ("http://a:1,http://u:p/@w@b:2/v1 for c@d", "http://a:1,http://...@b:2/v1 for c@d"),
            (r#"{"url":"http://a:1","to":"c@d"}"#, r#"{"url":"http://a:1","to":"c@d"}"#),
            (r#"("http", u:pw@b:2)"#, r#"("http", u:...@b:2)"#),
            ("gpu-0@127.0.0.1:8000", "gpu-0@127.0.0.1:8000"),
        ] {
            assert_eq!(hide(text), shown);
        }
    }
}
