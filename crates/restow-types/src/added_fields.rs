//! Fields that a stored type has gained since an earlier format.
//!
//! Postcard encodes by position, so the bytes do not show whether a field is present. The decoder of such a field asks
//! for the version of the record that its thread is reading.

use std::cell::Cell;

use serde::{Deserialize, Deserializer};

thread_local! {
    /// The greatest value, except while [`read_as_version`] runs.
    static READ_VERSION: Cell<u8> = const { Cell::new(u8::MAX) };
}

/// Runs `read`, which decodes postcard bytes of format `version`.
pub fn read_as_version<T>(version: u8, read: impl FnOnce() -> T) -> T {
    struct Guard(u8);
    impl Drop for Guard {
        fn drop(&mut self) {
            READ_VERSION.set(self.0);
        }
    }
    let _guard = Guard(READ_VERSION.replace(version));
    read()
}

/// For `#[serde(default, deserialize_with = "…")]` on a field that formats 1 to 3 lack. They give it its default.
pub fn deserialize_since_v4<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    if READ_VERSION.get() < 4 { Ok(T::default()) } else { T::deserialize(deserializer) }
}

/// For `#[serde(skip_serializing_if = "…")]` on such a field in a JSON file, whose checksum is that of its postcard bytes.
pub(crate) fn is_before_v4<T>(_: &T) -> bool {
    READ_VERSION.get() < 4
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{deserialize, serialize};

    #[derive(Debug, PartialEq, Deserialize)]
    struct Triple(u8, #[serde(deserialize_with = "deserialize_since_v4")] u8, u8);

    #[test]
    fn an_added_field_is_read_only_from_a_format_that_has_it() {
        let old_bytes = serialize(&vec![(1_u8, 3_u8), (4, 6)]);
        assert_eq!(
            read_as_version(3, || deserialize(&old_bytes)),
            Ok(vec![Triple(1, 0, 3), Triple(4, 0, 6)])
        );
        assert_eq!(read_as_version(4, || deserialize(&[1, 2, 3])), Ok(Triple(1, 2, 3)));
        assert_eq!(deserialize(&[1, 2, 3]), Ok(Triple(1, 2, 3)));
    }
}
