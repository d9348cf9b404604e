//! `quillpath usage` reads any file, and finds the same in it whatever its line ends are.
#![no_main]

#[expect(dead_code)]
#[path = "../../crates/quillpath/src/usage/lines.rs"]
mod lines;

/// Each request's day and output, and the number of damaged lines.
fn read(bytes: &[u8]) -> Option<(Vec<(jiff::civil::Date, u32)>, u64)> {
    let mut found = Vec::new();
    let take = |it: &lines::LogLine| {
        found.push((it.day.0.parse().unwrap(), it.output_tokens));
        Ok(())
    };
    let damage = lines::read(quillpath_fuzz::saved(bytes).path(), take).ok()?;
    Some((found, damage.lines))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let found = read(bytes);
    let Ok(text) = str::from_utf8(bytes) else { return };
    for end in ["\r", "\r\n"] {
        assert_eq!(read(text.replace('\n', end).as_bytes()), found);
    }
});
