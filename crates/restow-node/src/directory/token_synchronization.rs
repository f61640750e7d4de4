//! Keeps this node's copy of the tokens and table names current, from the directory or from its peers.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::SliceRandom;
use restow_protocol::messages::token::{AccessUpdate, ReadPeerAccess, ReadTokenVersion};
use restow_protocol::{AccessSnapshot, Authenticator, read_checksummed_file, write_checksummed_file};
use restow_state::directory::BackgroundIntervals;
use restow_types::Result;
use tokio::sync::Notify;

use super::tokens::MAX_UPDATE_TABLE_NAMES;
use crate::Node;
use crate::repair::DirectoryReader;

const SAVE_RETRY_DELAY: Duration = Duration::from_secs(2);
/// Bounds the load that callers without a valid token can put on the directory through one node.
const VERSION_READ_INTERVAL: Duration = Duration::from_millis(100);
const MAX_CONFIRMATION_DELAY: Duration = Duration::from_secs(5);
const PEER_RETRY_DELAY: Duration = Duration::from_millis(100);

pub(crate) async fn read_peer_access(
    authenticator: Arc<Authenticator>,
    ReadPeerAccess(request): ReadPeerAccess,
) -> Result<(AccessUpdate, Option<Duration>)> {
    // The update is created later, so it is at least as current as the age says.
    let age = get_confirmation_age(&authenticator);
    Ok((authenticator.create_update(&request, MAX_UPDATE_TABLE_NAMES), age))
}

fn get_confirmation_age(authenticator: &Authenticator) -> Option<Duration> {
    authenticator.watch_confirmation_time().borrow().map(|time| time.elapsed())
}

/// Reads the copy that an earlier run saved. A missing or corrupt one is fetched from the directory again.
pub(crate) fn read_access_snapshot(path: &Path) -> AccessSnapshot {
    if !path.exists() {
        return AccessSnapshot::default();
    }
    read_checksummed_file(path)
        .inspect_err(|error| tracing::warn!("{error}; replacing it"))
        .unwrap_or_default()
}

/// Runs forever. Saving is concurrent, so that a slow disk never delays a revocation.
pub(crate) async fn synchronize_access(node: Arc<Node>, authenticator: Arc<Authenticator>, path: PathBuf) {
    let has_changed = Notify::new();
    let save_changes = async {
        loop {
            has_changed.notified().await;
            let path = path.clone();
            let snapshot = authenticator.create_snapshot();
            let result = tokio::task::spawn_blocking(move || write_checksummed_file(&path, &snapshot)).await;
            if let Ok(Err(error)) = result {
                tracing::warn!("{error}; retrying");
                tokio::time::sleep(SAVE_RETRY_DELAY).await;
                has_changed.notify_one();
            }
        }
    };
    tokio::join!(
        follow_directory(&node, &authenticator, &has_changed),
        follow_peers(&node, &authenticator, &has_changed),
        renew_confirmation(&node, &authenticator),
        detect_isolation(&node, &authenticator),
        save_changes,
        check_unknown_tokens(&node, &authenticator)
    );
}

async fn check_unknown_tokens(node: &Node, authenticator: &Authenticator) {
    loop {
        authenticator.wait_for_unknown_token().await;
        read_directory_version(node, authenticator).await;
        tokio::time::sleep(VERSION_READ_INTERVAL).await;
    }
}

async fn read_directory_version(node: &Node, authenticator: &Authenticator) {
    let started_at = Instant::now();
    if let Ok((version, rename_version)) = node.call_directory(&ReadTokenVersion).await {
        authenticator.record_directory_version(started_at, version, rename_version);
    }
}

/// Asks the directory's leader only if no peer has passed on a recent confirmation, so few nodes do.
async fn renew_confirmation(node: &Node, authenticator: &Authenticator) {
    let max_age = get_isolation_timeout(node) / 4;
    loop {
        if get_confirmation_age(authenticator).is_none_or(|age| age >= max_age) {
            read_directory_version(node, authenticator).await;
        }
        tokio::time::sleep(max_age.mul_f64(rand::random_range(0.1..0.3)).min(MAX_CONFIRMATION_DELAY)).await;
    }
}

async fn follow_directory(node: &Node, authenticator: &Authenticator, has_changed: &Notify) {
    let mut reader = DirectoryReader::new(node, &node.announcements.access);
    loop {
        let request = authenticator.create_read_request();
        let update = reader.call_replica(&request).await;
        if let Some(update) = update.ok().filter(|update| !update.is_empty()) {
            let has_more = update.table_names.len() == MAX_UPDATE_TABLE_NAMES;
            authenticator.apply_update(update);
            has_changed.notify_one();
            if has_more {
                continue;
            }
        }
        reader.wait_for_change().await;
    }
}

/// Reads the other nodes' copies in turn, so that a revocation reaches a node by any chain of peers.
///
/// It never pauses for a working directory, because the replica that answers may itself be cut off.
async fn follow_peers(node: &Node, authenticator: &Authenticator, has_changed: &Notify) {
    loop {
        let mut peers: Vec<_> = node.pool.list_nodes().iter().map(|entry| entry.id).collect();
        peers.retain(|peer| *peer != node.id && !node.pool.is_removed(*peer));
        peers.shuffle(&mut rand::rng());
        let poll_interval = BackgroundIntervals::new(peers.len()).poll.min(get_isolation_timeout(node) / 4);
        if peers.is_empty() {
            tokio::time::sleep(poll_interval).await;
        }
        for peer in peers {
            let request = ReadPeerAccess(authenticator.create_read_request());
            let send_time = Instant::now();
            let Ok((update, age)) = node.pool.call(peer, &request).await else {
                tokio::time::sleep(PEER_RETRY_DELAY).await;
                continue;
            };
            if !update.is_empty() {
                authenticator.apply_update(update);
                has_changed.notify_one();
            }
            if let Some(time) = age.and_then(|age| send_time.checked_sub(age)) {
                authenticator.record_confirmation(time);
            }
            tokio::time::sleep(poll_interval).await;
        }
    }
}

/// A node that starts has the whole timeout for its first confirmation, which its peers do not inherit.
async fn detect_isolation(node: &Node, authenticator: &Authenticator) {
    let timeout = get_isolation_timeout(node);
    let start_time = Instant::now();
    let mut confirmation_time = authenticator.watch_confirmation_time();
    loop {
        let age = confirmation_time.borrow_and_update().unwrap_or(start_time).elapsed();
        let is_isolated = age >= timeout;
        match (authenticator.set_isolated(is_isolated), is_isolated) {
            (true, true) => {
                tracing::warn!(
                    "the directory has not confirmed the tokens for {age:.0?}; accepting only root's token"
                )
            }
            (true, false) => tracing::info!("the directory has confirmed the tokens; accepting them again"),
            _ => {}
        }
        _ = tokio::time::timeout(timeout.checked_sub(age).unwrap_or(timeout), confirmation_time.changed())
            .await;
    }
}

fn get_isolation_timeout(node: &Node) -> Duration {
    Duration::from_secs(node.config.settings.isolation_timeout_seconds.max(1))
}
