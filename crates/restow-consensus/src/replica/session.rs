//! Keeps a vote or acknowledgement from counting after its sender may have forgotten it.
//!
//! In a group of five, R acknowledges an entry to leader X, loses its disk, and probes P, Q and S, none of which
//! has the entry. P then acknowledges it, and X would commit on X, P and R, which no longer has it.
//!
//! So a replica changes its *session* when it restarts and when it answers a new recovery probe. A replica that
//! sees a peer's session change forgets all votes and acknowledgements, and changes the *challenge* that
//! responses must echo. In any quorum counted under one challenge, no member answered a probe between the
//! creation of the challenge and its own response. R crashed after that creation, so P responded before it
//! answered R's probe, and that answer includes the entry.

use raft::{Progress, StateRole};
use rand::Rng;
use rand_chacha::ChaCha8Rng;
use restow_types::NodeId;

use super::{Replica, to_raft_id};
use crate::StateMachine;
use crate::message::{Body, VoteKind};
use crate::settings::MAX_INFLIGHT_APPENDS;

pub struct Session {
    /// 0 until the first restart or probe, so the replicas of a new group need not exchange sessions.
    pub id: u64,
    pub challenge: u64,
}

impl Session {
    pub fn new(is_trusted: bool, random: &mut ChaCha8Rng) -> Self {
        Self { id: if is_trusted { 0 } else { random.random() }, challenge: random.random() }
    }
}

impl<M: StateMachine> Replica<M> {
    pub(super) fn change_session(&mut self) {
        self.session.id = self.random.random();
    }

    pub(super) fn observe_session(&mut self, from: NodeId, session: u64) {
        let peer = self.peers.entry(from).or_default();
        if std::mem::replace(&mut peer.session, session) == session {
            return;
        }
        self.session.challenge = self.random.random();
        self.peer_commit.discard_confirmations();
        match self.raft.state {
            StateRole::Leader => self.discard_acknowledgements(),
            StateRole::Candidate => self.discard_votes(),
            StateRole::Follower | StateRole::PreCandidate => {}
        }
        self.collect_raft_messages(self.session.challenge);
    }

    fn discard_acknowledgements(&mut self) {
        self.record_activity();
        let next_index = self.raft.raft_log.last_index() + 1;
        for peer in self.get_other_members() {
            if let Some(progress) = self.raft.mut_prs().get_mut(to_raft_id(peer)) {
                *progress = Progress::new(next_index, MAX_INFLIGHT_APPENDS);
            }
        }
        self.raft.bcast_append();
    }

    fn discard_votes(&mut self) {
        self.raft.mut_prs().reset_votes();
        self.raft.mut_prs().record_vote(to_raft_id(self.node_id), true);
        let last = self.get_last_position();
        let commit = self.get_commit_position();
        for peer in self.get_other_members() {
            if self.membership.is_voter(peer) {
                self.send_request(peer, Body::VoteRequest { kind: VoteKind::Forced, last, commit });
            }
        }
    }
}
