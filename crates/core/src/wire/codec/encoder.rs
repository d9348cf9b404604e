//! Writes values in one pass.

use serde::ser::{self, Serialize};

use super::Error;

type Result<T = ()> = std::result::Result<T, Error>;

/// A record's length is known only at its end, so this much is left for it. A short record then
/// moves up. A long one pads its length instead, so that no large body is ever copied twice.
const LENGTH_BYTES: usize = 4;

pub struct Encoder<'a>(pub &'a mut Vec<u8>);

pub struct Record<'a, 'b> {
    encoder: &'b mut Encoder<'a>,
    /// Where its fields begin.
    start: usize,
}

impl<'a> Encoder<'a> {
    #[inline]
    fn number(&mut self, mut number: u64) {
        while number >= 0x80 {
            self.0.push(number as u8 | 0x80);
            number >>= 7;
        }
        self.0.push(number as u8);
    }

    #[inline]
    fn bytes(&mut self, bytes: &[u8]) -> Result {
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    #[inline]
    fn counted(&mut self, count: Option<usize>) -> Result<&mut Self> {
        self.number(count.ok_or(Error::Unsupported)? as u64);
        Ok(self)
    }

    #[inline]
    fn record(&mut self) -> Result<Record<'a, '_>> {
        self.bytes(&[0; LENGTH_BYTES])?;
        Ok(Record { start: self.0.len(), encoder: self })
    }

    #[inline]
    fn variant(&mut self, place: u32) -> Result<Record<'a, '_>> {
        self.number(place.into());
        self.record()
    }
}

impl Record<'_, '_> {
    #[inline]
    fn close(self) -> Result {
        let (bytes, start) = (&mut *self.encoder.0, self.start);
        let (header, length) = (start - LENGTH_BYTES, bytes.len() - start);
        if length < 0x80 {
            bytes[header] = length as u8;
            bytes.copy_within(start.., header + 1);
            bytes.truncate(header + 1 + length);
        } else {
            // No frame is long enough to overflow this.
            let [a, b, c, d] = [0, 7, 14, 21].map(|shift| (length >> shift) as u8);
            bytes[header..start].copy_from_slice(&[a | 0x80, b | 0x80, c | 0x80, d & 0x7f]);
        }
        Ok(())
    }
}

macro_rules! write_with {
    ($($method:ident($kind:ty) = $write:ident($convert:expr);)*) => {$(
        #[inline]
        fn $method(self, value: $kind) -> Result {
            self.$write($convert(value))
        }
    )*};
}

impl<'a, 'b> ser::Serializer for &'b mut Encoder<'a> {
    type Ok = ();
    type Error = Error;
    type SerializeSeq = Self;
    type SerializeTuple = Self;
    type SerializeMap = Self;
    type SerializeStruct = Record<'a, 'b>;
    type SerializeTupleStruct = Record<'a, 'b>;
    type SerializeTupleVariant = Record<'a, 'b>;
    type SerializeStructVariant = Record<'a, 'b>;

