//! Selects the containers that a scan must read, by their bounds.

use restow_protocol::messages::query::ScanTask;
use restow_scan::CompiledScan;

use super::TableView;

/// Returns a task for each container that may have a match, in the order in which to scan them.
pub(super) fn select_containers(view: &TableView, compiled: &CompiledScan) -> Vec<ScanTask> {
    let containers = &view.get_snapshot().containers;
    // Merging the bounds of a small table would cost more than testing each container.
    let is_small = containers.iter_chunks().len() == 1;
    let chunks = containers
        .iter_chunks()
        .filter(|chunk| is_small || compiled.may_match_any(chunk.get_ids(), chunk.get_statistics()));
    let mut tasks: Vec<_> = chunks
        .flat_map(|chunk| chunk.get_entries())
        .filter(|entry| {
            view.get_row_count(entry) > 0
                && compiled.may_match(entry.definition.id, &entry.publication.statistics)
        })
        .map(|entry| view.create_task(entry))
        .collect();
    // Scanning the best containers first lets the top-k bound prune the rest.
    tasks.sort_by_cached_key(|task| {
        compiled.rank_container(task.manifest.container, &view.get_entry(task).publication.statistics)
    });
    tasks
}
