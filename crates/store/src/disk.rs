//! Opening, syncing and zeroing a store's files.

use std::fs::{File, OpenOptions};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

/// Starts the disk on the whole pages of `bytes`, so that it works while the next batch is prepared.
/// The next sync reports any failure.
#[expect(unsafe_code, reason = "sync_file_range has no safe interface")]
pub fn begin_sync(file: &File, bytes: Range<u64>) {
    let [from, to] = [bytes.start, bytes.end].map(|at| (at - at % 4096) as i64);
    // SAFETY: the call takes only integers, and the file is open.
    unsafe {
        libc::sync_file_range(file.as_raw_fd(), from, to - from, libc::SYNC_FILE_RANGE_WRITE)
    };
}

/// Makes a file durable, of which only `bytes` may not be yet.
///
/// A sync that fails leaves its pages marked as written, so the next would succeed in vain. They are
/// written again, which makes it a real attempt.
pub fn sync_part(file: &File, bytes: Range<u64>) -> io::Result<()> {
    file.sync_data().inspect_err(|_| write_again(file, bytes))
}

fn write_again(file: &File, bytes: Range<u64>) {
    let mut buffer = vec![0; 1 << 16];
    for at in bytes.clone().step_by(buffer.len()) {
        let part = &mut buffer[..(bytes.end - at).min(1 << 16) as usize];
        _ = file.read_exact_at(part, at).and_then(|()| file.write_all_at(part, at));
    }
}

/// A file that somebody has deleted needs no more care, and must not hold up the others for good.
pub fn unless_deleted(outcome: io::Result<()>) -> io::Result<()> {
    outcome.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

/// Blocks can give prompts away, so new files are for the store's user alone.
pub fn options() -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

pub fn open(path: &Path) -> io::Result<File> {
    options().open(path)
}

/// The parts of `0..length` that lie outside `ranges`, which must be in order.
pub fn gaps(length: u64, ranges: impl Iterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut from = 0;
    let gap_before = |range: Range<u64>| {
        let gap = from..range.start.min(length);
        from = from.max(range.end);
        (!gap.is_empty()).then_some(gap)
    };
    ranges.chain(std::iter::once(length..length)).filter_map(gap_before).collect()
}

/// `kept` must be in order.
pub fn zero_all_but(
    file: &File,
    length: u64,
    kept: impl Iterator<Item = Range<u64>>,
) -> io::Result<()> {
    static ZEROS: [u8; 1 << 16] = [0; _];
    for gap in gaps(length, kept) {
        for at in gap.clone().step_by(ZEROS.len()) {
            file.write_all_at(&ZEROS[..ZEROS.len().min((gap.end - at) as usize)], at)?;
        }
    }
    file.sync_data()
}
