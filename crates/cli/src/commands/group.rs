//! `listcast group`.

use crate::{connection::ConnectionArguments, member_list::read_member_list, output::Output};
use clap::builder::FalseyValueParser;
use listcast_client::{Client, GroupName, Operation, OperationError, PeerId, Response};
use listcast_frames::json::{MemberBody, ResponseBody, parse_peer};
use listcast_group::MAX_PAGE_MEMBERS;
use std::{
    io::{self, Write},
    path::PathBuf,
    str::FromStr,
};

#[derive(clap::Subcommand)]
pub enum GroupCommand {
    /// Create a group, with the node's peer as its admin
    Create(CreateArguments),
    /// Add a member
    Join(MemberArguments),
    /// Remove a member
    Leave(MemberArguments),
    /// Show a group's summary
    Show(GroupArguments),
    /// List a group's members with their cursors
    Members(GroupArguments),
    /// Grant the admin role
    Grant(MemberArguments),
    /// Revoke the admin role
    Revoke(MemberArguments),
    /// Delete a group; saved messages are still delivered
    Delete(GroupArguments),
}

#[derive(clap::Args)]
pub struct GroupArguments {
    /// The group's name
    group: GroupName,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args)]
pub struct CreateArguments {
    /// A first member: a peer ID or `self`; repeat the option or separate members with commas
    #[arg(long = "member", alias = "members", env = "LISTCAST_MEMBER", value_name = "PEER", value_delimiter = ',')]
    members: Vec<PeerArgument>,
    /// A file with one member per line, or `-` for standard input
    #[arg(long, env = "LISTCAST_MEMBERS_FILE", value_name = "FILE")]
    members_file: Option<PathBuf>,
    /// Let any peer join by itself
    #[arg(long, env = "LISTCAST_OPEN", value_parser = FalseyValueParser::new())]
    open: bool,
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

/// A peer ID, or `None` for `self`.
#[derive(Clone, Copy)]
struct PeerArgument(Option<PeerId>);

impl FromStr for PeerArgument {
    type Err = OperationError;

    fn from_str(text: &str) -> Result<Self, OperationError> {
        parse_peer(text.trim()).map(Self)
    }
}

pub async fn run_group(command: GroupCommand, output: Output) -> anyhow::Result<()> {
    let (GroupCommand::Create(CreateArguments { target, .. })
    | GroupCommand::Join(MemberArguments { target, .. })
    | GroupCommand::Leave(MemberArguments { target, .. })
    | GroupCommand::Grant(MemberArguments { target, .. })
    | GroupCommand::Revoke(MemberArguments { target, .. })
    | GroupCommand::Show(target)
    | GroupCommand::Members(target)
    | GroupCommand::Delete(target)) = &command;
    let client = target.connection.connect().await?;
    let resolve_peer = |arguments: &MemberArguments| arguments.peer.0.unwrap_or(client.peer_id());
    let operation = match &command {
        GroupCommand::Create(arguments) => {
            Operation::Create { members: collect_members(arguments, client.peer_id())?, is_open: arguments.open }
        }
        GroupCommand::Join(arguments) => Operation::Join { peer: arguments.peer.0 },
        GroupCommand::Leave(arguments) => Operation::Leave { peer: arguments.peer.0 },
        GroupCommand::Grant(arguments) => Operation::SetAdmin { peer: resolve_peer(arguments), is_admin: true },
        GroupCommand::Revoke(arguments) => Operation::SetAdmin { peer: resolve_peer(arguments), is_admin: false },
        GroupCommand::Show(_) => Operation::Describe,
        GroupCommand::Delete(_) => Operation::Delete,
        GroupCommand::Members(_) => return print_members(&client, &target.group, output).await,
    };
    let response = client.submit(target.group.clone(), operation).await?;
    let text = format_response(&target.group, &response);
    Ok(output.print_result(&ResponseBody::from(response), text)?)
}

fn collect_members(arguments: &CreateArguments, own_id: PeerId) -> anyhow::Result<Vec<PeerId>> {
    let listed = arguments.members_file.as_deref().map(read_member_list).transpose()?.unwrap_or_default();
    Ok(arguments.members.iter().map(|member| member.0).chain(listed).map(|peer| peer.unwrap_or(own_id)).collect())
}

async fn print_members(client: &Client, group: &GroupName, output: Output) -> anyhow::Result<()> {
    let mut after = None;
    loop {
        let page = client.list_members(group, after, MAX_PAGE_MEMBERS).await?;
        let mut lines = Vec::new();
        for member in page.members.into_iter().map(MemberBody::from) {
            let MemberBody { peer_id, first_sequence, cursor } = member;
            let text = format_args!("{peer_id}  first sequence {first_sequence}  cursor {cursor}");
            output.write_result(&mut lines, &member, text)?;
        }
        io::stdout().write_all(&lines)?;
        after = page.next_after;
        if after.is_none() {
            return Ok(());
        }
    }
}

fn format_response(group: &GroupName, response: &Response) -> String {
    match response {
        Response::Created { first_sequence } => format!("created {group:?}; first sequence {first_sequence}"),
        Response::Deleted { last_sequence } => format!("deleted {group:?}; last sequence {last_sequence}"),
        Response::Joined { first_sequence } => format!("joined {group:?}; first sequence {first_sequence}"),
        Response::Left { last_sequence } => format!("left {group:?}; last sequence {last_sequence}"),
        Response::Group(info) => format!(
            "group              {group:?}\nopen               {}\nmembers            {}\nlast sequence      {}\n\
             retained messages  {}\nadmins             {}",
            info.is_open,
            info.member_count,
            info.last_sequence,
            info.retained_message_count,
            info.admins.iter().map(PeerId::to_string).collect::<Vec<_>>().join(", "),
        ),
        _ => format!("updated {group:?}"),
    }
}
