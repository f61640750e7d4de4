use std::ops::Bound;
use std::time::{Duration, Instant};

use restow_protocol::messages::table::{ReadTable, RelayTableRead};
use restow_protocol::messages::workload::SetTableLayout;
use restow_types::{
    ColumnId, ContainerId, GroupId, KdTreeLayout, NodeId, RangeTest, TableId, TableLayout, TableVersion,
    Value, WeightedPredicate, serialize,
};

use super::*;
use crate::support::{assert_exit_code, run_restow};

const CONSTANT: i64 = 4_111_111_111_111_111;

fn create_layout() -> TableLayout {
    let bound = Bound::Included(Value::Int(CONSTANT));
    let tests = vec![RangeTest { column: ColumnId(1), ranges: vec![(bound.clone(), bound)] }];
    let predicates = vec![WeightedPredicate { weight: 1, tests }];
    let kd_tree = KdTreeLayout { columns: vec![ColumnId(1)], zone_rows: 1024, predicates };
    TableLayout { kd_tree: Some(kd_tree), ..TableLayout::default() }
}

fn contains_constant(response: &impl serde::Serialize) -> bool {
    let bytes = serialize(response);
    let patterns = [serialize(&Value::Int(CONSTANT)), CONSTANT.to_string().into_bytes()];
    patterns.iter().any(|pattern| bytes.windows(pattern.len()).any(|window| window == pattern))
}

#[tokio::test]
async fn only_the_organizer_right_reads_query_constants() {
    let fixture = Fixture::start(|_| {}).await;
    let table = TableId(0);
    let group = GroupId::Table(table);
    let nodes = [1, 2, 3].map(NodeId);
    let deadline = Instant::now() + Duration::from_secs(120);
    let request = SetTableLayout { table, layout: create_layout(), base_version: Default::default() };
    fixture.root.get_pool().call_leader(group, &nodes, &request, deadline).await.unwrap();
    let predicate = format!("value <> {CONSTANT}");
    let recluster = ["recluster", TABLE, "--by", "value", "--where", &predicate];
    assert_exit_code(&run_restow(&fixture.cluster, &recluster).await, 0);

    for right in Right::ALL {
        let expected = !matches!(right, Right::Reader | Right::Appender);
        let client = fixture.create_user("ada", grant_on_table(right)).await;
        let snapshot = client.get_table_snapshot(TABLE).await.unwrap();
        let pool = client.get_pool();
        for known_version in [None, Some(TableVersion(0))] {
            let direct = ReadTable { table, known_version, accepts_relay: false };
            let (update, _) = pool.call_leader(group, &nodes, &direct, deadline).await.unwrap();
            assert_eq!(contains_constant(&update), expected, "{right}");
            let relayed = RelayTableRead { table, known_version, log_replicas: Vec::new() };
            let (update, _) = pool.call_leader(group, &nodes, &relayed, deadline).await.unwrap();
            assert_eq!(contains_constant(&update), expected, "{right}");
        }
        let history = client.get_container_history(&snapshot, ContainerId(0)).await.unwrap();
        assert_eq!(contains_constant(&history), expected, "{right}");
    }

    let appender = fixture.create_user("loader", grant_on_table(Right::Appender)).await;
    assert_eq!(append_rows(&appender, TABLE, "large", 0..20_000).await.unwrap().row_count, 20_000);
}
