"""Builds a release that might follow this one: a copy of the source with more fields and messages.

It shares the debug build's dependencies, and its own crates are not optimised. The test that needs
it builds it. To do that ahead: `.venv/bin/python tests/next_release.py`.
"""

import os
import re
import subprocess
import tomllib
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TARGET = ROOT / os.environ.get("CARGO_TARGET_DIR", "target")
THIS = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]
NEXT = "{}.{}.0".format(THIS.split(".")[0], int(THIS.split(".")[1]) + 1)
#: What a router of that release logs when it gets the message that only it knows.
HEARD = "heard of the next feature"

FIELD = "#[serde(default)] pub later: u64,"
#: A variant of any enum, and a list that has one before each of its items.
UNKNOWN = """
pub struct Among<'a, T>(pub Option<&'a T>);
impl<T: Serialize> Serialize for Among<'_, T> {
    fn serialize<S: ser::Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        match self.0 {
            Some(item) => item.serialize(to),
            None => to.serialize_newtype_variant("", 1000, "", "unknown"),
        }
    }
}
pub fn among<T: Serialize, S: ser::Serializer>(items: &[T], to: S) -> Result<S::Ok, S::Error> {
    Vec::from_iter(items.iter().flat_map(|it| [Among(None), Among(Some(it))])).serialize(to)
}
"""
NOISE = "&quillpath_core::wire::codec::Among::<u8>(None)"


def last_in(item, addition):
    return rf"(?s)({item} \{{.*?)\n\}}", rf"\1\n{addition}\n}}"


#: Each file's patterns, with their replacements.
EDITS = {
    "Cargo.toml": [(f'version = "{THIS}"', f'version = "{NEXT}"')],
    # Cargo gives an example the dependencies that it gives tests, so none is built again.
    "crates/quillpath/Cargo.toml": [(r"\Z", '\n[[example]]\nname = "next"\npath = "src/main.rs"')],
    # Additions as a later release would write them.
    "crates/core/src/wire/greeting.rs": [
        last_in("enum Feature", "Later,"),
        (r"(NEWEST: Self = Self::)\w+", r"\1Later"),
    ],
    "crates/core/src/wire/stream.rs": [
        last_in("enum ToRouter", "Later(String),"),
        ('deserialize_with = "known_items"', r'\g<0>, serialize_with = "super::codec::among"'),
    ],
    "crates/node/src/uplink/dialler.rs": [
        (
            r"let _ = jobs.send\(&ToRouter::Jobs\(.*\n",
            r"\g<0>if sender.knows(quillpath_core::wire::Feature::Later) {"
            rf'_ = sender.send(&ToRouter::Later("{HEARD}".into())); }}',
        )
    ],
    "crates/directory/src/session.rs": [
        (
            r"\(Some\(ToRouter::Noted",
            r'(Some(ToRouter::Later(it)), _) => tracing::info!("{it}"),\g<0>',
        )
    ],
    "crates/core/src/ledger/mod.rs": [last_in("struct Ledger", FIELD)],
    "crates/core/src/ledger/models/mod.rs": [
        last_in("struct Model", FIELD),
        ("tokenizer: None", r"\g<0>, later: 7"),
    ],
    # One more field in every struct and variant, and an unknown message before every other.
    "crates/core/src/wire/codec/mod.rs": [(r"\Z", UNKNOWN)],
    "crates/core/src/wire/codec/encoder.rs": [
        (r"fn close\(self\) -> Result \{", r'\g<0> "later".serialize(&mut *self.encoder)?;')
    ],
    "crates/node/src/link/channel.rs": [
        (
            r"self.queue\(\|bytes\| frame::encode\(message, bytes\)\)",
            rf"self.queue(|bytes| frame::encode({NOISE}, bytes))?; \g<0>",
        ),
        (r"bytes.reserve\(weight .*\n", rf"\g<0>frame::encode({NOISE}, bytes)?;"),
    ],
}


def edited(name):
    content = (ROOT / name).read_bytes()
    for pattern, replacement in EDITS.get(name, []):
        content, count = re.subn(pattern.encode(), replacement.encode(), content)
        assert count, f"{name} no longer has `{pattern}`: bring {__file__} up to date"
    return content


def build():
    """Returns the program."""
    source = TARGET / "next-source"
    files = [ROOT / "Cargo.toml", ROOT / "Cargo.lock", *(ROOT / "crates").rglob("*")]
    names = {str(it.relative_to(ROOT)) for it in files if it.is_file()}
    for stale in (source / "crates").rglob("*"):
        if stale.is_file() and str(stale.relative_to(source)) not in names:
            stale.unlink()
    for name in names | EDITS.keys():
        copy, content = source / name, edited(name)
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    cheap = [f"--config=profile.dev.{it}" for it in ("opt-level=0", "debug=0", "incremental=false")]
    command = ["cargo", "build", "--quiet", "--offline", "--workspace", "--example=next", *cheap]
    subprocess.run([*command, "--target-dir", TARGET], cwd=source, check=True)
    return str(TARGET / "debug/examples/next")


if __name__ == "__main__":
    print(build())
