//! A model of one query over two cells, whose nodes confirm their versions at the same time, checked in every interleaving.
//!
//! Each version appends a row to both cells, deletes the oldest visible row, or lets the oldest row expire. A node sets
//! some of the appends that are new to it apart as increments, and the client reduces both replies to the least version.

use stateright::{Checker, HasDiscoveries, Model, Property};

const VERSION_COUNT: usize = 4;
const PROPERTY: &str = "both cells are answered exactly, at one current version";

/// Each removes one rule of the design, and the checker must find a wrong answer.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    OnlyOneNodeConfirms,
    KeepIncrements,
    AcceptOtherRowIds,
    IgnoreDeletions,
}

/// A set of row ids.
type Rows = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct View {
    row_ids: Rows,
    deleted_ids: Rows,
}

impl View {
    fn list_visible_rows(self) -> Rows {
        self.row_ids & !self.deleted_ids
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Request {
    #[default]
    NotArrived,
    Arrived {
        known_version: usize,
    },
    /// Each of `increment_ids` is one increment.
    Answered {
        version: usize,
        increment_ids: Rows,
    },
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    views: [View; VERSION_COUNT + 1],
    version: usize,
    /// The table's version when the query started.
    min_version: Option<usize>,
    requests: [Request; 2],
    /// The version, each cell's rows, and whether an increment was dropped.
    answer: Option<(usize, [Rows; 2], bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Append,
    Delete,
    Expire,
    StartQuery,
    Arrive {
        node: usize,
        known_version: usize,
    },
    /// The node's list of recent appends may lack any of them.
    Answer {
        node: usize,
        listed_ids: Rows,
    },
    Combine,
}

struct TrimmingModel(Option<Bug>);

impl TrimmingModel {
    /// Returns the rows of a reply with `view` once it is reduced to `target`, or `None` if the node is asked again.
    fn trim_reply(&self, view: View, mut increment_ids: Rows, target: View) -> Option<Rows> {
        if view.deleted_ids != target.deleted_ids && self.0 != Some(Bug::IgnoreDeletions) {
            return None;
        }
        let mut trimmed = view;
        while trimmed.row_ids != target.row_ids && increment_ids != 0 {
            let newest_id = 1 << increment_ids.ilog2();
            increment_ids &= !newest_id;
            trimmed.row_ids &= !newest_id;
        }
        (trimmed.row_ids == target.row_ids || self.0 == Some(Bug::AcceptOtherRowIds))
            .then(|| if self.0 == Some(Bug::KeepIncrements) { view } else { trimmed }.list_visible_rows())
    }
}

impl Model for TrimmingModel {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        actions.extend([Action::Append, Action::Delete, Action::Expire, Action::StartQuery, Action::Combine]);
        for node in 0..2 {
            actions.extend((0..=state.version).map(|known_version| Action::Arrive { node, known_version }));
            actions.extend((0..1 << state.version).map(|listed_ids| Action::Answer { node, listed_ids }));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut next = *state;
        let mut view = state.views[state.version];
        let find_oldest_id = |ids: Rows| (ids != 0).then(|| 1 << ids.trailing_zeros());
        match action {
            _ if state.answer.is_some() => return None,
            Action::Append => view.row_ids |= 1 << state.version,
            Action::Delete => view.deleted_ids |= find_oldest_id(view.list_visible_rows())?,
            Action::Expire => view.row_ids &= !find_oldest_id(view.row_ids)?,
            Action::StartQuery => next.min_version = state.min_version.or(Some(state.version)),
            Action::Arrive { node, known_version } if state.requests[node] == Request::NotArrived => {
                next.requests[node] = state.min_version.map(|_| Request::Arrived { known_version })?;
            }
            Action::Arrive { .. } => return None,
            Action::Answer { node, listed_ids } => {
                let Request::Arrived { known_version } = state.requests[node] else { return None };
                let confirms = node == 0 || self.0 != Some(Bug::OnlyOneNodeConfirms);
                let version = if confirms { state.version } else { known_version };
                let new_ids = state.views[version].row_ids & !state.views[known_version].row_ids;
                next.requests[node] = Request::Answered { version, increment_ids: new_ids & listed_ids };
            }
            Action::Combine => {
                let [first, second] = state.requests.map(|request| match request {
                    Request::Answered { version, increment_ids } => Some((version, increment_ids)),
                    _ => None,
                });
                let replies = [first?, second?];
                let version = replies[0].0.min(replies[1].0);
                let target = state.views[version];
                let results =
                    replies.map(|(version, ids)| self.trim_reply(state.views[version], ids, target));
                let is_trimmed = results.iter().all(Option::is_some)
                    && replies.iter().any(|(version, _)| state.views[*version] != target);
                let rows = results.map(|rows| rows.unwrap_or(target.list_visible_rows()));
                next.answer = Some((version, rows, is_trimmed));
            }
        }
        if view != state.views[state.version] {
            next.version += 1;
            *next.views.get_mut(next.version)? = view;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROPERTY, |_, state: &State| {
                state.answer.is_none_or(|(version, rows, _)| {
                    Some(version) >= state.min_version
                        && rows == [state.views[version].list_visible_rows(); 2]
                })
            }),
            Property::sometimes("an increment is dropped", |_, state: &State| {
                state.answer.is_some_and(|(_, _, is_trimmed)| is_trimmed)
            }),
        ]
    }
}

#[test]
fn replies_of_different_versions_give_one_exact_and_current_answer() {
    let checker = TrimmingModel(None).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn each_rule_of_trimming_is_needed() {
    for bug in [Bug::OnlyOneNodeConfirms, Bug::KeepIncrements, Bug::AcceptOtherRowIds, Bug::IgnoreDeletions] {
        let checker =
            TrimmingModel(Some(bug)).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        assert!(checker.discovery(PROPERTY).is_some(), "{bug:?}");
    }
}
