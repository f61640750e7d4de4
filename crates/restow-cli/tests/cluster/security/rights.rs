use restow_protocol::messages::{
    change, container, directory, global_index, history, index_feed, index_shuffle, index_verification, node,
    placement, purge, query, recovery, streams, table, token, view, workload,
};
use restow_protocol::{CallError, Request};
use restow_scan::{ScanOutput, ScanPlan};
use restow_types::{NodeId, TableId, deserialize, serialize};

use super::*;
use crate::support::wait_until;

/// The weakest caller that a request must accept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Level {
    AnyToken,
    Monitor,
    Table(Right),
    /// A right on the name of the table with id 0, which does not extend to that id.
    TableName(Right),
    Upload,
    ClusterAdmin,
    Node,
}

impl Level {
    fn satisfies(self, required: Self) -> bool {
        use Right::{Admin, Appender, Editor, Organizer, Reader, Writer};

        match (self, required) {
            (_, Self::AnyToken) => true,
            (Self::ClusterAdmin, _) => required != Self::Node,
            (Self::Table(held) | Self::TableName(held), Self::TableName(right)) => {
                Self::Table(held).satisfies(Self::Table(right))
            }
            (Self::Table(held), Self::Upload) => held != Reader,
            (Self::Table(Admin), Self::Table(_)) | (Self::Table(_), Self::Table(Reader)) => true,
            (Self::Table(Writer), Self::Table(Appender | Organizer)) => true,
            (Self::Table(Editor), Self::Table(Appender | Organizer | Writer)) => true,
            _ => self == required,
        }
    }
}

/// Returns the request whose every field is zero or empty. It thus names the table with id 0.
fn create_zeroed_request<R: Request>() -> R {
    decode_with_zero_padding(&[])
}

fn decode_with_zero_padding<R: Request>(prefix: &[u8]) -> R {
    (0..1024).find_map(|length| deserialize(&[prefix, &vec![0; length]].concat()).ok()).expect(R::METHOD)
}

/// Node 1 has a replica of every group. It checks the right before it redirects or validates.
async fn check_request<R: Request>(callers: &[(Level, Client)], expected: Level, request: &R) {
    for (index, (level, client)) in callers.iter().enumerate() {
        let result = client.get_pool().call(NodeId(1), request).await;
        let error = match result {
            Err(CallError::Failed(error)) => Some(error),
            Ok(_) | Err(CallError::NotLeader { .. }) => None,
            Err(error) => panic!("{} did not reach the node: {error:?}", R::METHOD),
        };
        let is_denied = error.as_ref().is_some_and(|error| error.kind == ErrorKind::PermissionDenied);
        assert_eq!(
            is_denied,
            !level.satisfies(expected),
            "{} from caller {index} at {level:?}: {error:?}",
            R::METHOD
        );
    }
}

#[tokio::test]
async fn each_request_needs_exactly_its_right() {
    use Right::{Admin, Appender, Organizer, Reader, Writer};

    let fixture = Fixture::start(|_| {}).await;
    let mut grants = vec![
        (Level::Monitor, Permissions { can_monitor: true, ..Permissions::default() }),
        (Level::AnyToken, Permissions::default().with_table(OTHER_TABLE, Admin)),
        (Level::ClusterAdmin, Permissions::for_all_tables(Admin)),
    ];
    grants.extend(Right::ALL.map(|right| (Level::Table(right), grant_on_table(right))));
    grants.extend(
        [Reader, Appender, Organizer, Writer]
            .map(|right| (Level::Table(right), Permissions::for_all_tables(right))),
    );
    let mut callers = vec![(Level::ClusterAdmin, fixture.root.clone())];
    callers.extend(create_callers(&fixture, grants).await);
    check_every_request(&callers).await;
}

#[tokio::test]
async fn no_request_reaches_a_dropped_table_with_a_token_for_its_successor_of_the_same_name() {
    let fixture = Fixture::start(|_| {}).await;
    assert_eq!(fixture.root.get_table_snapshot(TABLE).await.unwrap().id, TableId(0));
    fixture.root.drop_table(TABLE).await.unwrap();
    fixture.root.create_table(TABLE, get_schema(), TableOptions::default()).await.unwrap();
    let mut grants = vec![(Level::AnyToken, Permissions::default().with_table(OTHER_TABLE, Right::Admin))];
    grants.extend(Right::ALL.map(|right| (Level::TableName(right), grant_on_table(right))));
    let callers = create_callers(&fixture, grants).await;
    let request: query::ReadManifest = create_zeroed_request();
    wait_until("node 1 knows the drop", async || {
        let result = callers.last().unwrap().1.get_pool().call(NodeId(1), &request).await;
        get_error_kind(result.map_err(Into::into)) == Some(ErrorKind::PermissionDenied)
    })
    .await;
    check_every_request(&callers).await;
    let successor = fixture.cluster.create_client().get_table_snapshot(TABLE).await;
    assert_ne!(successor.ok().map(|snapshot| snapshot.id), Some(TableId(0)));
}

