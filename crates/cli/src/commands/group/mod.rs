//! `listcast group`.

mod arguments;
mod members;
mod reads;

pub use arguments::GroupArguments;

use crate::{
    member_list::read_member_list,
    output::{CommandError, Output},
};
use anyhow::ensure;
use arguments::{PeerArgument, SettingArguments, resolve_peers};
use clap::builder::FalseyValueParser;
use listcast_client::{
    Client, CreateOptions, ErrorCode, GroupInfo, GroupName, GroupSettings, GroupUpdate, Operation, OperationError,
    PeerId, Response,
};
use listcast_frames::json::ResponseBody;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Create a group, with the node's peer as its admin
    Create(CreateArguments),
    /// Change a group's settings, with operator.token if it is readable
    Update {
        #[command(flatten)]
        settings: SettingArguments,
        #[command(flatten)]
        target: GroupArguments,
    },
    /// Add a member
    Join(JoinArguments),
    /// Remove a member
    Leave(MemberArguments),
    /// Make the members equal to those of a file
    Sync(members::SyncArguments),
    /// List the cluster's groups
    List(reads::ListArguments),
    /// Show a group's summary, and the peers that hold its backlog
    Show(GroupArguments),
    /// List a group's members with their cursors
    Members(GroupArguments),
    /// Print a group's retained messages; it acknowledges nothing
    History(reads::HistoryArguments),
    /// Count the unread messages of several groups
    Unread(reads::UnreadArguments),
    /// Print each key's latest value in a compact group
    State(GroupArguments),
    /// List the peers that have yet to acknowledge a message
    Receipts(reads::ReceiptArguments),
    /// Grant the admin role
    Grant(MemberArguments),
    /// Revoke the admin role
    Revoke(MemberArguments),
    /// Replace all admins in one step
    Admins(AdminArguments),
    /// Drop a group's backlog, with operator.token if it is readable; members that were owed some get a gap
    Purge(GroupArguments),
    /// Delete one message, as its sender or an admin; it stays without its payload
    DeleteMessage {
        /// The message
        #[arg(index = 2)]
        sequence: u64,
        #[command(flatten)]
        target: GroupArguments,
    },
    /// Delete a group; saved messages are still delivered
    Delete(GroupArguments),
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// A first member: a peer ID or `self`; repeat the option or separate members with commas
    #[arg(long = "member", alias = "members", env = "LISTCAST_MEMBER", value_name = "PEER", value_delimiter = ',')]
    members: Vec<PeerArgument>,
    /// A file with one member per line, or `-` for standard input
    #[arg(long, env = "LISTCAST_MEMBERS_FILE", value_name = "FILE")]
    members_file: Option<PathBuf>,
    /// A further admin; repeat the option or separate admins with commas
    #[arg(long = "admin", env = "LISTCAST_ADMIN", value_name = "PEER", value_delimiter = ',')]
    admins: Vec<PeerArgument>,
    /// Let any peer join by itself
    #[arg(long, env = "LISTCAST_OPEN", value_parser = FalseyValueParser::new())]
    open: bool,
    /// Each send has a --key, and replaces that key's earlier value
    #[arg(long, env = "LISTCAST_COMPACT", value_parser = FalseyValueParser::new())]
    compact: bool,
    #[command(flatten)]
    settings: SettingArguments,
    #[command(flatten)]
    target: GroupArguments,
}

#[derive(clap::Args)]
pub struct MemberArguments {
    /// A peer ID or `self`
    #[arg(long, env = "LISTCAST_PEER", default_value = "self")]
    peer: PeerArgument,
    #[command(flatten)]
    target: GroupArguments,
}

#[derive(clap::Args)]
pub struct JoinArguments {
    /// Create an open group if none of that name exists; the settings apply only to that group
    #[arg(long, env = "LISTCAST_CREATE", value_parser = FalseyValueParser::new())]
    create: bool,
    #[command(flatten)]
    settings: SettingArguments,
    #[command(flatten)]
    member: MemberArguments,
}

