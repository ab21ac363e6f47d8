//! The operations and directory changes that the tests of the state use.

use crate::harness::{CALLER, Harness, create_report};
use listcast_directory::testing::create_admission;
use listcast_directory::{Change, DirectoryUpdate, Namespace, TenancyChange};
use listcast_group::delivery::{Fetch, GroupStatus};
use listcast_group::device::{DeviceAction, DeviceCall};
use listcast_group::protocol::{Call, ToMember, ToShard};
use listcast_group::{
    CreateOptions, ErrorCode, GroupInfo, GroupSettings, Operation, Position, Response, SendOptions, Sequence,
};
use listcast_shard::ShardOutput;
use listcast_storage::CrashOutcome;
use listcast_wire::PeerId;
use std::time::Duration;

pub type CallResult = Result<Response, ErrorCode>;

pub const CALLER_ID: PeerId = PeerId([CALLER; 16]);
pub const PERIOD: Duration = Duration::from_secs(64);
pub const SECOND: Duration = Duration::from_secs(1);

/// Returns a peer that is never in the directory.
pub fn create_absent_peer(number: u64) -> PeerId {
    PeerId((u128::from(number) + 1).to_be_bytes())
}

pub fn create_text_send(text: &str, options: SendOptions) -> Operation {
    Operation::SendWithOptions { payload: text.as_bytes().to_vec().into(), options: options.into() }
}

pub fn create_ack(sequence: Sequence) -> Operation {
    Operation::Ack { sequence, event_id: u64::MAX }
}

pub const DEVICE: PeerId = PeerId::from_device_hash([7; 11]);

pub fn create_device_call(action: DeviceAction) -> Operation {
    Operation::Device(DeviceCall { device: DEVICE, epoch: 1, action }.into())
}

impl Harness {
    /// Gives the names that start with `team/` a quota of `max_bytes`.
    pub fn set_team_quota(&mut self, max_bytes: u64) {
        let namespace =
            Namespace { prefix: "team/".parse().unwrap(), max_bytes: Some(max_bytes), ..Default::default() };
        self.announce_change(Change::Tenancy(TenancyChange::SetNamespace(namespace).into()));
        // Sends wait for the usage of the other shards, which no controller reports here.
        self.advance_time(30 * SECOND);
    }

    pub fn create_call(&mut self, name: &str, operation: Operation) -> Call {
        self.call_count += 1;
        let (counter, group) = (self.call_count, name.parse().unwrap());
        Call {
            counter,
            previous: None,
            floor: counter,
            session: None,
            is_operator: false,
            token_id: None,
            removal_version: 0,
            group,
            operation,
        }
    }

    /// Empties the outputs, and returns the results among them.
    pub fn take_results(&mut self) -> Vec<CallResult> {
        let get_result = |output| match output {
            ShardOutput::ToMember { message: ToMember::Reply { result, .. }, .. } => {
                Some(result.map_err(|refusal| refusal.into_error(&"name".parse().unwrap()).code))
            }
            _ => None,
        };
        self.outputs.drain(..).filter_map(get_result).collect()
    }

    /// Sends `call` as peer `number`, and lets time pass until its answer.
    pub fn complete_call(&mut self, number: u8, call: Call) -> CallResult {
        self.outputs.clear();
        self.send_as_peer(number, ToShard::Call(call));
        for _ in 0..100 {
            if let Some(result) = self.take_results().pop() {
                return result;
            }
            self.advance_time(Duration::from_millis(1));
        }
        Err(ErrorCode::Unavailable)
    }

    pub fn call_as_peer(&mut self, number: u8, name: &str, operation: Operation) -> CallResult {
        let call = self.create_call(name, operation);
        self.complete_call(number, call)
    }

    pub fn call_group(&mut self, name: &str, operation: Operation) -> CallResult {
        self.call_as_peer(CALLER, name, operation)
    }

    /// Creates a group whose admin is `CALLER`, and returns its first sequence.
    pub fn create_group(&mut self, name: &str, members: &[PeerId], settings: GroupSettings) -> Sequence {
        let options = CreateOptions { settings, ..CreateOptions::default() }.into();
        match self.call_group(name, Operation::CreateWithOptions { members: members.to_vec(), options }) {
            Ok(Response::Created { first_sequence }) => first_sequence,
            result => panic!("creating {name}: {result:?}"),
        }
    }

    pub fn send_text(&mut self, name: &str, text: &str) -> Sequence {
        match self.call_group(name, create_text_send(text, SendOptions::default())) {
            Ok(Response::Sent { sequence }) => sequence,
            result => panic!("sending to {name}: {result:?}"),
        }
    }

    pub fn describe_group(&mut self, name: &str) -> GroupInfo {
        match self.call_group(name, Operation::Describe) {
            Ok(Response::Group(info)) => *info,
            result => panic!("describing {name}: {result:?}"),
        }
    }

    /// Returns the sequences of all messages that an admin of `name` can read.
    pub fn list_retained(&mut self, name: &str) -> Vec<Sequence> {
        let (mut sequences, mut next_after) = (Vec::new(), Some(0));
        while let Some(after) = next_after {
            let result = self.call_group(name, Operation::ReadMessages { after, limit: 1000 });
            let Ok(Response::Messages(page)) = result else { panic!("reading {name} after {after}: {result:?}") };
            sequences.extend(page.messages.iter().map(|message| message.sequence));
            next_after = page.next_after;
        }
        sequences
    }

    /// Returns the status of peer `number` and the sequences that it is given, repeating the fetch as a member does.
    pub fn fetch_backlog(&mut self, number: u8, name: &str) -> (GroupStatus, Vec<Sequence>) {
        for _ in 0..3 {
            self.call_count += 1;
            let (id, report) = (self.call_count, create_report(name.parse().unwrap(), Position::default()));
            let fetch = Fetch {
                id,
                report,
                after: 0,
                through: Sequence::MAX,
                max_bytes: 1 << 20,
                needs_commit: false,
                is_backlog: false,
                missing_ranges: Vec::new(),
            };
            self.send_as_peer(number, ToShard::Fetches(vec![fetch]));
            self.advance_time(Duration::from_millis(20));
            for output in self.outputs.drain(..) {
                if let ShardOutput::ToMember { message: ToMember::Answers(mut answers), .. } = output {
                    let answer = answers.remove(0);
                    return (answer.status, answer.batch.messages.iter().map(|message| message.sequence).collect());
                }
            }
        }
        panic!("no fetch of peer {number} from {name} was answered");
    }

    /// Changes the directory, and tells the host.
    pub fn announce_change(&mut self, change: Change) {
        let (before, mut update) = (self.directory.clone(), DirectoryUpdate::default());
        update.record_delta(&before, &self.directory.apply_changes(vec![change]).unwrap());
        self.call_host(|host, context| host.handle_directory_update(context, &update));
    }

    pub fn announce_arrival(&mut self, number: u8) {
        self.announce_change(create_admission(number, "main", number));
    }

    pub fn restart_intact_host(&mut self) {
        self.restart_host(self.disk.capture_image(CrashOutcome::KEEP_ALL));
    }
}