async fn create_callers(fixture: &Fixture, grants: Vec<(Level, Permissions)>) -> Vec<(Level, Client)> {
    let mut callers = Vec::new();
    for (level, permissions) in grants {
        let client = fixture.create_user("ada", permissions).await;
        wait_until("node 1 knows the token", async || {
            client.get_pool().call(NodeId(1), &node::Ping).await.is_ok()
        })
        .await;
        callers.push((level, client));
    }
    callers
}

/// Sends each kind of request from each caller, for the table with id 0 or for the name `TABLE`.
async fn check_every_request(callers: &[(Level, Client)]) {
    use Right::{Admin, Appender, Organizer, Reader};

    macro_rules! check_requests {
        ($expected:expr; $($request:ty),+) => {
            $(check_request(callers, $expected, &create_zeroed_request::<$request>()).await;)+
        };
    }
    check_requests!(Level::AnyToken; node::Ping, node::GetNodeStatus, directory::ListTables, view::ListViews, directory::CountRequests,
        token::DescribeCaller, placement::GetTopology, placement::GetPlacement, placement::DescribeCluster,
        node::CheckLinks, node::ProbePeer, node::ListReachablePeers, node::TestDisk);
    check_requests!(Level::Table(Reader);
        query::ReadManifest, query::ReadBlockRanges, change::ReadDeletions, query::ListHeldContainers,
        table::ReadTable, table::ReadTableCut, streams::ReadSourceOffsets, streams::ReadAppendRoute, table::ReadSchemas, table::FindTableVersion, table::ListPublications,
        table::ReadTableReplica,
        container::ReadHistory, container::GetReplicaStatus, container::ReportCorruption,
        table::RelayTableRead, global_index::RelayStaleOutline, global_index::ScanPartitions, global_index::ReadIndexReport);
    let output = ScanOutput::Rows { projection: Vec::new(), top_k: None };
    let plan = ScanPlan { columns: Vec::new(), filter: None, output, use_pruning: true };
    let scan: query::ScanPage = decode_with_zero_padding(&serialize(&(TableId(0), plan)));
    check_request(callers, Level::Table(Reader), &scan).await;
    check_request(callers, Level::TableName(Reader), &directory::FindTable { name: "SALES".to_owned() })
        .await;
    check_requests!(Level::Table(Appender); container::FindCommitIds, container::FindAppend, container::DeferSeal, table::CheckOpenContainer);
    check_requests!(Level::Upload;
        container::WriteBlock, container::CopyBlock, container::CommitUpload, container::CommitAppend, container::RenewUpload, container::AbortUpload,
        container::GetLeaderTerm);
    check_requests!(Level::Table(Organizer);
        container::VerifyReplica, table::VerifyLogs, workload::ClaimReview, workload::ListWorkloads, workload::ReadWorkload,
        workload::RenewReview, workload::FinishReview, workload::SetTableLayout,
        global_index::ChangeGlobalIndexes, global_index::ClaimOrganizerLease, global_index::SampleContainers, global_index::SamplePartition,
        index_verification::DigestContainerCells, index_verification::DigestPartitionCopy);
    let report = global_index::ReadIndexReport { lists_classes: true, ..create_zeroed_request() };
    check_request(callers, Level::Table(Organizer), &report).await;
    let append: container::OpenUpload = create_zeroed_request();
    assert!(matches!(append.purpose, container::UploadPurpose::Append { .. }));
    check_request(callers, Level::Table(Appender), &append).await;
    check_requests!(Level::Table(Right::Editor); change::ClaimChangeTurn, change::UpdateChangeTurn, purge::StartPurge, purge::ErasePurgedRows,
        purge::FindExpiredDeletions);
    check_requests!(Level::Node; purge::FinishPurge);
    let source = Some(restow_client::SourceRange::for_change(0));
    let purpose = container::UploadPurpose::Append(container::AppendPurpose { source, ..Default::default() });
    check_request(callers, Level::Table(Right::Editor), &container::OpenUpload { purpose, ..append.clone() })
        .await;
    let purpose = container::UploadPurpose::Reorganization {
        request_digest: 0,
        base_version: Default::default(),
        reserved_blocks: Vec::new(),
    };
    check_request(callers, Level::Table(Organizer), &container::OpenUpload { purpose, ..append }).await;
    check_requests!(Level::ClusterAdmin; streams::ChangeStreams, token::CreateToken, token::ListTokens, token::RevokeToken, table::ReadContainerEntry,
        placement::SetNodeState, placement::PreviewRecovery, placement::ForceRecovery, placement::Resynchronize,
        recovery::ExchangeNodes, recovery::RecoverCluster, recovery::SalvageContainer, placement::ListRetainedContainers);
    check_requests!(Level::Monitor; node::GetMetrics);
    check_requests!(Level::Node; table::ReportSlowLeader, recovery::ReadInventory, recovery::ListPlacements, recovery::MarkNodesLost,
        recovery::ConfirmTable, recovery::ReconcileTable, recovery::ReadContainerState, recovery::ReadIdArchive,
        recovery::FetchCorruptBlock, recovery::AbandonFile, recovery::ReadFencedTable, recovery::RepeatDeletions,
        recovery::ListCachedDeletions, recovery::ReadCachedDeletions,
        recovery::FindRecordedAppends, recovery::FindForkBase, recovery::FindLostBlocks, recovery::FollowSeal);
    check_requests!(Level::Node;
        streams::ReportStreamLoad, streams::DrainAppends, table::Batch<table::FindAppends>, table::Batch<table::Publish>,
        container::PushBlock, container::FetchBlock, table::FindAppends, table::ImportAppends,
        table::CopySegment, table::ReadSegment, table::Publish, table::RecordLogPosition,
        history::ReadKnownCommits, history::ContinueTableLog, history::AddIncarnation, history::AdoptIncarnations,
        history::PromiseIncarnation, history::PrepareIncarnation,
        directory::RegisterNode, directory::PlaceContainers, directory::ReleaseTable, directory::ReadAssignments,
        directory::AnnounceChange, directory::SetContainerWeights, token::ReadAccess, token::ReadPeerAccess, token::ReadTokenVersion,
        directory::ReleaseContainer, container::CheckDisk, container::FindGarbage,
        index_feed::PushRows, index_feed::ExtractRows, index_feed::ListSegments, index_feed::ShareMaintenance, index_shuffle::ShuffleRows, index_feed::ReadSegmentBlock,
        global_index::ReadStaleOutline, table::InvalidateName, table::DropTable, container::FenceAppends, container::CheckVoter, directory::CanPlaceContainer, directory::ListContainers,
        table::ReadTableHeader, table::UpdateWitness, table::SetReplicas, table::RewindContainer,
        placement::ProbeNode, placement::ChangeMembership, placement::WaitForCatchUp, placement::ResetPlacement);
    let creation = directory::CreateTable { name: TABLE.to_owned(), ..create_zeroed_request() };
    check_request(callers, Level::TableName(Admin), &creation).await;
    check_requests!(Level::Table(Admin); table::AlterTable, table::RestoreTable, directory::RenewStagedTable, directory::DiscardTable,
        directory::ListEarlierAttempts);
    let publication = directory::PublishTable { name: TABLE.to_owned(), ..create_zeroed_request() };
    check_request(callers, Level::TableName(Admin), &publication).await;
    let lookup = directory::FindPublishedTable { name: TABLE.to_owned(), commit_digest: 0 };
    check_request(callers, Level::TableName(Admin), &lookup).await;
    let rename = directory::RenameTable {
        name: TABLE.to_owned(),
        new_name: TABLE.to_owned(),
        ..create_zeroed_request()
    };
    check_request(callers, Level::TableName(Admin), &rename).await;
    let drop = directory::DropNamedTable { name: TABLE.to_owned(), ..create_zeroed_request() };
    check_request(callers, Level::TableName(Admin), &drop).await;
    check_request(callers, Level::TableName(Reader), &view::FindView { name: TABLE.to_owned() }).await;
    let mut create_view: view::CreateView = create_zeroed_request();
    create_view.view.name = TABLE.to_owned();
    check_request(callers, Level::TableName(Admin), &create_view).await;
    let drop_view = view::DropView { name: TABLE.to_owned(), ..create_zeroed_request() };
    check_request(callers, Level::TableName(Admin), &drop_view).await;
}

#[tokio::test]
async fn a_right_applies_to_a_table_that_is_created_later_or_again() {
    let fixture = Fixture::start(|_| {}).await;
    let owner = fixture.create_user("ada", Permissions::default().with_table("drafts", Right::Admin)).await;
    for _ in 0..2 {
        owner.create_table("Drafts", get_schema(), TableOptions::default()).await.unwrap();
        append_rows(&owner, "drafts", "id", 0..10).await.unwrap();
        assert_eq!(owner.list_tables().await.unwrap(), ["Drafts"]);
        owner.drop_table("drafts").await.unwrap();
    }
}
