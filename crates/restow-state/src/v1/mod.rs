//! The stored types as storage format version 1 encoded them. These definitions never change.
//!
//! The `migration` module of each state machine converts them to the current types. Replicas have their checkpoints
//! at different entries, so converting a state and applying a converted command must give the same state as applying
//! the command in version 1 and converting the result. A converted command thus keeps its effect forever, and new
//! behavior needs a new command.
//!
//! The types that are imported from `restow_types` are also in blocks, exports and backups. They may gain enum
//! variants at the end; any other change needs a copy here first.

pub mod container;
pub mod directory;
pub mod table;

use restow_types::{deserialize, read_as_version, serialize};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Declares stored types. Postcard encodes fields and variants by position, and JSON by name.
macro_rules! define_stored_types {
    ($($definition:item)*) => {$(
        #[derive(serde::Serialize, serde::Deserialize)]
        $definition
    )*};
}
use define_stored_types;

/// Converts `value` to a current type that still has its encoding, apart from enum variants added at the end
/// and fields that decode with [`restow_types::deserialize_since_v4`].
pub(crate) fn convert_unchanged<T: DeserializeOwned>(value: impl Serialize) -> T {
    read_as_version(1, || deserialize(&serialize(&value)))
        .expect("a type whose encoding has changed needs its own conversion")
}
