//! Makes a value of any type through its `Deserialize`, once for each variant within it, and notes
//! the type's shape on the way. So a new message or field is pinned with no code of its own.

use std::collections::{BTreeMap, BTreeSet};

use serde::de::value::Error;
use serde::de::{self, DeserializeOwned, DeserializeSeed, IntoDeserializer, Visitor};

type Result<T> = std::result::Result<T, Error>;
/// The variant to take at each path. Elsewhere it is the first.
type Choices = BTreeMap<String, usize>;

/// It is valid as any of the packed lists.
const BYTES: [u8; 48] = [16; _];

#[derive(Default)]
pub struct Sampler {
    /// Each leaf's path and type. A step of a path is a place, and a name if it has one.
    pub shape: BTreeSet<String>,
    path: String,
    choices: Choices,
    untried: Vec<Choices>,
    enums: BTreeSet<String>,
}

impl Sampler {
    /// Each value comes with the path of the variant that it was made for.
    pub fn samples<T: DeserializeOwned>(&mut self, root: &str) -> Vec<(String, T)> {
        let mut samples = Vec::new();
        self.untried.push(Choices::new());
        while let Some(choices) = self.untried.pop() {
            let name = choices.last_key_value().map(|(path, place)| format!("{path} #{place}"));
            (self.path, self.choices) = (root.into(), choices);
            let value = T::deserialize(&mut *self);
            let value = value.unwrap_or_else(|error| panic!("no sample of {}: {error}", self.path));
            samples.push((name.unwrap_or(root.into()), value));
        }
        samples
    }

    fn note(&mut self, kind: &str) {
        self.shape.insert(format!("{} = {kind}", self.path));
    }

    fn within<T>(&mut self, step: &str, read: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        let length = self.path.len();
        self.path += step;
        read(self).inspect(|_| self.path.truncate(length))
    }

    fn parts(&mut self, steps: impl IntoIterator<Item = String>) -> Parts<'_> {
        Parts(self, Vec::from_iter(steps).into_iter())
    }

    fn fields(&mut self, names: &[&str]) -> Parts<'_> {
        self.parts(names.iter().enumerate().map(|(place, name)| format!(".{place}:{name}")))
    }

    fn places(&mut self, count: usize) -> Parts<'_> {
        self.parts((0..count).map(|place| format!(".{place}")))
    }
}

macro_rules! leaves {
    ($($kind:literal: $($method:ident)* => $visit:ident($($value:expr)?);)*) => {$(
        leaves!(@ $kind, $visit($($value)?), $($method)*);
    )*};
    (@ $kind:literal, $visit:ident $arguments:tt, $($method:ident)*) => {$(
        fn $method<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
            self.note($kind);
            visitor.$visit $arguments
        }
    )*};
}

impl de::Deserializer<'static> for &mut Sampler {
    type Error = Error;

    leaves! {
        "bool": deserialize_bool => visit_bool(true);
        "u8": deserialize_u8 => visit_u8(200);
        "u16": deserialize_u16 => visit_u16(300);
        "u32": deserialize_u32 => visit_u32(400);
        "u64": deserialize_u64 => visit_u64(500);
        "u128": deserialize_u128 => visit_u128(600);
        "i8": deserialize_i8 => visit_i8(-1);
        "i16": deserialize_i16 => visit_i16(-2);
        "i32": deserialize_i32 => visit_i32(-3);
        "i64": deserialize_i64 => visit_i64(-4);
        "f32": deserialize_f32 => visit_f32(0.5);
        "f64": deserialize_f64 => visit_f64(0.25);
        "char": deserialize_char => visit_char('c');
        "text": deserialize_str deserialize_string => visit_borrowed_str("a");
        "bytes": deserialize_bytes deserialize_byte_buf => visit_borrowed_bytes(&BYTES);
        "nothing": deserialize_unit => visit_unit();
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_any<V: Visitor<'static>>(self, _: V) -> Result<V::Value> {
        Err(de::Error::custom("frames cannot hold a type that is flattened, untagged or the like"))
    }

    serde::forward_to_deserialize_any!(<V: Visitor<'static>> identifier ignored_any);

    fn deserialize_option<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        self.within("?", |it| visitor.visit_some(it))
    }

    fn deserialize_seq<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.parts(["[]".into()]))
    }

    fn deserialize_map<V: Visitor<'static>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_map(self.parts(["[key]".into(), "[value]".into()]))
    }

    fn deserialize_tuple<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value> {
        // Tuples of over four are arrays, whose items are alike.
        let step =
            |place| if count > 4 { format!("({count})") } else { format!("({place}/{count})") };
        visitor.visit_seq(self.parts((0..count).map(step)))
    }

    fn deserialize_unit_struct<V: Visitor<'static>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.note("record");
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V>(self, _: &str, visitor: V) -> Result<V::Value>
    where
        V: Visitor<'static>,
    {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_tuple_struct<V>(self, _: &str, count: usize, visitor: V) -> Result<V::Value>
    where
        V: Visitor<'static>,
    {
        visitor.visit_seq(self.places(count))
    }

    fn deserialize_struct<V>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value>
    where
        V: Visitor<'static>,
    {
        visitor.visit_seq(self.fields(names))
    }

    fn deserialize_enum<V>(self, _: &str, names: &[&str], visitor: V) -> Result<V::Value>
    where
        V: Visitor<'static>,
    {
        if self.enums.insert(self.path.clone()) {
            for place in 1..names.len() {
                let mut choices = self.choices.clone();
                choices.retain(|path, _| self.path.starts_with(path));
                choices.insert(self.path.clone(), place);
                self.untried.push(choices);
            }
        }
        let place = self.choices.get(&self.path).copied().unwrap_or(0);
        self.within(&format!("/{place}:{}", names[place]), |it| {
            it.note("variant");
            visitor.visit_enum(Variant(it, place))
        })
    }
}

struct Parts<'a>(&'a mut Sampler, std::vec::IntoIter<String>);

impl de::SeqAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_element_seed<S: DeserializeSeed<'static>>(
        &mut self,
        it: S,
    ) -> Result<Option<S::Value>> {
        self.1.next().map(|step| self.0.within(&step, |from| it.deserialize(from))).transpose()
    }
}

impl de::MapAccess<'static> for Parts<'_> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'static>>(&mut self, seed: S) -> Result<S::Value> {
        self.next_key_seed(seed).map(|value| value.expect("a key has a value"))
    }
}

struct Variant<'a>(&'a mut Sampler, usize);

impl de::EnumAccess<'static> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<(S::Value, Self)> {
        Ok((seed.deserialize(self.1.into_deserializer())?, self))
    }
}

impl de::VariantAccess<'static> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'static>>(self, seed: S) -> Result<S::Value> {
        self.0.within(".0", |it| seed.deserialize(it))
    }

    fn tuple_variant<V: Visitor<'static>>(self, count: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.0.places(count))
    }

    fn struct_variant<V: Visitor<'static>>(self, names: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self.0.fields(names))
    }
}
