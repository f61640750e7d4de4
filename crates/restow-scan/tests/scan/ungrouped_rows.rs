//! Any mix of grouped pages and pages of rows merges to the model's answer.

use restow_scan::*;
use restow_types::*;

use crate::fixture::*;
use crate::generator::Generator;
use crate::model::compute_result;

/// Groups every third page. Returns `None` if `plan` must group all of them.
fn run_mixed_scan(
    containers: &[Container],
    plan: &ScanPlan,
    options: &PageOptions,
) -> Result<Option<Vec<Row>>> {
    let scan = compile_plan(plan)?;
    let Some(groups) = PartialGroups::new(&scan)? else { return Ok(None) };
    let Some(row_scan) = groups.compile_row_scan(plan.clone()) else { return Ok(None) };
    let cache = create_cache(1 << 20);
    let mut merger = groups.create_merger()?;
    let mut page_count = 0;
    for Container { id, manifest, store, .. } in containers {
        let mut next_cursor = Some(ScanCursor::default());
        while let Some(cursor) = next_cursor {
            let is_grouped = page_count % 3 == 0;
            let target = ScanTarget { cursor, ..ScanTarget::new(*id, manifest, store, DeletedRows::NONE) };
            let page = if is_grouped { &scan } else { &row_scan }.scan_page(&[target], &cache, options)?;
            for batch in &page.batches {
                let streams = if is_grouped { groups.split_page(batch) } else { groups.split_rows(batch) }?;
                streams.iter().try_for_each(|(index, rows)| merger.add_rows(*index, rows))?;
            }
            next_cursor = page.cursors[0];
            page_count += 1;
        }
    }
    Ok(Some(convert_to_rows(&merger.into_results()?).collect()))
}

#[test]
fn random_groupings_match_the_model() {
    let mut nonempty_counts = [0, 0];
    for seed in 0..40 {
        let mut generator = Generator::new(seed);
        let containers = generator.generate_containers();
        for plan_index in 0..40 {
            let mut plan = generator.generate_plan();
            let ScanOutput::Aggregates { group_keys, aggregates, limit, .. } = &mut plan.output else {
                continue;
            };
            let has_keys = plan_index % 4 > 0 && !group_keys.is_empty();
            if !has_keys {
                let arguments =
                    aggregates.drain(..).map(|aggregate| aggregate.argument.unwrap_or(*create_column(1)));
                let count_values = |argument| Aggregate {
                    function: AggregateFunction::CountDistinct,
                    argument: Some(argument),
                };
                *aggregates = arguments.map(count_values).collect();
                group_keys.clear();
                *limit = None;
            }
            let options = generator.generate_run_options().page;
            let expected = compute_result(&containers, &plan, None, DeletedRows::NONE);
            match (run_mixed_scan(&containers, &plan, &options), expected) {
                (Ok(None), _) => {}
                (Ok(Some(rows)), Ok(expected)) => {
                    let [actual, expected] =
                        [&rows, &expected].map(|rows| convert_to_comparable(&plan, rows));
                    assert!(actual == expected, "seed {seed}: {plan:?}");
                    nonempty_counts[usize::from(has_keys)] += usize::from(!rows.is_empty());
                }
                (Err(error), Err(_)) if error.kind == ErrorKind::InvalidInput => {}
                (actual, _) => panic!("seed {seed}: {plan:?} has the error {:?}", actual.err()),
            }
        }
    }
    assert!(nonempty_counts.iter().all(|count| *count >= 40), "{nonempty_counts:?}");
}
