//! Lets the calls of a process that miss one group's leader share one poll for it.
//!
//! Calls accumulate while a leader is slow or missing. If each asked the followers round after round, the redirects
//! would grow with that backlog and keep the group slow. So one call, the poller, asks them, and the others reuse its
//! redirects. See journal/many-machines.md.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};
use restow_types::{GroupId, NodeId};
use tokio::sync::Notify;

use crate::CallError;

/// The poller may not know every replica, so no redirect is reused for longer than this.
const REDIRECT_VALIDITY: Duration = Duration::from_secs(1);

/// The searches that some call is part of.
#[derive(Default)]
pub(crate) struct LeaderSearches(RwLock<HashMap<GroupId, Weak<LeaderSearch>>>);

#[derive(Default)]
struct LeaderSearch {
    /// By the id of the method, because a follower serves some requests that it does not redirect.
    polls: Mutex<HashMap<u32, Poll>>,
    /// Notified when another node than before has served a call.
    new_leader: Notify,
}

#[derive(Default)]
struct Poll {
    /// The `token` of the member that polls.
    poller: Weak<()>,
    /// The leader that each replica named last, and when.
    redirects: HashMap<NodeId, (Option<NodeId>, Instant)>,
}

/// One call's part in a search. Once the poller's is dropped, the next call that makes an attempt takes over.
pub(crate) struct SearchMember {
    search: Arc<LeaderSearch>,
    method_id: u32,
    token: Arc<()>,
}

impl LeaderSearches {
    fn find_search(&self, group: GroupId) -> Option<Arc<LeaderSearch>> {
        self.0.read().get(&group)?.upgrade()
    }

    pub fn is_running(&self, group: GroupId) -> bool {
        self.find_search(group).is_some()
    }

    /// Starts a search if none is running.
    pub fn join_search(&self, group: GroupId, method_id: u32) -> SearchMember {
        let mut searches = self.0.write();
        if searches.len() == searches.capacity() {
            searches.retain(|_, search| search.strong_count() > 0);
        }
        let search = searches.get(&group).and_then(Weak::upgrade).unwrap_or_default();
        searches.insert(group, Arc::downgrade(&search));
        SearchMember { search, method_id, token: Arc::new(()) }
    }

    pub fn report_new_leader(&self, group: GroupId) {
        if let Some(search) = self.find_search(group) {
            search.polls.lock().values_mut().for_each(|poll| poll.redirects.clear());
            search.new_leader.notify_waiters();
        }
    }
}

impl SearchMember {
    /// Returns the latest redirect of `node`, unless this call must ask it.
    pub fn find_redirect(&self, node: NodeId, now: Instant) -> Option<CallError> {
        let mut polls = self.search.polls.lock();
        let poll = polls.entry(self.method_id).or_default();
        if poll.poller.strong_count() == 0 {
            poll.poller = Arc::downgrade(&self.token);
        }
        let is_poller = poll.poller.as_ptr() == Arc::as_ptr(&self.token);
        let (leader, time) = poll.redirects.get_mut(&node).filter(|_| !is_poller)?;
        if now >= *time + REDIRECT_VALIDITY {
            // This call renews it for the others.
            *time = now;
            return None;
        }
        Some(CallError::NotLeader { leader: *leader })
    }

    pub fn record_result<T>(&self, node: NodeId, result: &Result<T, CallError>, now: Instant) {
        let mut polls = self.search.polls.lock();
        let redirects = &mut polls.entry(self.method_id).or_default().redirects;
        match result {
            Err(CallError::NotLeader { leader }) => {
                if let Some(leader) = leader {
                    redirects.remove(leader);
                }
                redirects.insert(node, (*leader, now));
            }
            _ => drop(redirects.remove(&node)),
        }
    }

    pub async fn wait_for_new_leader(&self) {
        self.search.new_leader.notified().await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const GROUP: GroupId = GroupId::Directory;
    const WRITE_METHOD_ID: u32 = 1;
    const READ_METHOD_ID: u32 = 2;

    fn create_redirect(leader: Option<NodeId>) -> Result<(), CallError> {
        Err(CallError::NotLeader { leader })
    }

    #[test]
    fn one_call_polls_until_it_ends_and_the_others_reuse_its_redirects() {
        let searches = LeaderSearches::default();
        let now = Instant::now();
        let [poller, second, third] = [(); 3].map(|()| searches.join_search(GROUP, WRITE_METHOD_ID));
        assert!(poller.find_redirect(NodeId(1), now).is_none());
        poller.record_result(NodeId(1), &create_redirect(None), now);
        assert!(poller.find_redirect(NodeId(1), now).is_none());
        assert!(second.find_redirect(NodeId(1), now).is_some());
        assert!(second.find_redirect(NodeId(2), now).is_none(), "node 2 has not answered");
        assert!(searches.join_search(GROUP, READ_METHOD_ID).find_redirect(NodeId(1), now).is_none());
        drop(poller);
        assert!(second.find_redirect(NodeId(1), now).is_none());
        assert!(third.find_redirect(NodeId(1), now).is_some());
        drop((second, third));
        assert!(!searches.is_running(GROUP));
    }

    #[test]
    fn a_redirect_is_not_reused_once_it_is_old_or_its_node_may_lead() {
        let searches = LeaderSearches::default();
        let now = Instant::now();
        let [poller, other] = [(); 2].map(|()| searches.join_search(GROUP, WRITE_METHOD_ID));
        poller.find_redirect(NodeId(1), now);
        poller.record_result(NodeId(1), &create_redirect(None), now);
        assert!(other.find_redirect(NodeId(1), now + REDIRECT_VALIDITY).is_none());
        assert!(other.find_redirect(NodeId(1), now + REDIRECT_VALIDITY).is_some());
        poller.record_result(NodeId(2), &create_redirect(Some(NodeId(1))), now);
        assert!(other.find_redirect(NodeId(1), now).is_none());
        assert!(other.find_redirect(NodeId(2), now).is_some());
        searches.report_new_leader(GROUP);
        assert!(other.find_redirect(NodeId(2), now).is_none());
    }
}
