//! One tenant's entry, as it is written.

use quillpath_core::{Fingerprint, KeyHash, TenantId};
use quillpath_tenants::file::hash;
use quillpath_tenants::key::{SHA256, hash_of_item};
use toml_edit::{
    Array, ArrayOfTables, InlineTable, Item, RawString, Table, TableLike, Value, value,
};

/// So much of a key's hash stands for it in `outgoing`.
const MARK_BYTES: usize = 8;

pub struct Entry<'a> {
    pub name: &'a str,
    settings: &'a mut dyn TableLike,
}

impl<'a> Entry<'a> {
    /// `None` unless `settings` is a table with a list of keys.
    pub fn new(name: &'a str, settings: &'a mut Item) -> Option<Self> {
        // An entry with no heading may gain one, which would be printed after some other table.
        if let Some(table) = settings.as_table_mut() {
            table.set_position(table.position().or_else(|| first_position(table)));
        }
        let settings = settings.as_table_like_mut()?;
        let keys = settings.get("keys")?;
        (keys.is_array() || keys.is_array_of_tables()).then_some(Self { name, settings })
    }

    /// Keys under headings of their own become a list, since only that takes one without a name.
    fn keys(&mut self) -> &mut Array {
        if let Some(tables) = self.settings.get("keys").and_then(Item::as_array_of_tables) {
            self.settings.insert("keys", value(as_list(tables)));
        }
        self.settings.get_mut("keys").and_then(Item::as_array_mut).expect("`new` has seen them")
    }

    /// In a list of several lines it gets its own, after any comment on the last key.
    pub fn push_key(&mut self, key: &str, name: Option<&str>) {
        let key = hashed(hash(key.as_bytes()), name);
        let keys = self.keys();
        let mut tail = String::new();
        if let Some(last) = keys.iter_mut().last() {
            tail += text(last.decor().suffix());
            last.decor_mut().set_suffix("");
        }
        tail += text(Some(keys.trailing()));
        let Some((comments, end)) = tail.rsplit_once('\n') else {
            keys.set_trailing(tail);
            return keys.push(key);
        };
        let last_prefix = keys.iter().last().map(|last| text(last.decor().prefix()));
        let indent = last_prefix.and_then(|it| it.rsplit_once('\n')).map_or("  ", |it| it.1);
        keys.push_formatted(key.decorated(format!("{comments}\n{indent}"), ""));
        keys.set_trailing(format!("\n{end}"));
    }

    /// A revoked key's comments pass to the next, or to the list's end.
    pub fn revoke(&mut self, revoked: &[KeyHash]) {
        let keys = self.keys();
        for at in (0..keys.len()).rev() {
            if !keys.get(at).and_then(hash_of).is_some_and(|it| revoked.contains(&it)) {
                continue;
            }
            let gone = keys.remove(at);
            let [before, after] = [gone.decor().prefix(), gone.decor().suffix()].map(text);
            let has_comment = |it: &&str| it.contains('#');
            if let Some(next) = keys.get_mut(at).map(Value::decor_mut) {
                let comments = [after, text(next.prefix())].into_iter().filter(has_comment);
                let prefix = [before].into_iter().chain(comments.map(str::trim_start));
                next.set_prefix(String::from_iter(prefix));
            } else {
                let comments = [before, after].into_iter().filter(has_comment);
                keys.set_trailing(String::from_iter(comments.chain([text(Some(keys.trailing()))])));
            }
        }
    }

    /// Puts each plain key's hash in its place.
    pub fn hash_keys(&mut self) {
        for key in self.keys().iter_mut() {
            let field = |name| key.as_inline_table()?.get(name)?.as_str();
            let Some(plain) = key.as_str().or(field("key")) else { continue };
            let mut new = hashed(hash(plain.as_bytes()), field("name"));
            *new.decor_mut() = key.decor().clone();
            *key = new;
        }
    }

    /// The keys that a rotation has replaced, and left working for now.
    pub fn outgoing(&mut self) -> Vec<KeyHash> {
        let keys = self.hashes();
        let marks = self.settings.get("outgoing").and_then(Item::as_str).unwrap_or_default();
        keys.into_iter().filter(|key| marks.contains(&mark(key))).collect()
    }

    /// Leaves out those that the entry no longer has.
    pub fn set_outgoing(&mut self, outgoing: &[KeyHash]) {
        let keys = self.hashes();
        let marks = Vec::from_iter(keys.iter().filter(|it| outgoing.contains(it)).map(mark));
        match marks.is_empty() {
            true => _ = self.settings.remove("outgoing"),
            false => self.set("outgoing", marks.join(" ")),
        }
    }

    fn hashes(&mut self) -> Vec<KeyHash> {
        self.keys().iter().filter_map(hash_of).collect()
    }

    pub fn written_id(&self) -> Option<TenantId> {
        self.settings.get("id")?.as_str().map(TenantId::parse)
    }

    /// Ties `id` to the name and the keys as they are now.
    pub fn sign(&mut self, id: TenantId) {
        let mut keys = self.hashes();
        if self.written_id() != Some(id) {
            self.set("id", id.to_string());
        }
        self.set("id_check", Fingerprint::of(self.name, &mut keys).check(id));
    }

    /// Keeps the comments around an earlier value.
    pub fn set(&mut self, setting: &str, new: impl Into<Value>) {
        let mut new = new.into();
        if let Some(old) = self.settings.get_mut(setting).and_then(Item::as_value_mut) {
            *new.decor_mut() = old.decor().clone();
            return *old = new;
        }
        // The space before an inline table's closing brace belongs to its last value.
        if let Some(last) = self.settings.iter_mut().last().and_then(|it| it.1.as_value_mut())
            && text(last.decor().suffix()) == " "
        {
            last.decor_mut().set_suffix("");
        }
        self.settings.insert(setting, new.into());
    }
}

/// Where the first heading of `table`, or of one within it, is in the file.
fn first_position(table: &Table) -> Option<isize> {
    let inner = table.iter().flat_map(|(_, item)| {
        item.as_table().into_iter().chain(item.as_array_of_tables().into_iter().flatten())
    });
    inner.filter_map(first_position).chain(table.position()).min()
}

/// Each key has a line, below the comments that were around it.
fn as_list(tables: &ArrayOfTables) -> Array {
    let mut list = Array::new();
    for table in tables {
        let fields = table.get_values();
        let inner = fields.iter().flat_map(|(path, value)| [path[0].leaf_decor(), value.decor()]);
        let decor = [table.decor()].into_iter().chain(inner);
        let lines = decor.flat_map(|it| [it.prefix(), it.suffix()]).flat_map(|it| text(it).lines());
        let comments = lines.map(str::trim).filter(|it| !it.is_empty());
        let prefix = String::from_iter(comments.chain([""]).flat_map(|it| ["\n  ", it]));
        list.push_formatted(Value::from(table.clone().into_inline_table()).decorated(prefix, ""));
    }
    list.set_trailing("\n");
    list
}

fn hash_of(key: &Value) -> Option<KeyHash> {
    hash_of_item(&key.clone().decorated("", "").to_string())
}

fn hashed(key: KeyHash, name: Option<&str>) -> Value {
    let name = name.map(|name| ("name", name.to_owned()));
    InlineTable::from_iter([(SHA256, hex::encode(key))].into_iter().chain(name)).into()
}

fn mark(key: &KeyHash) -> String {
    hex::encode(&key[..MARK_BYTES])
}

fn text(raw: Option<&RawString>) -> &str {
    raw.and_then(RawString::as_str).unwrap_or_default()
}
