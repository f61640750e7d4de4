//! Every access path, page size and stripe gives the model's answer.

use restow_scan::{ScanPlan, ScanStatistics};
use restow_types::ErrorKind;

use crate::fixture::{Container, RunOptions, RunResult, convert_to_comparable, run_array_scan, run_scan};
use crate::generator::Generator;
use crate::model::compute_result;

/// Checks `plan` on arrays, and with and without pruning. Returns the result with pruning, or `None` if the plan must fail.
pub fn check_plan(containers: &[Container], plan: &ScanPlan, options: &RunOptions) -> Option<RunResult> {
    let expected = compute_result(containers, plan, options.row_count_limit, &options.deleted_rows);
    let [.., result] = [(true, true), (false, false), (false, true)].map(|(uses_arrays, use_pruning)| {
        let run_scan = if uses_arrays { run_array_scan } else { run_scan };
        let plan = ScanPlan { use_pruning, ..plan.clone() };
        match (run_scan(containers, &plan, options), &expected) {
            (Ok(result), Ok(expected))
                if convert_to_comparable(&plan, &result.rows) == convert_to_comparable(&plan, expected) =>
            {
                Some(result)
            }
            (Err(error), Err(_)) if error.kind == ErrorKind::InvalidInput => None,
            (result, _) => panic!(
                "{plan:?}\n{options:?}, uses_arrays={uses_arrays}\nexpected {:.2000}\nfound {:.2000}",
                format!("{expected:?}"),
                format!("{result:?}")
            ),
        }
    });
    result
}

#[test]
fn no_access_path_reads_a_deleted_row() {
    let mut statistics = ScanStatistics::default();
    for seed in 100..124 {
        println!("seed {seed}");
        let mut generator = Generator::new(seed);
        let containers = generator.generate_containers();
        // The first container keeps all its rows or none in some tables.
        let row_ids = containers.iter().enumerate().flat_map(|(index, container)| {
            let step = if index == 0 { [1, 2, 97, usize::MAX][seed as usize % 4] } else { 3 };
            let first_row_id = container.id.get_first_row_id() as u64;
            (first_row_id..first_row_id + container.rows.len() as u64).step_by(step)
        });
        let deleted_rows = restow_scan::DeletedRows::from(&row_ids.collect());
        for _ in 0..40 {
            let options =
                RunOptions { deleted_rows: deleted_rows.clone(), ..generator.generate_run_options() };
            statistics +=
                check_plan(&containers, &generator.generate_plan(), &options).unwrap_or_default().statistics;
        }
    }
    assert!(statistics.secondary_indexes_used > 0 && statistics.covering_indexes_used > 0, "{statistics:?}");
}

/// `RESTOW_SCAN_SEEDS` sets the number of tables, for a longer run.
#[test]
fn random_plans_over_random_layouts_match_the_model() {
    let seed_count = std::env::var("RESTOW_SCAN_SEEDS").map_or(60, |count| count.parse().unwrap());
    let mut statistics = ScanStatistics::default();
    let mut failure_count = 0;
    let mut nonempty_count = 0;
    for seed in 0..seed_count {
        println!("seed {seed}");
        let mut generator = Generator::new(seed);
        let containers = generator.generate_containers();
        for _ in 0..40 {
            match check_plan(&containers, &generator.generate_plan(), &generator.generate_run_options()) {
                Some(result) => {
                    statistics += result.statistics;
                    nonempty_count += u64::from(result.statistics.rows_matched > 0);
                }
                None => failure_count += 1,
            }
        }
    }
    println!("{failure_count} failing and {nonempty_count} non-empty plans; {statistics:?}");
    let ScanStatistics { zones_pruned, blocks_pruned, secondary_indexes_used, covering_indexes_used, .. } =
        statistics;
    for count in [
        failure_count,
        nonempty_count,
        zones_pruned,
        blocks_pruned,
        secondary_indexes_used,
        covering_indexes_used,
    ] {
        assert!(count >= seed_count, "the generated plans leave a path nearly untested");
    }
}
