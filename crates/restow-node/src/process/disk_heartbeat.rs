//! Shows that the node's previous process ran on this very disk until a moment ago.
//!
//! Restarted replicas wait for a silent voter because their disks may be old copies. That wait can be short if the
//! machine has not rebooted, the heartbeat file is the original and not a copy, and it was written within
//! [`MAX_AGE`]. Nothing else relies on it: each replica still passes the recovery gate.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Longer than a log keeps an unresponsive voter by default, so a restarted node is either recent or no longer a voter.
const MAX_AGE: Duration = Duration::from_secs(30);
const WRITE_INTERVAL: Duration = Duration::from_secs(5);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// Names the machine's boot and the file itself. A copy has another inode or another time of creation.
fn identify_file(file: &File) -> io::Result<String> {
    let metadata = file.metadata()?;
    let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?;
    Ok(format!("{} {} {} {:?}", boot_id.trim(), metadata.dev(), metadata.ino(), metadata.created().ok()))
}

/// Unlike the time of day, it is never set back.
fn read_uptime() -> io::Result<Duration> {
    let text = fs::read_to_string("/proc/uptime")?;
    text.split('.').next().unwrap_or_default().parse().map(Duration::from_secs).map_err(io::Error::other)
}

fn read_heartbeat_time(path: &Path) -> Option<Duration> {
    let text = fs::read_to_string(path).ok()?;
    let seconds = text.strip_prefix(&identify_file(&File::open(path).ok()?).ok()?)?.lines().next()?;
    Some(Duration::from_secs(seconds.trim().parse().ok()?))
}

fn write_heartbeat(path: &Path, uptime: Duration) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    file.write_all_at(format!("{} {}\n", identify_file(&file)?, uptime.as_secs()).as_bytes(), 0)
}

pub fn has_recent_heartbeat(path: &Path) -> bool {
    read_heartbeat_time(path)
        .and_then(|time| read_uptime().ok()?.checked_sub(time))
        .is_some_and(|age| age <= MAX_AGE)
}

/// Runs forever. It starts once `is_disk_current`, so that an old copy does not become recent by a second restart.
pub async fn write_heartbeats(path: PathBuf, is_disk_current: impl Fn() -> bool) {
    while !is_disk_current() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    loop {
        let path = path.clone();
        // A failure only lengthens the wait after a restart.
        _ = tokio::task::spawn_blocking(move || write_heartbeat(&path, read_uptime()?)).await;
        tokio::time::sleep(WRITE_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heartbeat_is_recent_unless_it_is_missing_copied_or_outside_the_maximum_age() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("heartbeat");
        assert!(!has_recent_heartbeat(&path));
        let uptime = read_uptime().unwrap();
        write_heartbeat(&path, uptime).unwrap();
        assert!(has_recent_heartbeat(&path));

        let copy_path = directory.path().join("copy");
        fs::copy(&path, &copy_path).unwrap();
        assert!(!has_recent_heartbeat(&copy_path));

        let future_time = uptime + Duration::from_secs(3600);
        for time in uptime.checked_sub(2 * MAX_AGE).into_iter().chain([future_time]) {
            write_heartbeat(&path, time).unwrap();
            assert!(!has_recent_heartbeat(&path));
        }
    }
}
