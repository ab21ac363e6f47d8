//! Protects the messages that a deleted group still owes from a new group of the same name, which anyone may create.

use super::{Admins, Group};
use crate::state::Header;
use listcast_group::Sequence;
use listcast_wire::as_positional;
use minicbor::{Decode, Encode};

/// The deleted groups of a name. It exists while one of their messages is retained.
#[derive(Clone, Encode, Decode)]
pub(crate) struct Predecessor {
    #[n(0)]
    pub last_sequence: Sequence,
    #[n(1)]
    pub retained_bytes: u64,
    /// The longest of their own retention periods.
    #[n(2)]
    pub retention_millis: u64,
    /// The peers that were an admin of each that retained a message when the next was created.
    #[cbor(n(3), with = "as_positional")]
    pub admins: Admins,
}

impl Group {
    pub fn get_predecessor(&self) -> Option<&Predecessor> {
        self.extras.as_ref()?.predecessor.as_deref()
    }

    /// Returns the longest retention period that now applies to a predecessor, or 0.
    pub(super) fn get_inherited_millis(&self, header: &Header) -> u64 {
        let has_cluster_period = header.is_upgraded() && !self.get_extras().has_only_own_periods;
        let cluster_millis = if has_cluster_period { header.retention_millis } else { 0 };
        self.get_predecessor().map_or(0, |predecessor| predecessor.retention_millis.max(cluster_millis))
    }

    /// Must precede [`Group::create`]. Takes the admins.
    pub(in crate::state) fn record_predecessor(&mut self, header: &Header) {
        let admins = std::mem::take(&mut self.admins);
        let retained_bytes = self.get_sizes().retained_bytes;
        // A group without a retained message of its own has nothing to protect, and leaves its predecessor as it is.
        if retained_bytes > 0 && (self.get_own_bytes() > 0 || !header.has_version_6_rules()) {
            let is_earlier_admin = |&peer: &_| self.get_predecessor().is_none_or(|next| next.admins.contains(peer));
            let (own_millis, earlier) = (self.get_settings().retention_ms, self.get_predecessor());
            let has_only_own_periods = header.is_upgraded()
                && own_millis.is_some()
                && (earlier.is_none() || self.get_extras().has_only_own_periods);
            let retention_millis = match header.is_upgraded() {
                true => own_millis.unwrap_or(0).max(earlier.map_or(0, |next| next.retention_millis)),
                false => self.get_retention_millis(header),
            };
            let predecessor = Predecessor {
                last_sequence: self.last_sequence,
                retained_bytes,
                retention_millis,
                admins: admins.iter().filter(is_earlier_admin).collect(),
            };
            let extras = self.extras.get_or_insert_default();
            (extras.predecessor, extras.has_only_own_periods) = (Some(predecessor.into()), has_only_own_periods);
        }
    }

    /// Treats the retained messages up to `last_sequence` as those of a deleted group with no admin and no own settings.
    pub fn import_predecessor(&mut self, last_sequence: Sequence) {
        if self.backlog.get_spans_after(0).first().is_some_and(|span| span.first <= last_sequence) {
            let predecessor =
                Predecessor { last_sequence, retained_bytes: 0, retention_millis: 0, admins: Admins::default() };
            self.extras.get_or_insert_default().predecessor = Some(predecessor.into());
            self.update_predecessor();
        }
    }

    /// Returns the sequence after which the group answers for receipts. A predecessor that [`Self::import_predecessor`] has
    /// only assumed may be the group itself, and its recipients are all known.
    pub fn get_receipt_floor(&self) -> Sequence {
        let is_assumed = self.predates_upgrade() && self.get_predecessor().is_some_and(|next| next.admins.len() == 0);
        if is_assumed { 0 } else { self.get_inherited_sequence() }
    }

    /// Must follow a trim.
    pub(super) fn update_predecessor(&mut self) {
        let Some(extras) = &mut self.extras else { return };
        extras.predecessor.take_if(|predecessor| {
            let last = predecessor.last_sequence;
            let spans = self.backlog.get_spans_after(0).iter().take_while(|span| span.first <= last);
            let keyed = extras.compaction.as_mut().map(|compaction| compaction.count_bytes_through(last));
            let sizes = spans.map(|span| span.intersect_range((1, last)).byte_count);
            predecessor.retained_bytes = sizes.chain(keyed).sum();
            predecessor.retained_bytes == 0
        });
        extras.has_only_own_periods &= extras.predecessor.is_some();
    }
}
