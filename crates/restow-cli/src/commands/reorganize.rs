//! `restow split`, `absorb`, `recluster`, `merge` and `index`.

use std::path::PathBuf;

use restow_client::{BoundingBox, ContainerOutcome, Operation, ReorganizeOptions};
use restow_types::{Result, TableVersion};

use crate::options::ClientOptions;
use crate::progress::Progress;
use crate::report::{Item, Report};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Split the quad-tree leaves that intersect a box; a container with no tree gets one
    Split {
        /// The two numeric coordinate columns
        #[arg(long, value_name = "X,Y", value_parser = parse_column_pair)]
        columns: (String, String),
        /// Edges are included, and XMIN above XMAX wraps around
        #[arg(long = "box", value_name = "XMIN,YMIN,XMAX,YMAX", value_parser = parse_box, allow_hyphen_values = true)]
        region: BoundingBox,
        #[command(flatten)]
        arguments: Arguments,
    },
    /// Move newly appended blocks into the leaves of the quad-tree
    Absorb {
        /// The coordinate columns of the tree
        #[arg(long, value_name = "X,Y", value_parser = parse_column_pair)]
        columns: (String, String),
        #[command(flatten)]
        arguments: Arguments,
    },
    /// Rewrite blocks in a new order
    Recluster {
        /// The columns to order by
        #[arg(long, value_name = "C,...", value_delimiter = ',', required = true)]
        by: Vec<String>,
        /// Order along a Hilbert curve, so that each column prunes and not only the first
        #[arg(long)]
        curve: bool,
        #[command(flatten)]
        arguments: Arguments,
    },
    /// Merge small blocks
    Merge(Arguments),
    /// Add or drop a secondary or covering index
    Index {
        /// The key column
        #[arg(long, value_name = "C")]
        column: String,
        /// Makes a covering index, which also stores these columns
        #[arg(long, value_name = "C,...", value_delimiter = ',')]
        include: Vec<String>,
        /// Drop the index that has these columns
        #[arg(long)]
        drop: bool,
        #[command(flatten)]
        arguments: Arguments,
    },
}

#[derive(clap::Args)]
pub struct Arguments {
    table: String,
    /// Reorganize only the blocks whose bounds may match this SQL predicate
    #[arg(long = "where", value_name = "PREDICATE", allow_hyphen_values = true)]
    predicate: Option<String>,
    /// Plan against the layout of this table version [default: the current one]
    #[arg(long, value_name = "V")]
    base_version: Option<u64>,
    /// Repeating the command with this id reports the first outcome [default: random]
    #[arg(long, value_parser = clap::builder::NonEmptyStringValueParser::new())]
    id: Option<String>,
    /// The most containers to rewrite at once
    #[arg(long, value_name = "N", default_value_t = ReorganizeOptions::default().container_concurrency)]
    jobs: usize,
    /// The rows that each container's sort holds in memory, in MiB; the rest spills to temporary files
    #[arg(long, value_name = "MIB", default_value_t = 256, value_parser = clap::value_parser!(u16).range(1..=1024))]
    sort_memory: u16,
    /// The directory for spilled rows [default: $TMPDIR]
    #[arg(long, value_name = "DIR")]
    temporary_directory: Option<PathBuf>,
    /// Reserve no blocks, so that only the commit detects a conflict (for tests and benchmarks)
    #[arg(long)]
    no_reservation: bool,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    client: ClientOptions,
}

pub async fn run(command: Command) -> Result<()> {
    let (operation, arguments) = match command {
        Command::Split { columns: (x, y), region, arguments } => {
            (Operation::Split { x, y, region }, arguments)
        }
        Command::Absorb { columns: (x, y), arguments } => (Operation::Absorb { x, y }, arguments),
        Command::Recluster { by, curve, arguments } => {
            (Operation::Recluster { columns: by, use_curve: curve }, arguments)
        }
        Command::Merge(arguments) => (Operation::Merge, arguments),
        Command::Index { column, include: included, drop, arguments } => match drop {
            true => (Operation::DropIndex { column, included }, arguments),
            false => (Operation::AddIndex { column, included }, arguments),
        },
    };
    let mut options = ReorganizeOptions {
        id: arguments.id.clone(),
        predicate: arguments.predicate,
        base_version: arguments.base_version.map(TableVersion),
        container_concurrency: arguments.jobs,
        bypass_reservations: arguments.no_reservation,
        ..ReorganizeOptions::default()
    };
    options.rewrite.memory_budget_bytes = usize::from(arguments.sort_memory) << 20;
    if let Some(directory) = arguments.temporary_directory {
        options.rewrite.temporary_directory = directory;
    }

    let result = async {
        let _progress = Progress::start_spinner(format!("reorganizing {}", arguments.table));
        arguments.client.connect().await?.reorganize(&arguments.table, &operation, &options).await
    };
    let outcome = match result.await {
        Ok(outcome) => outcome,
        Err(error) => return Report::new(arguments.id, arguments.json).finish(Err(error)),
    };
    let mut report = Report::new(arguments.id, arguments.json);
    report.set_id(outcome.id.clone());
    report.set_base_version(outcome.table_version);
    for ContainerOutcome { container, bytes_written, result } in outcome.outcomes {
        report.add_item(Item {
            name: format!("container {container}"),
            id: outcome.id.clone(),
            row_count: result.as_ref().map_or(0, |receipt| receipt.row_count),
            bytes_written,
            outcome: result.map(|receipt| receipt.version),
        });
    }
    report.finish(Ok(()))
}

fn parse_column_pair(text: &str) -> Result<(String, String), &'static str> {
    match text.split(',').collect::<Vec<_>>()[..] {
        [x, y] => Ok((x.to_owned(), y.to_owned())),
        _ => Err("expected two column names, such as lon,lat"),
    }
}

fn parse_box(text: &str) -> Result<BoundingBox, &'static str> {
    match text.split(',').map(|edge| edge.trim().parse()).collect::<Result<Vec<f64>, _>>().as_deref() {
        Ok(&[x_min, y_min, x_max, y_max]) => Ok(BoundingBox { x_min, y_min, x_max, y_max }),
        _ => Err("expected four numbers, such as -10,35,30,60"),
    }
}
