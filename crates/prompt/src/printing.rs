//! What a template prints. Long strings go into it as they are, with no copy.

use std::cell::Cell;
use std::{fmt, io};

use bytes::Bytes;
use minijinja::Value;

use crate::rope::{Rope, SHARED_BYTES};
use crate::text::Text;

thread_local! {
    /// The string whose bytes are on their way. They reach a [`Printed`] only as a slice, and not at
    /// all if the template is capturing its output.
    static PRINTING: Cell<Option<Text>> = const { Cell::new(None) };
}

/// Prints a value that is a string.
pub(crate) fn print(out: &mut impl fmt::Write, string: &Value) -> fmt::Result {
    let text = string.as_str().unwrap_or_default();
    if text.len() < SHARED_BYTES || *TRIAL_COPY {
        return out.write_str(text);
    }
    PRINTING.set(Text::of(string));
    let written = out.write_str(text);
    PRINTING.set(None);
    written
}

pub(crate) struct Printed {
    copied: Vec<u8>,
    /// Each with the place in the copied bytes before which it belongs.
    shared: Vec<(usize, Text)>,
    /// How much more it takes.
    room: usize,
}

impl Printed {
    pub fn new(expected_bytes: usize, max_bytes: usize) -> Self {
        Self { copied: Vec::with_capacity(expected_bytes), shared: Vec::new(), room: max_bytes }
    }

    pub fn finish(self) -> Rope {
        let (copied, mut rope, mut start) = (Bytes::from(self.copied), Rope::default(), 0);
        for (place, text) in self.shared {
            rope.push(copied.slice(std::mem::replace(&mut start, place)..place));
            rope.push(Bytes::from_owner(text));
        }
        rope.push(copied.slice(start..));
        rope
    }
}

impl io::Write for Printed {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.room = self.room.checked_sub(bytes.len()).ok_or(io::ErrorKind::QuotaExceeded)?;
        let text = (bytes.len() >= SHARED_BYTES).then(|| PRINTING.take()).flatten();
        match text.filter(|it| std::ptr::eq(it.as_bytes(), bytes)) {
            Some(text) => self.shared.push((self.copied.len(), text)),
            None => self.copied.extend_from_slice(bytes),
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) static TRIAL_COPY: std::sync::LazyLock<bool> = std::sync::LazyLock::new(|| std::env::var_os("TRIAL_COPY").is_some());
