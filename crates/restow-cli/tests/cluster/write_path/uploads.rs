use bytes::Bytes;
use restow_client::{ErrorKind, OpenOutcome, ReorganizationRequest};
use restow_protocol::messages::container::{
    AbortUpload, AppendPurpose, CommitUpload, OpenUpload, OpenUploadResponse, UploadPurpose, WriteBlock,
};
use restow_state::container::CommitId;
use restow_types::{BlockId, NodeId, UploadId};

use super::*;

/// An upload that nothing renews, as if its client were paused or dead.
struct RawUpload<'a> {
    fixture: &'a Fixture,
    leader: NodeId,
    id: UploadId,
}

impl<'a> RawUpload<'a> {
    async fn open(fixture: &'a Fixture, commit_id: CommitId, purpose: UploadPurpose) -> Self {
        let key = fixture.key;
        let request =
            OpenUpload { key, request_id: rand::random(), commit_id, purpose, description: String::new() };
        let replicas: Vec<_> = fixture.cluster.get_nodes().iter().map(|node| node.id).collect();
        let pool = fixture.client.get_pool();
        let deadline = fixture.client.get_call_deadline();
        match pool.call_leader(GroupId::Container(key), &replicas, &request, deadline).await.unwrap() {
            (OpenUploadResponse::Opened(id), leader) => Self { fixture, leader, id },
            response => panic!("unexpected {response:?}"),
        }
    }

    async fn open_append(fixture: &'a Fixture, id: &str) -> Self {
        Self::open(
            fixture,
            CommitId::for_append(id, id),
            UploadPurpose::Append(AppendPurpose { column_count: 1, ..Default::default() }),
        )
        .await
    }

    async fn write_block(&self, index: u32, preceding_row_count: u64, bytes: Bytes) -> Result<()> {
        let block = BlockId { upload: self.id, index };
        let request =
            WriteBlock { key: self.fixture.key, block, preceding_row_count, covered_blocks: Vec::new() };
        Ok(self.fixture.client.get_pool().call_with_payload(self.leader, &request, bytes).await.map(drop)?)
    }

    async fn commit(&self, block_count: u32) -> Result<()> {
        let request =
            CommitUpload { key: self.fixture.key, upload: self.id, block_count, removed_blocks: Vec::new() };
        Ok(self.fixture.client.get_pool().call(self.leader, &request).await.map(drop)?)
    }
}

#[tokio::test]
async fn commit_whose_reply_is_lost_survives_the_abort_and_garbage_collection() {
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    let upload = RawUpload::open_append(&fixture, "id").await;
    upload.write_block(0, 0, encode_block(0..1000).bytes).await.unwrap();
    upload.commit(1).await.unwrap();
    // The client never saw that reply, so it gives up. A second upload shows when collection has run.
    fixture
        .client
        .get_pool()
        .call(upload.leader, &AbortUpload { key: fixture.key, upload: upload.id })
        .await
        .unwrap();
    let abandoned = RawUpload::open_append(&fixture, "abandoned").await;
    abandoned.write_block(0, 0, encode_block(0..10).bytes).await.unwrap();
    fixture.wait_for_collection(ALL_NODES).await;
    fixture.assert_rows(0..1000).await;
    fixture.append_rows("id", 0..1000).await;
    fixture.assert_rows(0..1000).await;
}

