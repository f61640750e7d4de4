use bytes::Bytes;
use restow_protocol::messages::container::{
    AbortUpload, AppendPurpose, CommitUpload, OpenUpload, OpenUploadResponse, RenewUpload, UploadPurpose,
    WriteBlock,
};
use restow_state::container::CommitId;
use restow_types::{
    BlockId, ContainerId, ContainerKey, ContainerVersion, GroupId, NodeId, TableId, UploadId,
};

use super::*;

pub(super) const KEY: ContainerKey = ContainerKey { table: TableId(0), container: ContainerId(0) };

pub(super) fn create_append_request(request_id: u128) -> OpenUpload {
    OpenUpload {
        key: KEY,
        request_id,
        commit_id: CommitId::for_append("", "id"),
        purpose: UploadPurpose::Append(AppendPurpose { column_count: 1, ..Default::default() }),
        description: String::new(),
    }
}

pub(super) async fn open_upload(client: &Client, request: &OpenUpload) -> Result<(UploadId, NodeId)> {
    let replicas = [1, 2, 3].map(NodeId);
    let deadline = client.get_call_deadline();
    match client.get_pool().call_leader(GroupId::Container(KEY), &replicas, request, deadline).await? {
        (OpenUploadResponse::Opened(upload), leader) => Ok((upload, leader)),
        response => panic!("unexpected {response:?}"),
    }
}

#[tokio::test]
async fn only_the_token_that_opened_an_upload_can_use_it() {
    let fixture = Fixture::start(|_| {}).await;
    let owner = fixture.create_user("ada", grant_on_table(Right::Writer)).await;
    let other_writer = fixture.create_user("eve", grant_on_table(Right::Writer)).await;
    let organizer_of_same_user = fixture.create_user("ada", grant_on_table(Right::Organizer)).await;
    let (upload, leader) = open_upload(&owner, &create_append_request(1)).await.unwrap();
    assert_ne!(open_upload(&other_writer, &create_append_request(1)).await.unwrap().0, upload);

    let block = BlockId { upload, index: 0 };
    let write = WriteBlock { key: KEY, block, preceding_row_count: 0, covered_blocks: Vec::new() };
    let commit = CommitUpload { key: KEY, upload, block_count: 0, removed_blocks: Vec::new() };
    for client in [&other_writer, &organizer_of_same_user, &fixture.root] {
        let pool = client.get_pool();
        for result in [
            pool.call_with_payload(leader, &write, Bytes::new()).await.map(drop),
            pool.call(leader, &RenewUpload { key: KEY, upload }).await,
            pool.call(leader, &commit).await.map(drop),
            pool.call(leader, &AbortUpload { key: KEY, upload }).await,
        ] {
            assert_eq!(get_error_kind(result.map_err(Into::into)), Some(ErrorKind::PermissionDenied));
        }
    }
    owner.get_pool().call(leader, &RenewUpload { key: KEY, upload }).await.unwrap();

    let purpose = UploadPurpose::Reorganization {
        request_digest: 0,
        base_version: ContainerVersion(1),
        reserved_blocks: Vec::new(),
    };
    let with_append_id = OpenUpload { purpose, ..create_append_request(2) };
    let error = open_upload(&organizer_of_same_user, &with_append_id).await.unwrap_err();
    assert!(error.message.contains("the id of an append"), "{error}");
    for commit_id in [CommitId::FOR_MERGE, CommitId::for_reorganization("id")] {
        let request = OpenUpload { commit_id, ..create_append_request(3) };
        let error = open_upload(&owner, &request).await.unwrap_err();
        assert!(error.message.contains("not the id of an append"), "{error}");
    }
}

#[tokio::test]
async fn quotas_limit_each_user_and_are_returned_when_an_upload_ends() {
    let fixture = Fixture::start(|config| {
        config.settings.max_uploads_per_user = 2;
        config.settings.max_upload_bytes_per_user = 100_000;
    })
    .await;
    let writer = fixture.create_user("ada", grant_on_table(Right::Writer)).await;
    let error = append_rows(&writer, TABLE, "large", 0..20_000).await.unwrap_err();
    assert!(
        error.kind == ErrorKind::InvalidInput && error.message.contains("max_upload_bytes_per_user"),
        "{error}"
    );
    for id in ["a", "b", "c"] {
        append_rows(&writer, TABLE, id, 0..10_000).await.unwrap();
    }
    append_rows(&fixture.root, TABLE, "large", 0..20_000).await.unwrap();

    let (upload, leader) = open_upload(&writer, &create_append_request(1)).await.unwrap();
    open_upload(&writer, &create_append_request(2)).await.unwrap();
    let second_token = fixture.create_user("ada", grant_on_table(Right::Writer)).await;
    let result = open_upload(&second_token, &create_append_request(3)).await;
    assert_eq!(get_error_kind(result), Some(ErrorKind::Overloaded));
    let other_user = fixture.create_user("bob", grant_on_table(Right::Writer)).await;
    append_rows(&other_user, TABLE, "d", 0..10).await.unwrap();
    writer.get_pool().call(leader, &AbortUpload { key: KEY, upload }).await.unwrap();
    append_rows(&second_token, TABLE, "e", 0..10).await.unwrap();
}