#[derive(clap::Args)]
pub struct AdminArguments {
    /// A new admin: a peer ID or `self`; repeat the option or separate admins with commas
    #[arg(long = "admin", env = "LISTCAST_ADMIN", value_name = "PEER", value_delimiter = ',', required = true)]
    admins: Vec<PeerArgument>,
    /// Refuse unless these are the current admins
    #[arg(long = "expected-admin", env = "LISTCAST_EXPECTED_ADMIN", value_name = "PEER", value_delimiter = ',')]
    expected_admins: Option<Vec<PeerArgument>>,
    #[command(flatten)]
    target: GroupArguments,
}

pub async fn run_group(command: GroupCommand, output: Output) -> anyhow::Result<()> {
    let is_admin = matches!(command, GroupCommand::Grant(_));
    match command {
        GroupCommand::Create(arguments) => create_group(arguments, output).await,
        GroupCommand::Update { settings, target } => {
            let update = GroupUpdate::from(settings);
            ensure!(
                update != GroupUpdate::default(),
                CommandError::Usage("expected --retention, --max-bytes, --history or --public")
            );
            run_operation(target.prefer_operator(), output, |_| Operation::Update(update)).await
        }
        GroupCommand::Join(JoinArguments {
            create,
            settings,
            member: MemberArguments { peer: PeerArgument(peer), target },
        }) => {
            let settings = GroupSettings::default().apply_update(&settings.into());
            ensure!(
                create || settings == GroupSettings::default(),
                CommandError::Usage("the settings of a group need --create")
            );
            let options = CreateOptions { is_open: true, settings, ..CreateOptions::default() }.into();
            let operation = if create { Operation::JoinOrCreate { peer, options } } else { Operation::Join { peer } };
            run_operation(target, output, |_| operation).await
        }
        GroupCommand::Leave(MemberArguments { peer, target }) => {
            run_operation(target, output, |_| Operation::Leave { peer: peer.0 }).await
        }
        GroupCommand::Grant(MemberArguments { peer, target })
        | GroupCommand::Revoke(MemberArguments { peer, target }) => {
            run_operation(target, output, |client| Operation::SetAdmin { peer: peer.resolve(client), is_admin }).await
        }
        GroupCommand::Admins(AdminArguments { admins, expected_admins, target }) => {
            let create_operation = |client: &Client| Operation::ReplaceAdmins {
                admins: resolve_peers(&admins, client),
                expected_admins: expected_admins.map(|peers| resolve_peers(&peers, client)),
            };
            run_operation(target, output, create_operation).await
        }
        GroupCommand::Show(target) => show_group(target, output).await,
        GroupCommand::Purge(target) => run_operation(target.prefer_operator(), output, |_| Operation::Purge).await,
        GroupCommand::Delete(target) => run_operation(target, output, |_| Operation::Delete).await,
        GroupCommand::DeleteMessage { sequence, target } => {
            run_operation(target, output, |_| Operation::DeleteMessage { sequence, requires_sender: false }).await
        }
        GroupCommand::Members(target) => members::print_members(target, output).await,
        GroupCommand::Sync(arguments) => members::sync_members(arguments, output).await,
        GroupCommand::List(arguments) => reads::print_groups(arguments, output).await,
        GroupCommand::History(arguments) => reads::print_history(arguments, output).await,
        GroupCommand::Unread(arguments) => reads::print_unread_counts(arguments, output).await,
        GroupCommand::State(target) => reads::print_state(target, output).await,
        GroupCommand::Receipts(arguments) => reads::print_receipts(arguments, output).await,
    }
}

async fn create_group(arguments: CreateArguments, output: Output) -> anyhow::Result<()> {
    let CreateArguments { mut members, members_file, admins, open, compact, settings, target } = arguments;
    members.extend(members_file.as_deref().map(read_member_list).transpose()?.into_iter().flatten().map(PeerArgument));
    let settings = GroupSettings::default().apply_update(&settings.into());
    let create_operation = |client: &Client| Operation::CreateWithOptions {
        members: resolve_peers(&members, client),
        options: CreateOptions { is_open: open, is_compact: compact, admins: resolve_peers(&admins, client), settings }
            .into(),
    };
    run_operation(target, output, create_operation).await
}