#[tokio::test]
async fn timeout_is_unavailable_before_the_commit_is_sent_and_outcome_unknown_after() {
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let client = fixture.client.with_timeout(Duration::from_secs(10));
    let mut submitted = client.open_append(&snapshot, "id", "id").await.unwrap();
    let mut unsent = client.open_append(&snapshot, "unsent", "unsent").await.unwrap();
    submitted.write_block(encode_block(0..1000), Vec::new()).await.unwrap();
    wait_until("the block is staged", async || submitted.get_bytes_written() > 0).await;

    let followers = list_other_nodes(fixture.find_leader().await);
    followers.iter().for_each(|index| fixture.cluster.pause_node(*index).unwrap());
    assert_eq!(submitted.commit(Vec::new()).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    let result = async {
        unsent.write_block(encode_block(0..5), Vec::new()).await.and(unsent.commit(Vec::new()).await)
    };
    assert_eq!(result.await.unwrap_err().kind, ErrorKind::Unavailable);
    followers.iter().for_each(|index| fixture.cluster.resume_node(*index).unwrap());

    fixture.append_rows("id", 0..1000).await;
    fixture.wait_for_collection(ALL_NODES).await;
    fixture.assert_rows(0..1000).await;
}

#[tokio::test]
async fn commit_of_an_expired_upload_is_rejected() {
    let fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    let upload = RawUpload::open_append(&fixture, "id").await;
    upload.write_block(0, 0, encode_block(0..1000).bytes).await.unwrap();
    fixture.wait_for_collection(ALL_NODES).await;
    let error = upload.commit(1).await.unwrap_err();
    assert!(error.kind == ErrorKind::Unavailable && error.message.contains("expired"), "{error}");
    fixture.assert_rows(0..0).await;
}

#[tokio::test]
async fn upload_is_sent_again_after_its_leader_dies_and_the_old_blocks_are_freed() {
    let mut fixture = Fixture::start_with_retention(SHORT_RETENTION).await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "id", "id").await.unwrap();
    upload.write_block(encode_block(0..1000), Vec::new()).await.unwrap();
    fixture.wait_for_replicas("the block is pushed", ALL_NODES, |status| status.staged_bytes > 0).await;
    let leader = fixture.find_leader().await;
    fixture.cluster.kill_node(leader);
    upload.write_block(encode_block(1000..2000), Vec::new()).await.unwrap();
    assert_eq!(upload.commit(Vec::new()).await.unwrap().row_count, 2000);

    fixture.cluster.restart_stopped_nodes().await.unwrap();
    fixture.wait_for_collection(ALL_NODES).await;
    fixture.assert_rows(0..2000).await;
}

#[tokio::test]
async fn malformed_uploads_are_rejected_and_change_nothing() {
    let fixture = Fixture::start().await;
    let block = encode_block(0..1000).bytes;
    let mut corrupt = block.to_vec();
    corrupt[100] ^= 1;
    let assert_invalid = |result: Result<()>| assert_eq!(result.unwrap_err().kind, ErrorKind::InvalidInput);

    let upload = RawUpload::open_append(&fixture, "id").await;
    assert_invalid(upload.write_block(0, 0, Bytes::new()).await);
    assert_invalid(upload.write_block(u32::MAX, 0, block.clone()).await);
    assert_invalid(upload.write_block(1, u64::MAX, block.clone()).await);
    assert_invalid(upload.write_block(0, 0, corrupt.into()).await);
    // Followers may already hold the corrupt bytes under this id.
    assert_invalid(upload.write_block(0, 0, block.clone()).await);
    assert_invalid(upload.commit(1).await);

    for (preceding_row_count, block_count) in [(7, 1), (0, 0), (0, u32::MAX)] {
        let upload = RawUpload::open_append(&fixture, "id").await;
        upload.write_block(0, preceding_row_count, block.clone()).await.unwrap();
        assert_invalid(upload.commit(block_count).await);
    }
    fixture.assert_rows(0..0).await;
}

#[tokio::test]
async fn reservation_lasts_while_its_holder_lives_and_lapses_after_its_death() {
    let fixture = Fixture::start().await;
    let base_version = fixture.append_rows("id", 0..1000).await.container_version;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let manifest = fixture.client.get_manifest(&snapshot, ContainerId(0), base_version).await.unwrap();
    let reserved_blocks = vec![manifest.blocks[0].id];
    let reserve_block = async |id: &str| {
        let request = ReorganizationRequest {
            id: id.to_owned(),
            request_digest: 0,
            base_version,
            reserved_blocks: reserved_blocks.clone(),
            description: String::new(),
        };
        fixture
            .client
            .open_reorganization(&snapshot, ContainerId(0), request)
            .await
            .map_err(|error| error.kind)
    };

    let purpose = UploadPurpose::Reorganization {
        request_digest: 0,
        base_version,
        reserved_blocks: reserved_blocks.clone(),
    };
    RawUpload::open(&fixture, CommitId::for_reorganization("dead"), purpose).await;
    assert_eq!(reserve_block("conflicting").await.err(), Some(ErrorKind::Conflict));
    let mut holder = None;
    wait_until("the reservation expires", async || {
        holder = reserve_block("holder").await.ok();
        holder.is_some()
    })
    .await;

    // Longer than an unrenewed reservation lasts.
    tokio::time::sleep(Duration::from_secs(7)).await;
    assert_eq!(reserve_block("conflicting").await.err(), Some(ErrorKind::Conflict));
    fixture.append_rows("unblocked", 1000..2000).await;
    let Some(OpenOutcome::Opened(mut holder)) = holder else { panic!("the id has not been committed") };
    holder.abort().await;
    fixture.recluster_table().await;
    assert_eq!(reserve_block("stale").await.err(), Some(ErrorKind::Conflict));
}

