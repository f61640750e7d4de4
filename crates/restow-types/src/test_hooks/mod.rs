//! Hooks through which tests inject faults into a node. Without the feature `test-hooks` they compile to nothing.

mod disk_fault;
mod injected_bug;

use std::sync::LazyLock;

pub use disk_fault::{DISK_FAULT_VARIABLE, DiskFault};
pub use injected_bug::InjectedBug;

use crate::{Error, Result};

const HAS_TEST_HOOKS: bool = cfg!(feature = "test-hooks");

/// While it is set, a node reads every version through its relays, as a busy one does.
pub const NO_DIRECT_READS_VARIABLE: &str = "RESTOW_NO_DIRECT_READS";

pub fn are_direct_reads_disabled() -> bool {
    static IS_SET: LazyLock<bool> = LazyLock::new(|| std::env::var_os(NO_DIRECT_READS_VARIABLE).is_some());
    HAS_TEST_HOOKS && *IS_SET
}

/// While it is set, a node exits once it has stored a local incarnation, before any peer knows of it.
pub const INCARNATION_CRASH_VARIABLE: &str = "RESTOW_CRASH_AFTER_LOCAL_INCARNATION";

pub fn is_incarnation_crash_enabled() -> bool {
    HAS_TEST_HOOKS && std::env::var_os(INCARNATION_CRASH_VARIABLE).is_some()
}

/// Fails if the environment requests a hook that this build lacks, so that no test passes without its faults.
pub fn check_test_hooks() -> Result<()> {
    for variable in
        [DISK_FAULT_VARIABLE, InjectedBug::VARIABLE, NO_DIRECT_READS_VARIABLE, INCARNATION_CRASH_VARIABLE]
    {
        if !HAS_TEST_HOOKS && std::env::var_os(variable).is_some() {
            return Err(Error::invalid_input(format!(
                "{variable} is set, but this executable has no test hooks; build it with --features test-hooks"
            )));
        }
    }
    Ok(())
}
