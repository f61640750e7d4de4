//! The binary encoding of messages. A stored type also gets a version, as a [`crate::Record`].

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// Spares a message the first four reallocations of its buffer.
const MIN_BUFFER_BYTES: usize = 128;

/// Encodes `value`.
pub fn serialize<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    let output = Vec::with_capacity(MIN_BUFFER_BYTES);
    postcard::to_extend(value, output).expect("every Restow type has a known length and serializes to memory")
}

/// Returns the length of [`serialize`]'s result.
pub fn measure_serialized<T: Serialize + ?Sized>(value: &T) -> usize {
    postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default())
        .expect("every Restow type has a known length")
}

/// Encodes `value` in parts of `part_bytes`. It passes all but the last to `send_part`, and returns the last, or `None`
/// once `send_part` has returned `false`.
pub fn serialize_in_parts<T: Serialize + ?Sized>(
    value: &T,
    part_bytes: usize,
    send_part: impl FnMut(Vec<u8>) -> bool,
) -> Option<Vec<u8>> {
    postcard::serialize_with_flavor(
        value,
        PartWriter { part: Vec::with_capacity(MIN_BUFFER_BYTES), part_bytes, send_part },
    )
    .ok()
}

struct PartWriter<F> {
    part: Vec<u8>,
    part_bytes: usize,
    send_part: F,
}

impl<F: FnMut(Vec<u8>) -> bool> postcard::ser_flavors::Flavor for PartWriter<F> {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.try_extend(&[byte])
    }

    #[inline]
    fn try_extend(&mut self, mut bytes: &[u8]) -> postcard::Result<()> {
        while self.part.len() + bytes.len() > self.part_bytes {
            let (head, tail) = bytes.split_at(self.part_bytes - self.part.len());
            self.part.extend_from_slice(head);
            bytes = tail;
            if !(self.send_part)(std::mem::take(&mut self.part)) {
                return Err(postcard::Error::SerializeBufferFull);
            }
        }
        self.part.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.part)
    }
}

/// Decodes a `T` that fills `bytes` exactly.
///
/// The error kind is `InvalidInput`; a caller that read `bytes` from disk changes it to `Corruption`.
pub fn deserialize<T: DeserializeOwned>(bytes: &[u8]) -> Result<T> {
    let describe = |cause: String| {
        let type_name = std::any::type_name::<T>();
        Error::invalid_input(format!("cannot decode {type_name} from {} bytes: {cause}", bytes.len()))
    };
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        Ok((_, remainder)) => Err(describe(format!("{} trailing bytes", remainder.len()))),
        Err(error) => Err(describe(error.to_string())),
    }
}