#[tokio::test]
async fn new_leader_publishes_a_commit_whose_client_and_leader_are_gone() {
    let options = ClusterOptions { node_count: 5, ..ClusterOptions::default() };
    let mut fixture = Fixture::start_with(options, TableOptions::default()).await;
    let replicas = fixture.client.get_table_snapshot(TABLE).await.unwrap().containers[0].replicas.clone();
    let upload = RawUpload::open_append(&fixture, "id").await;
    upload.write_block(0, 0, encode_block(0..1000).bytes).await.unwrap();

    // Two running nodes are a majority of the container's three replicas, but not of the table log's five.
    let follower = *replicas.iter().find(|node| **node != upload.leader).unwrap();
    let [leader, follower] = [upload.leader, follower].map(|node| node.0 as usize - 1);
    let paused_nodes: Vec<_> = (0..5).filter(|index| ![leader, follower].contains(index)).collect();
    paused_nodes.iter().for_each(|index| fixture.cluster.pause_node(*index).unwrap());
    assert_eq!(upload.commit(1).await.unwrap_err().kind, ErrorKind::OutcomeUnknown);
    assert_eq!(fixture.get_replica_status(follower).await.unwrap().version.0, 1);
    fixture.cluster.kill_all_nodes();
    fixture.cluster.restart_stopped_nodes().await.unwrap();

    let is_published = async || fixture.client.get_table_snapshot(TABLE).await.unwrap().get_row_count() > 0;
    wait_until("the commit is published", is_published).await;
    fixture.assert_rows(0..1000).await;
}

#[tokio::test]
async fn upload_rejects_blocks_after_its_commit_or_abort() {
    let fixture = Fixture::start().await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "committed", "").await.unwrap();
    let block = upload.write_block(encode_block(0..10), Vec::new()).await.unwrap();
    let receipt = upload.commit(Vec::new()).await.unwrap();
    let error = upload.write_block(encode_block(10..20), Vec::new()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
    assert_eq!(upload.commit(vec![block]).await.unwrap_err().kind, ErrorKind::InvalidInput);
    assert_eq!(upload.commit(Vec::new()).await.unwrap(), receipt);

    let mut upload = fixture.client.open_append(&snapshot, "aborted", "").await.unwrap();
    upload.write_block(encode_block(10..20), Vec::new()).await.unwrap();
    upload.abort().await;
    let error = upload.write_block(encode_block(20..30), Vec::new()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
    assert_eq!(upload.commit(Vec::new()).await.unwrap_err().kind, ErrorKind::InvalidInput);
    fixture.assert_rows(0..10).await;
}

#[tokio::test]
async fn upload_cannot_commit_after_an_incomplete_write() {
    let fixture = Fixture::start().await;
    let snapshot = fixture.client.get_table_snapshot(TABLE).await.unwrap();
    let mut upload = fixture.client.open_append(&snapshot, "id", "").await.unwrap();
    // On this single-threaded runtime no write is sent meanwhile, so one of these calls has to wait and is dropped.
    while let Some(result) =
        futures::FutureExt::now_or_never(upload.write_block(encode_block(0..10), Vec::new()))
    {
        result.unwrap();
    }
    let error = upload.write_block(encode_block(0..10), Vec::new()).await.unwrap_err();
    assert_eq!(error.kind, ErrorKind::InvalidInput);
    assert_eq!(upload.commit(Vec::new()).await.unwrap_err().kind, ErrorKind::InvalidInput);
    fixture.assert_rows(0..0).await;
}
