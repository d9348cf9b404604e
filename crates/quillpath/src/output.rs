//! What commands tell their operator. Unlike `println!`, none of it can stop one halfway.

use std::fmt::Arguments;
use std::io::{self, ErrorKind, Write, stdout};
use std::sync::OnceLock;

use anyhow::{Result, bail};

static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// Writes a line to standard output. A failure is left for [`outcome`].
macro_rules! say {
    ($($part:tt)*) => { $crate::output::line(format_args!($($part)*)) };
}

/// Writes a line to standard error, if it can.
macro_rules! remark {
    ($($part:tt)*) => {{
        use std::io::Write;
        _ = writeln!(std::io::stderr(), "{}", $crate::passwords::hide(&format!($($part)*)));
    }};
}

pub(crate) use {remark, say};

pub fn line(text: Arguments<'_>) {
    if let Err(error) = writeln!(stdout(), "{}", crate::passwords::hide_in_urls(&text.to_string()))
    {
        FAILURE.get_or_init(|| error);
    }
}

/// A reader that has had enough, such as `head`, is no error.
pub fn outcome() -> Result<()> {
    match FAILURE.get().filter(|it| it.kind() != ErrorKind::BrokenPipe) {
        Some(error) => bail!("it is done, but cannot write to standard output: {error}"),
        None => Ok(()),
    }
}
