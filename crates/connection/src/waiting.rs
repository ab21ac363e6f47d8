//! The commands that a connection has read and cannot apply yet. They let it read on, for acks and heartbeats.

use crate::writer::CommandId;
use listcast_frames::Command;
use listcast_group::{GroupName, Sequence};
use std::collections::VecDeque;

/// Covers the heap memory of a command's ID and group name.
const COMMAND_OVERHEAD_BYTES: usize = size_of::<(CommandId, Command)>() + 512;

#[derive(Default)]
pub(crate) struct WaitingCommands {
    commands: VecDeque<(CommandId, Command)>,
    byte_count: usize,
    /// Whether the client's close frame follows the last command.
    pub has_close_frame: bool,
}

impl WaitingCommands {
    pub fn is_empty(&self) -> bool {
        self.commands.is_empty()
    }

    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether the connection may read on. Nothing overtakes a `subscribe`: it would apply to the previous one.
    pub fn has_room(&self, max_bytes: usize) -> bool {
        self.byte_count < max_bytes && !matches!(self.commands.back(), Some((_, Command::Subscribe(_))))
    }

    pub fn has_ack(&self) -> bool {
        self.commands.iter().any(|(_, command)| is_ack(command))
    }

    /// Returns whether `command`, which was sent after the waiting ones, may be applied now.
    pub fn can_overtake(&self, command: &Command) -> bool {
        self.is_empty()
            || matches!(
                command,
                Command::Ack { .. } | Command::Credit { .. } | Command::Heartbeat { .. } | Command::Hello
            )
    }

    pub fn push_back(&mut self, id: CommandId, command: Command) {
        self.byte_count += estimate_command_bytes(&command);
        self.commands.push_back((id, command));
    }

    pub fn push_front(&mut self, id: CommandId, command: Command) {
        self.byte_count += estimate_command_bytes(&command);
        self.commands.push_front((id, command));
    }

    pub fn pop_front(&mut self) -> Option<(CommandId, Command)> {
        let (id, command) = self.commands.pop_front()?;
        self.byte_count -= estimate_command_bytes(&command);
        if self.commands.is_empty() {
            self.commands.shrink_to(4);
        }
        Some((id, command))
    }
}

/// Returns whether `command` is an ack, with or without an ID.
pub(crate) fn is_ack(command: &Command) -> bool {
    match command.get_request() {
        Some(request) => matches!(request.operation, listcast_group::Operation::Ack { .. }),
        None => matches!(command, Command::Ack { .. }),
    }
}

pub(crate) fn estimate_group_bytes(groups: &[GroupName]) -> usize {
    size_of_val(groups) + groups.iter().map(|group| group.as_str().len()).sum::<usize>()
}

fn estimate_command_bytes(command: &Command) -> usize {
    let estimate_cursors = |cursors: &[(GroupName, Sequence)]| {
        size_of_val(cursors) + cursors.iter().map(|(group, _)| group.as_str().len()).sum::<usize>()
    };
    let heap_bytes = match command {
        Command::Cursors(cursors) => estimate_cursors(cursors),
        Command::FlushAcks { groups: Some(groups), .. } => estimate_group_bytes(groups),
        Command::Subscribe(subscribe) => {
            estimate_cursors(&subscribe.cursors)
                + subscribe.prefix.len()
                + subscribe.cluster_id.as_ref().map_or(0, String::len)
        }
        _ => command.get_request().map_or(0, |request| request.operation.get_heap_bytes()),
    };
    COMMAND_OVERHEAD_BYTES + heap_bytes
}
