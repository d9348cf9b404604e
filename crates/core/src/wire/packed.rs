//! Serialises a list of plain values as one string of bytes, so that decoding is one copy.

use bytemuck::Pod;
use serde::de::Error;
use serde::{Deserialize, Deserializer, Serializer};

#[cfg(target_endian = "big")]
compile_error!("keys, tokens and hints are hashed and sent in little-endian memory order");

pub fn serialize<T: Pod, S: Serializer>(items: &[T], serializer: S) -> Result<S::Ok, S::Error> {
    serializer.serialize_bytes(bytemuck::cast_slice(items))
}

pub fn deserialize<'de, T: Pod, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<T>, D::Error> {
    let bytes = <&[u8]>::deserialize(deserializer)?;
    if bytes.len() % size_of::<T>() != 0 {
        return Err(D::Error::custom("a packed list ends inside an item"));
    }
    Ok(bytemuck::pod_collect_to_vec(bytes))
}
