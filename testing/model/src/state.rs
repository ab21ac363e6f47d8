//! The state of the model. It is small and `Copy`, because the checker holds millions.

pub(crate) const MAX_PEER_COUNT: usize = 6;
/// The first entry, and one per appointment, write and fork.
const MAX_LOG_LENGTH: usize = 8;
/// The controllers' epochs are odd. An even one is of a fork, and may order before or after any of theirs.
pub(crate) const EPOCH_STEP: Epoch = 2;

pub(crate) type Epoch = u8;
pub(crate) type Incarnation = u8;
/// The epoch and index of a log's last entry. An absent log has `(0, 0)`.
pub(crate) type Position = (Epoch, u8);

/// The epoch of each entry, which identifies it because an epoch has one primary. The empty log is an absent one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    pub length: u8,
    epochs: [Epoch; MAX_LOG_LENGTH],
}

impl Log {
    pub fn append_entry(&mut self, epoch: Epoch) {
        self.epochs[usize::from(self.length)] = epoch;
        self.length += 1;
    }

    pub fn get_prefix(mut self, length: u8) -> Self {
        self.length = self.length.min(length);
        self.epochs[usize::from(self.length)..].fill(0);
        self
    }

    pub fn is_prefix_of(self, other: Self) -> bool {
        self == other.get_prefix(self.length)
    }

    pub fn get_position(self) -> Position {
        (self.epochs[usize::from(self.length.saturating_sub(1))], self.length)
    }

    pub fn iter_positions(self) -> impl DoubleEndedIterator<Item = Position> {
        (1..=self.length).map(move |index| (self.epochs[usize::from(index - 1)], index))
    }

    pub fn contains_epoch(self, epoch: Epoch) -> bool {
        self.epochs.contains(&epoch)
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Configuration {
    /// The incarnation of each peer that is a member.
    pub members: [Option<Incarnation>; MAX_PEER_COUNT],
    pub start: Position,
}

impl Configuration {
    pub fn iter_members(&self) -> impl Iterator<Item = (usize, Incarnation)> {
        self.members.iter().enumerate().filter_map(|(peer, incarnation)| Some((peer, (*incarnation)?)))
    }

    pub fn count_members(&self) -> usize {
        self.iter_members().count()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Phase {
    /// Fencing and reading. The bit sets hold the members that answered with an intact log.
    Recovering {
        intact_set: u8,
        unrestarted_set: u8,
    },
    /// The no-op is appended, and the primary has not heard that it is activated.
    Activating,
    Serving,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Primary {
    pub epoch: Epoch,
    pub phase: Phase,
    /// The active configuration, as far as this primary knows.
    pub configuration: Configuration,
    pub proposal: Option<Configuration>,
    /// The last ack of each peer: its incarnation and durable index.
    pub acks: [Option<(Incarnation, u8)>; MAX_PEER_COUNT],
    pub commit_index: u8,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Peer {
    pub incarnation: Incarnation,
    /// The highest epoch that this process has heard of. A restart keeps only the epoch of the log's last entry.
    pub promise: Epoch,
    pub log: Log,
    pub durable_length: u8,
    /// The log that the last snapshot replaced, which an old disk may still hold.
    pub replaced_log: Log,
    pub primary: Option<Primary>,
}

/// One state of the shard, its peers and the controllers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct State {
    pub(crate) peers: [Peer; MAX_PEER_COUNT],
    /// The controllers' record.
    pub(crate) epoch: Epoch,
    pub(crate) active: Configuration,
    /// The longest log prefix that any primary has committed. Only the invariants read it.
    pub(crate) committed: Log,
    pub(crate) has_conflicting_commit: bool,
    pub(crate) has_disk_fault: bool,
    pub(crate) write_count: u8,
    pub(crate) change_count: u8,
    pub(crate) restart_count: u8,
    pub(crate) rollback_count: u8,
}
