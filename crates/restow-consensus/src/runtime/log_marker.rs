//! Proves that the log store has every write of the node's previous process.
//!
//! Nothing on a disk can show that, since a rollback restores it too. So the store's checksum is also kept in a file in
//! shared memory, which outlives the process but not the machine's boot. Before a write, the marker accepts the old and
//! the new checksum. Before the write is acknowledged, it accepts only the new one. `marker_model.rs` checks this order.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::fs::OFlags;

/// An older marker proves nothing, since the node may have run on another machine meanwhile. It exceeds the default time
/// for which a log keeps an unresponsive voter.
const MAX_AGE: Duration = Duration::from_secs(30);
/// The markers of stopped nodes are deleted after this long.
const EXPIRY_AGE: Duration = Duration::from_secs(3600);

#[derive(Clone, Copy)]
struct Contents {
    /// False from a start without proof until [`LogMarker::confirm_disk`], so that a second restart proves nothing.
    is_current: bool,
    checksums: [u64; 2],
}

pub struct LogMarker {
    file: File,
    contents: Mutex<Contents>,
    was_current: bool,
}

fn read_age(metadata: io::Result<std::fs::Metadata>) -> Option<Duration> {
    metadata.ok()?.modified().ok()?.elapsed().ok()
}

/// Deletes the expired files beside `path` that have its extension.
fn delete_expired_markers(path: &Path) {
    let entries = path.parent().into_iter().flat_map(std::fs::read_dir).flatten().flatten();
    for entry in entries.filter(|entry| entry.path().extension() == path.extension()) {
        if read_age(entry.metadata()).is_some_and(|age| age > EXPIRY_AGE) {
            _ = std::fs::remove_file(entry.path());
        }
    }
}

impl LogMarker {
    /// `checksum` is that of the store as it was opened. Every user can write to the directory of `path`.
    pub(super) fn open(path: &Path, checksum: u64) -> io::Result<Self> {
        delete_expired_markers(path);
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        let file = options.mode(0o600).custom_flags(OFlags::NOFOLLOW.bits() as i32).open(path)?;
        let metadata = file.metadata()?;
        if metadata.uid() != rustix::process::geteuid().as_raw() || metadata.nlink() != 1 {
            return Err(io::Error::other("the file belongs to another user, or has another link"));
        }
        let mut words = [[0; 8]; 3];
        let is_complete = file.read_exact_at(words.as_flattened_mut(), 0).is_ok();
        let [flag, checksums @ ..] = words.map(u64::from_le_bytes);
        let is_recent = read_age(Ok(metadata)).is_some_and(|age| age <= MAX_AGE);
        let is_current = is_complete && is_recent && flag == 1 && checksums.contains(&checksum);
        let contents = Mutex::new(Contents { is_current, checksums: [checksum; 2] });
        let marker = Self { file, contents, was_current: is_current };
        marker.change_contents(|_| {})?;
        Ok(marker)
    }

    /// Only the first write needs memory, so no later one fails.
    fn change_contents(&self, change: impl FnOnce(&mut Contents)) -> io::Result<()> {
        let mut contents = self.contents.lock();
        change(&mut contents);
        let [first, second] = contents.checksums;
        let words = [u64::from(contents.is_current), first, second].map(u64::to_le_bytes);
        self.file.write_all_at(words.as_flattened(), 0)
    }

    /// Returns whether the store was opened with every write that its node had acknowledged.
    pub fn was_disk_current(&self) -> bool {
        self.was_current
    }

    /// Records that the store lacks no acknowledged write. Repeat it every few seconds, to keep the marker recent.
    pub fn confirm_disk(&self) -> io::Result<()> {
        self.change_contents(|contents| contents.is_current = true)
    }

    pub(super) fn accept_checksums(&self, checksums: [u64; 2]) -> io::Result<()> {
        self.change_contents(|contents| contents.checksums = checksums)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_marker_proves_only_a_confirmed_disk_with_an_accepted_checksum() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.marker");
        let open_marker = |checksum| LogMarker::open(&path, checksum).unwrap();
        assert!(!open_marker(0).was_disk_current());
        assert!(!open_marker(0).was_disk_current(), "a second restart has made the disk current");
        for (checksums, checksum, expected) in [([1, 2], 1, true), ([1, 2], 2, true), ([2, 2], 1, false)] {
            let marker = open_marker(1);
            marker.confirm_disk().unwrap();
            marker.accept_checksums(checksums).unwrap();
            assert_eq!([(); 2].map(|()| open_marker(checksum).was_disk_current()), [expected; 2]);
        }
    }

    #[test]
    fn an_old_marker_proves_nothing_and_an_expired_one_is_deleted() {
        let directory = tempfile::tempdir().unwrap();
        let paths = ["old.marker", "expired.marker", "other.file"].map(|name| directory.path().join(name));
        for (path, age) in paths.iter().zip([MAX_AGE, EXPIRY_AGE, EXPIRY_AGE]).rev() {
            let marker = LogMarker::open(path, 1).unwrap();
            marker.confirm_disk().unwrap();
            marker.file.set_modified(marker.file.metadata().unwrap().modified().unwrap() - 2 * age).unwrap();
        }
        assert!(!LogMarker::open(&paths[0], 1).unwrap().was_disk_current());
        assert_eq!(paths.map(|path| path.exists()), [true, false, true]);
    }

    #[test]
    fn a_link_is_not_followed() {
        let directory = tempfile::tempdir().unwrap();
        let [target, path] = ["target", "node.marker"].map(|name| directory.path().join(name));
        std::fs::write(&target, "text").unwrap();
        std::os::unix::fs::symlink(&target, &path).unwrap();
        assert!(LogMarker::open(&path, 1).is_err());
        assert_eq!(std::fs::read_to_string(target).unwrap(), "text");
    }
}