    write_with! {
        serialize_bool(bool) = serialize_u8(u8::from);
        serialize_i8(i8) = serialize_u8(i8::cast_unsigned);
        serialize_u16(u16) = serialize_u64(u64::from);
        serialize_u32(u32) = serialize_u64(u64::from);
        serialize_char(char) = serialize_u64(u64::from);
        serialize_i16(i16) = serialize_i64(i64::from);
        serialize_i32(i32) = serialize_i64(i64::from);
        serialize_str(&str) = serialize_bytes(str::as_bytes);
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    #[inline]
    fn serialize_u8(self, value: u8) -> Result {
        self.bytes(&[value])
    }

    #[inline]
    fn serialize_u64(self, value: u64) -> Result {
        self.number(value);
        Ok(())
    }

    fn serialize_i64(self, value: i64) -> Result {
        self.serialize_u64(((value << 1) ^ (value >> 63)).cast_unsigned())
    }

    fn serialize_u128(self, value: u128) -> Result {
        (value as u64, (value >> 64) as u64).serialize(self)
    }

    #[inline]
    fn serialize_f32(self, value: f32) -> Result {
        self.bytes(&value.to_le_bytes())
    }

    fn serialize_f64(self, value: f64) -> Result {
        self.bytes(&value.to_le_bytes())
    }

    #[inline]
    fn serialize_bytes(self, value: &[u8]) -> Result {
        // With room for the fields that follow, which would otherwise move a large body.
        self.0.reserve(value.len() + 128);
        self.counted(Some(value.len()))?.bytes(value)
    }

    #[inline]
    fn serialize_none(self) -> Result {
        self.serialize_bool(false)
    }

    fn serialize_some<T: Serialize + ?Sized>(self, value: &T) -> Result {
        (true, value).serialize(self)
    }

    fn serialize_unit(self) -> Result {
        Ok(())
    }

    fn serialize_unit_struct(self, _: &str) -> Result {
        self.record()?.close()
    }

    fn serialize_newtype_struct<T: Serialize + ?Sized>(self, _: &str, value: &T) -> Result {
        value.serialize(self)
    }

    #[inline]
    fn serialize_seq(self, count: Option<usize>) -> Result<Self> {
        self.counted(count)
    }

    fn serialize_map(self, count: Option<usize>) -> Result<Self> {
        self.counted(count)
    }

    #[inline]
    fn serialize_tuple(self, _: usize) -> Result<Self> {
        Ok(self)
    }

    #[inline]
    fn serialize_struct(self, _: &str, _: usize) -> Result<Record<'a, 'b>> {
        self.record()
    }

    fn serialize_tuple_struct(self, _: &str, _: usize) -> Result<Record<'a, 'b>> {
        self.record()
    }

    fn serialize_unit_variant(self, _: &str, place: u32, _: &str) -> Result {
        self.variant(place)?.close()
    }

    fn serialize_newtype_variant<T>(self, _: &str, place: u32, _: &str, value: &T) -> Result
    where
        T: Serialize + ?Sized,
    {
        let record = self.variant(place)?;
        value.serialize(&mut *record.encoder)?;
        record.close()
    }

    #[inline]
    fn serialize_tuple_variant(
        self,
        _: &str,
        place: u32,
        _: &str,
        _: usize,
    ) -> Result<Record<'a, 'b>> {
        self.variant(place)
    }

    #[inline]
    fn serialize_struct_variant(
        self,
        _: &str,
        place: u32,
        _: &str,
        _: usize,
    ) -> Result<Record<'a, 'b>> {
        self.variant(place)
    }
}

macro_rules! write_items {
    ($($kind:ident: $($method:ident),+;)*) => {$(
        impl ser::$kind for &mut Encoder<'_> {
            type Ok = ();
            type Error = Error;

            $(fn $method<T: Serialize + ?Sized>(&mut self, value: &T) -> Result {
                value.serialize(&mut **self)
            })+

            #[inline]
            fn end(self) -> Result {
                Ok(())
            }
        }
    )*};
}

write_items! {
    SerializeSeq: serialize_element;
    SerializeTuple: serialize_element;
    SerializeMap: serialize_key, serialize_value;
}

macro_rules! write_fields {
    ($($kind:ident$(($name:ty))?;)*) => {$(
        impl ser::$kind for Record<'_, '_> {
            type Ok = ();
            type Error = Error;

            fn serialize_field<T: Serialize + ?Sized>(&mut self, $(_: $name,)? value: &T) -> Result {
                value.serialize(&mut *self.encoder)
            }

            // The next field would be read in its place.
            $(fn skip_field(&mut self, _: $name) -> Result {
                Err(Error::Unsupported)
            })?

            #[inline]
            fn end(self) -> Result {
                self.close()
            }
        }
    )*};
}

write_fields! {
    SerializeStruct(&'static str);
    SerializeStructVariant(&'static str);
    SerializeTupleStruct;
    SerializeTupleVariant;
}
