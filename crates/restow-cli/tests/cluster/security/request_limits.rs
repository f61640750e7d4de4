//! Requests that no client of this repository sends, each just past a documented limit.

use bytes::Bytes;
use restow_format::{BlockStreamWriter, StoredColumn, StreamOptions};
use restow_protocol::Request;
use restow_protocol::messages::container::{OpenUpload, UploadPurpose, WriteBlock};
use restow_protocol::messages::query::{ManifestReference, ReadBlockRanges, ScanPage, ScanTask};
use restow_scan::Stripe;
use restow_state::container::CommitId;
use restow_types::{BlockId, ContainerVersion, NodeId, UploadId};

use super::uploads::{KEY, create_append_request, open_upload};
use super::*;

fn assert_rejected<T>(result: Result<T>, expected_text: &str) {
    let error = result.err().unwrap_or_else(|| panic!("accepted: {expected_text}"));
    assert!(error.kind == ErrorKind::InvalidInput && error.message.contains(expected_text), "{error}");
}

async fn assert_call_rejected<R: Request>(client: &Client, request: R, expected_text: &str) {
    assert_rejected(client.get_pool().call(NodeId(1), &request).await.map_err(Into::into), expected_text);
}

fn get_block_id(index: u32) -> BlockId {
    BlockId { upload: UploadId { term: 1, sequence: 0 }, index }
}

#[tokio::test]
async fn oversized_reads_are_rejected() {
    let Fixture { root, .. } = &Fixture::start(|_| {}).await;
    let scan = ScanPage {
        table: KEY.table,
        plan: Bytes::new(),
        programs: Vec::new(),
        tasks: Vec::new(),
        options: Default::default(),
        service_time: Default::default(),
        timeout: None,
        fan_out: 1,
        assumed_version: None,
        read_cache_sources: Vec::new(),
    };
    let version = ContainerVersion(1);
    let manifest = ManifestReference { container: KEY.container, version, hash: None };
    let task = ScanTask {
        manifest,
        stripe: Stripe::WHOLE,
        cursor: Default::default(),
        row_count_limit: None,
        deletions: None,
    };
    for (request, expected_text) in [
        (ScanPage { tasks: vec![task; 4097], ..scan.clone() }, "number of tasks"),
        (ScanPage { programs: vec![Bytes::new(); 65], ..scan.clone() }, "number of programs"),
        (ScanPage { read_cache_sources: vec![NodeId(2); 9], ..scan.clone() }, "read cache sources"),
        (ScanPage { programs: vec![vec![0; 8 << 20].into()], ..scan.clone() }, "the limit is 8388608"),
    ] {
        assert_call_rejected(root, request, expected_text).await;
    }
    for (ranges, expected_text) in
        [(vec![0..1; 65_537], "number of ranges"), (vec![0..(32 << 20) + 1; 2], "total length")]
    {
        let request = ReadBlockRanges { container: KEY, version, block: get_block_id(0), ranges };
        assert_call_rejected(root, request, expected_text).await;
    }
    assert_eq!(root.list_tables().await.unwrap().len(), 2);
}

#[tokio::test]
async fn oversized_uploads_are_rejected() {
    let Fixture { root, .. } = &Fixture::start(|_| {}).await;
    let request = OpenUpload { description: "x".repeat(1025), ..create_append_request(0) };
    assert_rejected(open_upload(root, &request).await, "description has 1025 bytes");
    let purpose = UploadPurpose::Reorganization {
        request_digest: 0,
        base_version: ContainerVersion(1),
        reserved_blocks: (0..=131_072).map(get_block_id).collect(),
    };
    let commit_id = CommitId::for_reorganization("id");
    let request = OpenUpload { purpose, commit_id, ..create_append_request(0) };
    assert_rejected(open_upload(root, &request).await, "more than 131072 existing blocks");

    let (upload, leader) = open_upload(root, &create_append_request(0)).await.unwrap();
    let mut writer =
        BlockStreamWriter::new(StoredColumn::list_from_schema(&get_schema()), StreamOptions::default());
    writer.write_batch(create_batch(0..1).columns()).unwrap();
    for (index, bytes, expected_text) in [
        (131_072, writer.flush_blocks().unwrap().remove(0).bytes, "131072 blocks"),
        (0, vec![0; (64 << 20) + 1].into(), "67108864"),
    ] {
        let block = BlockId { upload, index };
        let write = WriteBlock { key: KEY, block, preceding_row_count: 0, covered_blocks: Vec::new() };
        let result = root.get_pool().call_with_payload(leader, &write, bytes).await;
        assert_rejected(result.map_err(Into::into), expected_text);
    }
}

#[tokio::test]
async fn a_container_has_at_most_4096_open_uploads() {
    let Fixture { root, .. } = &Fixture::start(|_| {}).await;
    let open_next = async |request_id| open_upload(root, &create_append_request(request_id)).await;
    let results = futures::future::join_all((0..=4096).map(open_next)).await;
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(matches!(&errors[..], [error] if error.message.contains("4096 open uploads")), "{errors:?}");
}
