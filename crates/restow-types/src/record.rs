//! The versioned encoding of everything that a node stores. docs/file-format.md has the rules for changing it.

use std::ops::Range;

use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, ErrorKind, Result, deserialize, read_as_version};

/// The version of the data directory and of the records in it.
pub const STORAGE_FORMAT_VERSION: u8 = 4;

/// Precedes the version. Records of version 1 have neither, and start with a varint. These bytes are an overlong
/// varint, which postcard never writes.
const VERSION_MARKER: [u8; 2] = [0x80, 0x00];
/// The spare capacity of a smaller record is negligible, and that of a larger one is rarely resident.
const COPIED_RECORD_BYTES: Range<usize> = 16 << 10..1 << 20;

/// A type that is stored: a log record, a command, a checkpoint or the contents of a JSON file.
pub trait Record: Serialize + DeserializeOwned {
    /// Names the type in errors.
    const NAME: &'static str;
    /// The version that this program writes.
    const VERSION: u8 = STORAGE_FORMAT_VERSION;
    /// The type as version 1 stored it, which is `Self` only while its encoding is unchanged.
    type V1: Serialize + DeserializeOwned + Into<Self>;

    /// Decodes a record of version 2. The default is right only if version 3 has the same encoding.
    fn deserialize_v2(body: &[u8]) -> Result<Self> {
        Self::deserialize_v3(body)
    }

    /// Decodes a record of version 3. The default is right only while the type's encoding is unchanged since then.
    fn deserialize_v3(body: &[u8]) -> Result<Self> {
        deserialize(body)
    }

    /// Returns the storage format whose types a record of `version` contains.
    fn get_storage_format(version: u8) -> u8 {
        version
    }
}

/// Fails with `InvalidInput` unless this program reads `version` of `T`.
pub fn check_record_version<T: Record>(version: u64) -> Result<()> {
    if (1..=T::VERSION.into()).contains(&version) {
        return Ok(());
    }
    Err(Error::invalid_input(format!(
        "{} has format version {version}, and this program reads up to version {}; use the release that wrote it",
        T::NAME,
        T::VERSION
    )))
}

/// Encodes `record` with its version.
pub fn serialize_record<T: Record>(record: &T) -> Vec<u8> {
    let bytes = postcard::to_extend(record, [&VERSION_MARKER[..], &[T::VERSION]].concat())
        .expect("every Restow type has a known length and serializes to memory");
    // A Raft log keeps the buffer, up to half of which is spare. Shrinking it in place would free nothing.
    if COPIED_RECORD_BYTES.contains(&bytes.len()) { bytes.as_slice().to_vec() } else { bytes }
}

/// Decodes a record of any version up to [`Record::VERSION`].
///
/// Fails with `InvalidInput` for a later version, and with `Corruption` for bytes that are not of their version.
pub fn deserialize_record<T: Record>(bytes: &[u8]) -> Result<T> {
    let (version, body) = match bytes.strip_prefix(&VERSION_MARKER) {
        Some([version, body @ ..]) => (*version, body),
        _ => (1, bytes),
    };
    check_record_version::<T>(version.into())?;
    let record = read_as_version(version, || match version {
        1 => deserialize::<T::V1>(body).map(Into::into),
        2 => T::deserialize_v2(body),
        3 => T::deserialize_v3(body),
        _ => deserialize(body),
    });
    record.map_err(|error| {
        let context = format!("{} is not valid in format version {version}", T::NAME);
        error.with_context(context).with_kind(ErrorKind::Corruption)
    })
}

#[cfg(test)]
mod tests {
    use serde::Deserialize;

    use super::*;
    use crate::serialize;

    #[derive(Debug, PartialEq, Serialize, Deserialize)]
    struct Pair(u64, u64);

    impl From<u64> for Pair {
        fn from(first: u64) -> Self {
            Self(first, 0)
        }
    }

    impl Record for Pair {
        const NAME: &'static str = "the pair";
        type V1 = u64;
    }

    #[test]
    fn both_versions_decode_whatever_their_first_varint() {
        for first in (0..64).map(|shift| 1 << shift).chain([0, u64::MAX]) {
            assert_eq!(deserialize_record(&serialize(&first)), Ok(Pair(first, 0)));
            assert_eq!(deserialize_record(&serialize_record(&Pair(first, 7))), Ok(Pair(first, 7)));
        }
    }

    #[test]
    fn a_later_version_is_named_and_differs_from_corruption() {
        let mut bytes = serialize_record(&Pair(1, 2));
        assert_eq!(deserialize_record::<Pair>(&bytes[..4]).unwrap_err().kind, ErrorKind::Corruption);
        bytes[2] = 5;
        let error = deserialize_record::<Pair>(&bytes).unwrap_err();
        assert_eq!(error.kind, ErrorKind::InvalidInput);
        assert!(
            error.message.contains("format version 5, and this program reads up to version 4"),
            "{error}"
        );
    }
}
