//! `restow token`: creates, lists and revokes tokens.

use std::path::PathBuf;
use std::time::{Duration, UNIX_EPOCH};

use restow_client::{ClusterFile, Permissions, Right, TokenInfo};
use restow_protocol::write_private_json_file;
use restow_types::{Error, Result, TokenId};
use serde_json::json;

use crate::options::ClientOptions;
use crate::output::{print_diagnostic, print_json, print_line, print_table, warn_after_commit};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    command: Command,
}

#[derive(clap::Subcommand)]
enum Command {
    /// Create a token, by default one that can read and organize all tables
    Create(CreateArguments),
    /// List the valid tokens
    List(CommonArguments),
    /// Revoke a token, and close its connections
    Revoke {
        /// The id that `restow token list` shows
        id: u64,
        #[command(flatten)]
        common: CommonArguments,
    },
}

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    client: ClientOptions,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(clap::Args)]
struct CreateArguments {
    /// The name that history, fair queues and quotas use
    user: String,
    /// reader, appender, organizer, writer, editor or admin, on TABLE or else on all tables; repeatable [default: organizer]
    #[arg(long = "grant", value_name = "RIGHT[:TABLE]", value_parser = parse_grant)]
    grants: Vec<Grant>,
    /// Allow reading metrics; without --grant, the token has no right on any table
    #[arg(long)]
    monitor: bool,
    /// Write a cluster file with the token, with mode 0600, instead of printing the token
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    common: CommonArguments,
}

#[derive(Clone)]
struct Grant {
    right: Right,
    table: Option<String>,
}

fn parse_grant(text: &str) -> Result<Grant, String> {
    let (right, table) = text.split_once(':').map_or((text, None), |(right, table)| (right, Some(table)));
    Ok(Grant { right: right.parse()?, table: table.map(str::to_owned) })
}

pub async fn run(arguments: Arguments) -> Result<()> {
    match arguments.command {
        Command::Create(arguments) => create_token(arguments).await,
        Command::List(common) => {
            let tokens = common.client.connect().await?.list_tokens().await?;
            if common.json {
                return print_json(&json!({ "tokens": tokens }));
            }
            print_table(["ID", "USER", "CREATED", "GRANTS"], tokens.iter().map(describe_token))
        }
        Command::Revoke { id, common } => {
            common.client.connect().await?.revoke_token(TokenId(id)).await?;
            warn_after_commit(if common.json {
                print_json(&json!({ "id": id }))
            } else {
                print_line(format_args!("revoked token {id}"))
            });
            Ok(())
        }
    }
}

async fn create_token(arguments: CreateArguments) -> Result<()> {
    let CreateArguments { user, grants, monitor, output, common } = arguments;
    if let Some(path) = output.as_ref().filter(|path| path.exists()) {
        return Err(Error::invalid_input(format!(
            "--output {} exists and may hold the only copy of a token; remove it first",
            path.display()
        )));
    }
    let all_tables = (grants.is_empty() && !monitor).then_some(Right::Organizer);
    let mut permissions = Permissions { all_tables, can_monitor: monitor, ..Permissions::default() };
    for Grant { right, table } in grants {
        match table {
            Some(table) => permissions = permissions.with_table(&table, right),
            None => permissions = permissions.with_all_tables(right),
        }
    }
    let cluster = ClusterFile::read(&common.client.cluster)?;
    let client = common.client.connect().await?;
    let token = client.create_token(&user, permissions.clone()).await?;
    let id = token.get_id();
    if let Some(path) = &output
        && let Err(error) = write_private_json_file(path, &cluster.with_token(token.clone()))
    {
        // Nobody has the secret, so a failure here leaves only a useless entry in the list.
        let _ = client.revoke_token(id).await;
        return Err(Error::invalid_input(error));
    }
    let printed_token = output.is_none().then_some(token.0);
    let result = if common.json {
        print_json(&json!({ "id": id, "user": user, "permissions": permissions, "token": printed_token }))
    } else {
        print_diagnostic(format_args!(
            "created token {id} for {user}: {}",
            describe_permissions(&permissions)
        ));
        printed_token.map_or(Ok(()), print_line)
    };
    if output.is_some() {
        warn_after_commit(result);
        return Ok(());
    }
    if result.is_err() {
        let _ = client.revoke_token(id).await;
    }
    result
}

fn describe_token(token: &TokenInfo) -> [String; 4] {
    let creation_time = UNIX_EPOCH + Duration::from_millis(token.creation_unix_time_ms);
    [
        token.id.to_string(),
        token.user.clone(),
        humantime::format_rfc3339_seconds(creation_time).to_string(),
        describe_permissions(&token.permissions),
    ]
}

fn describe_permissions(permissions: &Permissions) -> String {
    let all_tables = permissions.all_tables.map(|right| format!("{right} on all tables"));
    let tables = permissions.tables.iter().map(|(table, right)| format!("{right} on {table}"));
    let monitor = permissions.can_monitor.then(|| "metrics".to_owned());
    all_tables.into_iter().chain(tables).chain(monitor).collect::<Vec<_>>().join(", ")
}
