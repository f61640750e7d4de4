//! A model of the log's marker in shared memory, with a crash, a reboot or a rollback between any two steps.

use stateright::{Checker, Model, Property};

const MAX_WRITE_COUNT: u8 = 3;

#[derive(Clone, Copy, PartialEq)]
enum Design {
    Marker,
    /// It shows only that a process has run a moment ago.
    Heartbeat,
    AcknowledgeBeforeMarking,
    WithoutConfirmation,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Stopped,
    Idle,
    Announced,
    Synced,
    Marked,
}

/// The contents of a disk are a set of writes, as bits, and serve as their own checksum.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    step: Step,
    write_count: u8,
    disk: u8,
    copy: u8,
    acknowledged: u8,
    /// Whether the disk is current, and the accepted checksums.
    marker: Option<(bool, [u8; 2])>,
    /// Whether the running process has a proof from its start.
    has_proof: bool,
    has_lost_proof: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Advance,
    /// The replicas pass the gate.
    CatchUp,
    Crash,
    Reboot,
    CopyDisk,
    RollBack,
}

impl Design {
    fn advance_process(self, state: &mut State) -> Option<()> {
        let next = state.disk | 1 << state.write_count;
        let (is_current, checksums) = state.marker.unwrap_or_default();
        state.step = match state.step {
            Step::Stopped => {
                state.has_proof = is_current && (self == Self::Heartbeat || checksums.contains(&state.disk));
                state.marker = Some((state.has_proof || self == Self::WithoutConfirmation, [state.disk; 2]));
                Step::Idle
            }
            Step::Idle if state.write_count == MAX_WRITE_COUNT => return None,
            Step::Idle => {
                state.marker = Some((is_current, [state.disk, next]));
                Step::Announced
            }
            Step::Announced => {
                state.disk = next;
                state.write_count += 1;
                if self == Self::AcknowledgeBeforeMarking {
                    state.acknowledged |= state.disk;
                }
                Step::Synced
            }
            Step::Synced => {
                state.marker = Some((is_current, [state.disk; 2]));
                Step::Marked
            }
            Step::Marked => {
                state.acknowledged |= state.disk;
                Step::Idle
            }
        };
        Some(())
    }
}

impl Model for Design {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            step: Step::Stopped,
            write_count: 0,
            disk: 0,
            copy: 0,
            acknowledged: 0,
            marker: None,
            has_proof: false,
            has_lost_proof: false,
        }]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Advance, CatchUp, Crash, Reboot, CopyDisk, RollBack]);
    }

    fn next_state(&self, old: &State, action: Action) -> Option<State> {
        let mut state = old.clone();
        match action {
            Action::Advance => self.advance_process(&mut state)?,
            Action::CatchUp if state.step == Step::Idle => {
                state.disk |= state.acknowledged;
                state.marker = Some((true, [state.disk; 2]));
            }
            Action::CatchUp => return None,
            Action::CopyDisk => state.copy = state.disk,
            Action::Crash | Action::Reboot | Action::RollBack => {
                state.step = Step::Stopped;
                state.has_proof = false;
                if action == Action::Crash && old.has_proof {
                    let mut restarted = state.clone();
                    self.advance_process(&mut restarted)?;
                    state.has_lost_proof |= !restarted.has_proof;
                }
                state.marker = state.marker.filter(|_| action != Action::Reboot);
                state.disk = if action == Action::RollBack { state.copy } else { state.disk };
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("a proven disk has every acknowledged write", |_, state: &State| {
                !state.has_proof || state.acknowledged & !state.disk == 0
            }),
            Property::always("a crash keeps the proof", |_, state: &State| !state.has_lost_proof),
            Property::sometimes("a disk with writes is proven", |_, state: &State| {
                state.has_proof && state.acknowledged != 0
            }),
        ]
    }
}

#[test]
fn a_marker_proves_no_disk_that_lacks_an_acknowledged_write() {
    Design::Marker.checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_simpler_marker_proves_an_old_disk() {
    for design in [Design::Heartbeat, Design::AcknowledgeBeforeMarking, Design::WithoutConfirmation] {
        let checker = design.checker().spawn_bfs().join();
        checker.assert_any_discovery("a proven disk has every acknowledged write");
    }
}
