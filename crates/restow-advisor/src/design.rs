//! Chooses one order and the indexes that go with it, for the whole workload and within the space budget.
//!
//! A design lasts, so the cost of writing it only breaks near ties. Otherwise the first design would leave out what
//! is small beside the scans that it replaces, and a second would follow.

use restow_types::KdTreeLayout;

use crate::cost::{COMMIT_NS, Work};
use crate::index_options::IndexOption;
use crate::order_profile::KeySpreads;
use crate::replay::{Matches, Overlap};
use crate::workload::Query;

/// A design that costs one rewrite more to write must make queries this much cheaper.
const WRITE_PENALTY: f64 = 0.1;
/// Likewise for indexes as large as the container's data. They take disk space and cache on three replicas for as
/// long as the rows exist, and from a budget that global indexes and other containers share.
const SPACE_PENALTY: f64 = 0.3;
const MAX_INDEX_COUNT: usize = 6;

/// An order of the data blocks, with what each query would scan in it.
pub(crate) struct Base {
    /// `None` keeps the current order.
    pub kd_tree: Option<KdTreeLayout>,
    pub overlaps: Vec<Overlap>,
    pub total: Overlap,
    pub key_spreads: KeySpreads,
    /// The expected size of the data.
    pub data_bytes: f64,
    pub index_budget_bytes: f64,
}

#[derive(Clone)]
pub(crate) struct Design<'a> {
    pub base: &'a Base,
    pub indexes: Vec<&'a IndexOption>,
    /// For each query, its cheapest access path.
    pub work: Vec<Work>,
    pub write_ns: f64,
}

impl Design<'_> {
    pub fn sum_index_bytes(&self) -> f64 {
        self.indexes.iter().map(|index| index.byte_count).sum()
    }
}

pub(crate) struct Designer<'a> {
    pub queries: &'a [Query],
    pub matches: &'a [Matches],
    pub row_count: f64,
    pub rewrite_ns: f64,
    /// Of the whole container.
    pub data_bytes: f64,
    /// The weighted cost that the queries have in any layout.
    pub fixed_ns: f64,
}

impl<'a> Designer<'a> {
    /// Returns the weighted cost of the queries, given the `work` of each.
    pub fn sum_nanoseconds(&self, work: &[Work]) -> f64 {
        self.fixed_ns
            + self.queries.iter().zip(work).map(|(query, work)| query.weight * work.nanoseconds).sum::<f64>()
    }

    /// The least is the best.
    pub fn compute_score(&self, design: &Design) -> f64 {
        let write_penalty = WRITE_PENALTY * design.write_ns / self.rewrite_ns;
        self.sum_nanoseconds(&design.work)
            * (1.0 + write_penalty + self.price_space(design.sum_index_bytes()))
    }

    /// Returns the share of the queries' cost that indexes of `byte_count` count as.
    pub fn price_space(&self, byte_count: f64) -> f64 {
        SPACE_PENALTY * byte_count / self.data_bytes
    }

    /// Returns the best design on `base` that has the first `required_count` of `options`.
    ///
    /// A greedy choice would fill the budget with one large index, or with small ones that leave no room for it.
    /// So from each design, this tries to add any index, and to exchange any one or two for it.
    pub fn choose_indexes(
        &self,
        base: &'a Base,
        options: &'a [IndexOption],
        required_count: usize,
    ) -> Design<'a> {
        let queries = || self.queries.iter().zip(self.matches).zip(&base.overlaps).enumerate();
        let scans: Vec<_> = queries()
            .map(|(_, ((query, matches), overlap))| overlap.price_scan(query, matches.row_count))
            .collect();
        let price_option = |option: &IndexOption| -> Vec<_> {
            let lookups = queries().map(|(position, ((query, matches), overlap))| {
                option.price_query(position, query, matches, (*overlap, base.total), &base.key_spreads)
            });
            lookups
                .enumerate()
                .filter_map(|(position, lookup)| {
                    Some((position, lookup.filter(|it| it.nanoseconds < scans[position].nanoseconds)?))
                })
                .collect()
        };
        let lookups: Vec<_> = options.iter().map(price_option).collect();
        let create_design = |chosen: &[usize]| {
            let mut work = scans.clone();
            for (position, lookup) in chosen.iter().flat_map(|index| &lookups[*index]) {
                work[*position] = work[*position].choose_cheaper(*lookup);
            }
            let indexes: Vec<_> = chosen.iter().map(|index| &options[*index]).collect();
            let index_ns: f64 = indexes.iter().map(|index| index.estimate_write_cost(self.row_count)).sum();
            let write_ns = COMMIT_NS + index_ns + if base.kd_tree.is_some() { self.rewrite_ns } else { 0.0 };
            Design { base, indexes, work, write_ns }
        };
        let is_allowed = |chosen: &[usize]| {
            let is_repeated = |(position, index): (usize, &usize)| {
                chosen[..position]
                    .iter()
                    .any(|other| options[*other].definition == options[*index].definition)
            };
            chosen.len() <= MAX_INDEX_COUNT.max(required_count)
                && chosen.iter().map(|index| options[*index].byte_count).sum::<f64>()
                    <= base.index_budget_bytes
                && !chosen.iter().enumerate().any(is_repeated)
        };
        let useful: Vec<_> = (required_count..options.len())
            .filter(|index| !lookups[*index].is_empty() && is_allowed(&[*index]))
            .collect();
        let mut chosen: Vec<_> = (0..required_count).collect();
        let mut least_score = self.compute_score(&create_design(&chosen));
        loop {
            let neighbors = iter_neighbors(&chosen, required_count, &useful).filter(|it| is_allowed(it));
            let scored = neighbors.map(|neighbor| (self.compute_score(&create_design(&neighbor)), neighbor));
            let best = scored.min_by(|left, right| left.0.total_cmp(&right.0));
            match best {
                Some((score, neighbor)) if score < least_score => (least_score, chosen) = (score, neighbor),
                _ => return create_design(&chosen),
            }
        }
    }
}

/// Returns the choices that differ from `chosen` by removing up to two and adding one, or by removing up to one and
/// adding two. The first `required_count` stay.
fn iter_neighbors(
    chosen: &[usize],
    required_count: usize,
    options: &[usize],
) -> impl Iterator<Item = Vec<usize>> {
    let unchosen = Vec::from_iter(options.iter().copied().filter(|option| !chosen.contains(option)));
    iter_subsets(chosen[required_count..].to_vec()).flat_map(move |removed| {
        let kept = Vec::from_iter(chosen.iter().copied().filter(|it| !removed.contains(it)));
        let additions =
            iter_subsets(unchosen.clone()).take_while(move |added| added.len() + removed.len() < 4);
        additions.map(move |added| [&kept[..], &added].concat())
    })
}

/// Returns the subsets with up to two of `items`, the smallest first. Hundreds of items have too many to hold.
fn iter_subsets(items: Vec<usize>) -> impl Iterator<Item = Vec<usize>> {
    let singles = items.clone().into_iter().map(|item| vec![item]);
    let positions = (0..items.len()).flat_map(|first| (0..first).map(move |second| (first, second)));
    let pairs = positions.map(move |(first, second)| vec![items[first], items[second]]);
    std::iter::once(Vec::new()).chain(singles).chain(pairs)
}
