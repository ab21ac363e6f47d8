//! Stores a set of recipients with each distinct [`GapDetails`] once, so that a purge takes space once per group.

use super::Recipient;
use super::gaps::GapDetails;
use crate::state::entry::ClockMillis;
use crate::state::sorted_set::SortedSet;
use listcast_group::protocol::Intervals;
use listcast_group::{Position, Sequence};
use listcast_wire::{PeerId, as_positional};
use minicbor::{Decoder, Encoder};
use rustc_hash::FxHashMap;
use serde::ser::SerializeSeq;
use serde::{Deserialize, Serialize, Serializer};

/// Stands for the sequence after a recipient's ack, where most purged ranges start. No message has this sequence.
const AFTER_ACK: Sequence = 0;

/// The first two variants have the encoding of an `Option`.
#[derive(Serialize, Deserialize)]
enum StoredDetails<T> {
    Absent,
    New(T),
    /// Has an index among the preceding `New` values.
    Repeated(usize),
}

type StoredRecipient<I, T> = (PeerId, Position, Sequence, ClockMillis, I, StoredDetails<T>);

struct Recipients<'a>(&'a SortedSet<Recipient>);

impl Serialize for Recipients<'_> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut indexes = FxHashMap::<GapDetails, usize>::default();
        let mut sequence = serializer.serialize_seq(Some(self.0.len()))?;
        for Recipient { peer, acknowledged, expired_through, progress_clock, intervals, gap_details, index_hint: _ } in
            self.0.iter()
        {
            let details = gap_details.as_deref().map_or(StoredDetails::Absent, |details| {
                let mut details = details.clone();
                details.replace_purge_start(acknowledged.sequence + 1, AFTER_ACK);
                indexes.get(&details).copied().map(StoredDetails::Repeated).unwrap_or_else(|| {
                    indexes.insert(details.clone(), indexes.len());
                    StoredDetails::New(details)
                })
            });
            let stored: StoredRecipient<_, _> =
                (*peer, *acknowledged, *expired_through, *progress_clock, intervals, details);
            sequence.serialize_element(&stored)?;
        }
        sequence.end()
    }
}

pub(super) fn encode<C, W: minicbor::encode::Write>(
    recipients: &SortedSet<Recipient>,
    encoder: &mut Encoder<W>,
    context: &mut C,
) -> Result<(), minicbor::encode::Error<W::Error>> {
    as_positional::encode(&Recipients(recipients), encoder, context)
}

pub(super) fn decode<C>(
    decoder: &mut Decoder,
    context: &mut C,
) -> Result<SortedSet<Recipient>, minicbor::decode::Error> {
    let stored: Vec<StoredRecipient<Intervals, Box<GapDetails>>> = as_positional::decode(decoder, context)?;
    let (mut recipients, mut distinct_details) = (Vec::with_capacity(stored.len()), Vec::new());
    for (peer, acknowledged, expired_through, progress_clock, intervals, details) in stored {
        let gap_details = match details {
            StoredDetails::Absent => None,
            StoredDetails::New(details) => Some(distinct_details.push_mut(details).clone()),
            StoredDetails::Repeated(index) => Some(distinct_details.get(index).cloned().ok_or_else(|| {
                minicbor::decode::Error::message(format_args!(
                    "no gap details with index {index} precede recipient {peer}"
                ))
            })?),
        };
        // Format 3 has details whose only field has been removed.
        let mut gap_details = gap_details.filter(|details| **details != GapDetails::default());
        if let Some(details) = &mut gap_details {
            details.replace_purge_start(AFTER_ACK, acknowledged.sequence.saturating_add(1));
        }
        let index_hint = Default::default();
        recipients.push(Recipient {
            peer,
            acknowledged,
            expired_through,
            progress_clock,
            intervals,
            gap_details,
            index_hint,
        });
    }
    SortedSet::try_from_sorted(recipients)
        .ok_or_else(|| minicbor::decode::Error::message("the recipients' peer IDs do not ascend"))
}
