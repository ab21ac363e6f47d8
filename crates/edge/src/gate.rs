//! The device's side of a connection, between its caller and its edge.

use crate::{DeviceCommand, DeviceEvent, MAX_PENDING_COMMANDS};
use listcast_group::{ErrorCode, OperationError};

/// Limits the unanswered commands, and holds back those from before the end of the claim, which publications must follow.
#[derive(Default)]
pub struct CommandGate {
    unanswered_count: usize,
    has_event: bool,
    early_commands: Vec<DeviceCommand>,
}

impl CommandGate {
    /// Returns `command` if the edge must get it at once. Fails if it would exceed [`MAX_PENDING_COMMANDS`].
    pub fn push_command(&mut self, command: DeviceCommand) -> Result<Option<DeviceCommand>, OperationError> {
        if command.has_answer() {
            if self.unanswered_count >= MAX_PENDING_COMMANDS {
                let message = format!("the connection has {MAX_PENDING_COMMANDS} unanswered commands");
                return Err(OperationError::refused(ErrorCode::Overloaded, message));
            }
            self.unanswered_count += 1;
        }
        let affects_claim = match command {
            DeviceCommand::YieldClaim { .. } | DeviceCommand::ConfirmClaim => true,
            DeviceCommand::Disconnect { .. } => self.early_commands.is_empty(),
            _ => false,
        };
        if self.has_event || affects_claim {
            return Ok(Some(command));
        }
        self.early_commands.push(command);
        Ok(None)
    }

    /// Must be called when the caller gets `event`. Returns the commands that have waited for it.
    pub fn handle_event(&mut self, event: &DeviceEvent) -> Vec<DeviceCommand> {
        if matches!(event, DeviceEvent::ClaimPrepared) {
            return Vec::new();
        }
        self.has_event = true;
        self.unanswered_count -= usize::from(event.is_answer());
        std::mem::take(&mut self.early_commands)
    }
}
