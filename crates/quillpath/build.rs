//! Finds the commit that `--version` names. This is the last crate, so no other is rebuilt for it.

use std::process::Command;

/// `git archive` writes the commit here, by `export-subst` in .gitattributes.
const ARCHIVED: &str = "$Format:%H$";

fn main() {
    println!("cargo::rerun-if-env-changed=SOURCE_COMMIT");
    let given = std::env::var("SOURCE_COMMIT").ok().filter(|it| !it.is_empty());
    let commit = (given.inspect(|it| assert!(is_commit(it), "SOURCE_COMMIT is no commit: {it}")))
        .or_else(|| is_commit(ARCHIVED).then(|| ARCHIVED.into()))
        .or_else(checked_out);
    println!("cargo::rustc-env=BUILT_FROM={}", commit.as_ref().map_or("", |it| &it[..8]));
}

fn is_commit(text: &str) -> bool {
    text.len() >= 8 && text.bytes().all(|it| it.is_ascii_hexdigit())
}

fn checked_out() -> Option<String> {
    // The source may have been unpacked inside some other repository.
    rev_parse(&["--show-prefix"]).filter(|it| it == "crates/quillpath/")?;
    for moves_with_head in ["HEAD", "logs/HEAD"] {
        println!("cargo::rerun-if-changed={}", rev_parse(&["--git-path", moves_with_head])?);
    }
    rev_parse(&["HEAD"])
}

fn rev_parse(arguments: &[&str]) -> Option<String> {
    let output = Command::new("git").arg("rev-parse").args(arguments).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}
