//! Any tenants file is refused or read. In one that is read, each command changes just what it is
//! asked to.
#![no_main]

#[expect(dead_code)]
#[path = "../../crates/quillpath/src/tenant/entry.rs"]
mod entry;
#[expect(dead_code)]
#[path = "../../crates/quillpath/src/tenant/text.rs"]
mod text;

use quillpath_tenants::file::{Listing, hash, parse};

const NEW: &str = "a-new-key";

fn read(text: anyhow::Result<String>) -> Listing {
    let text = text.unwrap();
    parse("".as_ref(), Ok(text.clone().into())).unwrap_or_else(|it| panic!("{it:#}\n{text}"))
}

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let Ok(old) = parse("".as_ref(), Ok(bytes.into())) else { return };
    let file = str::from_utf8(bytes).unwrap();
    // Commands take a file line by line.
    if ["'''", r#"""""#, NEW].iter().any(|it| file.contains(it)) {
        return;
    }
    let mut added = read(text::add(file, NEW, |entry| entry.push_key(NEW, None)));
    assert!(added.keys.remove(&hash(NEW.as_bytes())).is_some() && added.keys == old.keys);
    for name in old.tenants.keys() {
        let mut keys = old.keys.clone();
        keys.retain(|_, owner| owner != name);
        let removed = read(text::remove(file, name));
        assert!(removed.keys == keys && removed.tenants.len() == old.tenants.len() - 1);
        let rotated = read(text::edit_one(file, name, |entry| {
            entry.push_key(NEW, None);
            entry.revoke(&Vec::from_iter(old.keys_of(name)));
            entry.sign(old.tenants[name].id);
        }));
        keys.insert(hash(NEW.as_bytes()), name.clone());
        assert!(rotated.keys == keys);
        assert!(old.tenants.iter().all(|(name, it)| rotated.tenants[name].id == it.id));
    }
});
