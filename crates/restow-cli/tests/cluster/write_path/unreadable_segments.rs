//! A replica of a table's log that cannot read its segments, on a disk that otherwise works.

use futures::StreamExt;
use restow_types::DiskFault;

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_leader_that_cannot_read_any_copy_of_its_segments_fails_no_append() {
    // The ids of 4,096 appends go to a segment, which the leader reads for each later retry.
    const ROW_COUNT: i64 = 4200;
    let options = ClusterOptions { no_merge: true, enable_disk_faults: true, ..ClusterOptions::default() };
    let fixture = Fixture::start_with(options, TableOptions::default()).await;
    let append_row = async |index: i64| fixture.append_rows(&index.to_string(), index..index + 1).await;
    stream::iter(0..ROW_COUNT).map(append_row).buffer_unordered(64).count().await;
    let group = GroupId::Table(fixture.key.table);
    let mut row_count = ROW_COUNT;
    let mut leader = None;
    wait_until("the table log has a leader", async || {
        leader = fixture.cluster.find_leader(group).await;
        leader.is_some()
    })
    .await;
    fixture.cluster.set_disk_fault(leader.unwrap(), Some(DiskFault::UnreadableSegments)).unwrap();
    wait_until("another node leads the table log", async || {
        append_row(row_count).await;
        row_count += 1;
        append_row(0).await;
        fixture.cluster.find_leader(group).await.is_some_and(|successor| Some(successor) != leader)
    })
    .await;
    append_row(row_count).await;
    assert_eq!(fixture.read_values(&fixture.get_view().await).await.unwrap().len() as i64, row_count + 1);
}
