//! Reads values. No count or length is believed beyond the bytes that are there.

use serde::Deserialize;
use serde::de::{self, DeserializeSeed, IntoDeserializer, Visitor};

use super::Error;

type Result<T> = std::result::Result<T, Error>;

/// The bytes that are yet to be read.
pub struct Decoder<'de>(pub &'de [u8]);

impl<'de> Decoder<'de> {
    #[inline]
    fn array<const N: usize>(&mut self) -> Result<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk().ok_or(Error::EndsEarly)?;
        self.0 = rest;
        Ok(*bytes)
    }

    #[inline]
    fn number<T: TryFrom<u64>>(&mut self) -> Result<T> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let [byte] = self.array()?;
            if shift == 63 && byte > 1 {
                return Err(Error::BadValue);
            }
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return number.try_into().or(Err(Error::BadValue));
            }
            shift += 7;
        }
    }

    fn signed<T: TryFrom<i64>>(&mut self) -> Result<T> {
        let zigzag: u64 = self.number()?;
        let number = (zigzag >> 1).cast_signed() ^ -(zigzag & 1).cast_signed();
        number.try_into().or(Err(Error::BadValue))
    }

    #[inline]
    fn flag(&mut self) -> Result<bool> {
        self.array::<1>()?[0].try_into().or(Err(Error::BadValue))
    }

    /// Every item that a message has takes a byte at least.
    #[inline]
    fn count(&mut self) -> Result<usize> {
        Some(self.number()?).filter(|&count| count <= self.0.len()).ok_or(Error::EndsEarly)
    }

    #[inline]
    fn bytes(&mut self) -> Result<&'de [u8]> {
        let length = self.number()?;
        self.0.split_off(..length).ok_or(Error::EndsEarly)
    }

    fn text(&mut self) -> Result<&'de str> {
        str::from_utf8(self.bytes()?).or(Err(Error::BadValue))
    }

    /// Moves past a whole record, however much of it is then read.
    #[inline]
    fn record(&mut self) -> Result<Record<'de>> {
        self.bytes().map(|fields| Record(Decoder(fields)))
    }
}

macro_rules! read_with {
    ($($method:ident($($unused:ty),*) => $visit:ident($read:expr);)*) => {$(
        #[inline]
        fn $method<V: Visitor<'de>>(self, $(_: $unused,)* visitor: V) -> Result<V::Value> {
            visitor.$visit($read(self)?)
        }
    )*};
}

impl<'de> de::Deserializer<'de> for &mut Decoder<'de> {
    type Error = Error;

    read_with! {
        deserialize_bool() => visit_bool(Decoder::flag);
        deserialize_u8() => visit_u8(|it: Self| it.array().map(u8::from_le_bytes));
        deserialize_i8() => visit_i8(|it: Self| it.array().map(i8::from_le_bytes));
        deserialize_f32() => visit_f32(|it: Self| it.array().map(f32::from_le_bytes));
        deserialize_f64() => visit_f64(|it: Self| it.array().map(f64::from_le_bytes));
        deserialize_u16() => visit_u16(Decoder::number);
        deserialize_u32() => visit_u32(Decoder::number);
        deserialize_u64() => visit_u64(Decoder::number);
        deserialize_i16() => visit_i16(Decoder::signed);
        deserialize_i32() => visit_i32(Decoder::signed);
        deserialize_i64() => visit_i64(Decoder::signed);
        deserialize_char() => visit_char(|it: Self| char::from_u32(it.number()?).ok_or(Error::BadValue));
        deserialize_str() => visit_borrowed_str(Decoder::text);
        deserialize_string() => visit_borrowed_str(Decoder::text);
        deserialize_bytes() => visit_borrowed_bytes(Decoder::bytes);
        deserialize_byte_buf() => visit_borrowed_bytes(Decoder::bytes);
        deserialize_seq() => visit_seq(Items::counted);
        deserialize_map() => visit_map(Items::counted);
        deserialize_newtype_struct(&str) => visit_newtype_struct(Ok::<_, Error>);
        deserialize_tuple_struct(&str, usize) => visit_seq(Decoder::record);
        deserialize_struct(&str, &[&str]) => visit_seq(Decoder::record);
        deserialize_enum(&str, &[&str]) => visit_enum(Ok::<_, Error>);
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    fn deserialize_u128<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        let (low, high) = <(u64, u64)>::deserialize(self)?;
        visitor.visit_u128(u128::from(high) << 64 | u128::from(low))
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        if self.flag()? { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value> {
        self.record().and_then(|_| visitor.visit_unit())
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, left: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(Items { decoder: self, left })
    }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value> {
        Err(Error::Unsupported)
    }

    serde::forward_to_deserialize_any!(identifier ignored_any);
}

impl<'de> de::EnumAccess<'de> for &mut Decoder<'de> {
    type Error = Error;
    type Variant = Record<'de>;

    fn variant_seed<S: DeserializeSeed<'de>>(self, seed: S) -> Result<(S::Value, Record<'de>)> {
        let (place, record) = (self.number::<u32>()?, self.record()?);
        let variant: Result<_> = seed.deserialize(place.into_deserializer());
        Ok((variant.or(Err(Error::UnknownVariant))?, record))
    }
}

pub struct Record<'de>(Decoder<'de>);

impl<'de> de::SeqAccess<'de> for Record<'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        if self.0.0.is_empty() { Ok(None) } else { seed.deserialize(&mut self.0).map(Some) }
    }
}

impl<'de> de::VariantAccess<'de> for Record<'de> {
    type Error = Error;

    fn unit_variant(self) -> Result<()> {
        Ok(())
    }

    fn newtype_variant_seed<S: DeserializeSeed<'de>>(mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, _: usize, visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }

    fn struct_variant<V: Visitor<'de>>(self, _: &[&str], visitor: V) -> Result<V::Value> {
        visitor.visit_seq(self)
    }
}

struct Items<'a, 'de> {
    decoder: &'a mut Decoder<'de>,
    left: usize,
}

impl<'a, 'de> Items<'a, 'de> {
    #[inline]
    fn counted(decoder: &'a mut Decoder<'de>) -> Result<Self> {
        Ok(Self { left: decoder.count()?, decoder })
    }
}

impl<'de> de::SeqAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    #[inline]
    fn next_element_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        let Some(left) = self.left.checked_sub(1) else { return Ok(None) };
        self.left = left;
        seed.deserialize(&mut *self.decoder).map(Some)
    }

    #[inline]
    fn size_hint(&self) -> Option<usize> {
        Some(self.left)
    }
}

impl<'de> de::MapAccess<'de> for Items<'_, 'de> {
    type Error = Error;

    fn next_key_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<Option<S::Value>> {
        de::SeqAccess::next_element_seed(self, seed)
    }

    fn next_value_seed<S: DeserializeSeed<'de>>(&mut self, seed: S) -> Result<S::Value> {
        seed.deserialize(&mut *self.decoder)
    }
}