async fn run_operation(
    target: GroupArguments,
    output: Output,
    create_operation: impl FnOnce(&Client) -> Operation,
) -> anyhow::Result<()> {
    let client = target.connect().await?;
    let response = client.submit(target.group.clone(), create_operation(&client)).await?;
    print_response(&target.group, response, output)
}

/// A deleted group is refused like any that does not exist, but the error names the peers that hold its backlog.
async fn show_group(target: GroupArguments, output: Output) -> anyhow::Result<()> {
    let client = target.connect().await?;
    let mut result = client.submit(target.group.clone(), Operation::Describe).await;
    if let Err(OperationError { code: ErrorCode::GroupNotFound, message, .. }) = &mut result
        && let Ok(info) = client.describe_backlog(&target.group).await
    {
        *message += &format!("; a deleted group of that name retains {} messages", info.retained_message_count);
        info.backlog_holders.iter().for_each(|holder| *message += &format!(". The {}", members::format_holder(holder)));
    }
    result?;
    // Unlike the plain summary, this one also names the holders that the shard keeps only on its disk.
    print_response(&target.group, client.submit(target.group.clone(), Operation::DescribeBacklog).await?, output)
}

fn print_response(group: &GroupName, response: Response, output: Output) -> anyhow::Result<()> {
    let text = format_response(group, &response);
    Ok(output.print_result(&ResponseBody::from(response), text)?)
}

fn format_response(group: &GroupName, response: &Response) -> String {
    match response {
        Response::Created { first_sequence } => format!("created {group:?}; first sequence {first_sequence}"),
        Response::Deleted { last_sequence } => format!("deleted {group:?}; last sequence {last_sequence}"),
        Response::MessageDeleted { sequence } => format!("deleted message {sequence} of {group:?}"),
        Response::Purged { last_sequence } => format!("purged {group:?} up to sequence {last_sequence}"),
        Response::Joined { first_sequence } => format!("joined {group:?}; first sequence {first_sequence}"),
        Response::Left { last_sequence } => format!("left {group:?}; last sequence {last_sequence}"),
        Response::Group(info) => format_summary(group, info),
        _ => format!("updated {group:?}"),
    }
}

fn format_summary(group: &GroupName, info: &GroupInfo) -> String {
    let format_period = |milliseconds| format!("{:#}", jiff::SignedDuration::from_millis(milliseconds as i64));
    let rows = [
        ("group", format!("{group:?}")),
        ("open", info.is_open.to_string()),
        ("public", info.is_public.to_string()),
        ("compact", info.is_compact.to_string()),
        ("members", info.member_count.to_string()),
        ("absent members", info.absent_member_count.to_string()),
        ("last sequence", info.last_sequence.to_string()),
        ("retained messages", info.retained_message_count.to_string()),
        ("retained bytes", info.retained_bytes.to_string()),
        ("max bytes", info.max_bytes.map_or("a fair share of the disk".into(), |limit| limit.to_string())),
        ("retention", format_period(info.retention_ms)),
        ("history", format_period(info.history_ms)),
        ("admins", info.admins.iter().map(PeerId::to_string).collect::<Vec<_>>().join(", ")),
    ];
    let holders = info.backlog_holders.iter().map(|holder| ("backlog holder", members::format_holder(holder)));
    let has_live_holder = info.backlog_holders.iter().any(|holder| holder.is_live);
    let hint = has_live_holder.then(|| ("hint", "`listcast trace` lists the members without a subscriber".into()));
    rows.into_iter()
        .chain(holders)
        .chain(hint)
        .map(|(label, value)| format!("{label:<19}{value}"))
        .collect::<Vec<_>>()
        .join("\n")
}
