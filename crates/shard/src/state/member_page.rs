//! The row that holds several archived members of one group, in about 20 bytes each.
//!
//! A member is its peer ID, a mask of the numbers that differ from those of the previous member, and the differences.

use super::archive::ArchivedRecipient;
use super::group::Recipient;
use super::legacy;
use listcast_group::protocol::{Interval, Intervals};
use listcast_group::{GroupName, Position};
use listcast_wire::{Threshold, ThresholdKind, decode_tagged, encode_into, take_decoded};

pub(crate) const MAX_PAGE_MEMBER_COUNT: usize = 64;
/// The number of members in a new page.
pub(crate) const PAGE_MEMBER_COUNT: Threshold<usize> = Threshold::new(ThresholdKind::Archive, MAX_PAGE_MEMBER_COUNT, 2);
const NUMBER_COUNT: usize = 8;
/// The bit of the mask which says that the member's ended intervals follow, and the bit of each number.
const ENDED_INTERVALS_FLAG: u16 = 1 << 7;
const NUMBER_FLAGS: [u16; NUMBER_COUNT] = [1, 2, 4, 8, 16, 32, 64, 256];
/// The bits which say that the details of the member's gap follow its ended intervals, as format version 3 or as a later
/// one encodes them.
const LEGACY_GAP_DETAILS_FLAG: u16 = 1 << 9;
const GAP_DETAILS_FLAG: u16 = 1 << 10;
/// The first byte. A page of format version 2 starts with the length of its name instead, and has masks of one byte.
const LAYOUT_MARKER: u8 = 0;

/// `members` have an open interval, and have left the memory of one group together.
pub(super) fn encode_page(members: &mut [ArchivedRecipient]) -> Vec<u8> {
    members.sort_by_key(|next| next.recipient.get_open_interval().map(|interval| interval.join_index));
    let (mut bytes, mut previous) = (vec![LAYOUT_MARKER], [0u64; NUMBER_COUNT]);
    encode_into(&(&members[0].group, members[0].last_sequence, members[0].purged_through), &mut bytes);
    for ArchivedRecipient { recipient, hold_id, absent_clock, .. } in members {
        let (open, ended) = recipient.intervals.split_last().expect("a member has an open interval");
        let numbers = [
            open.first_sequence,
            open.join_index,
            recipient.acknowledged.sequence.wrapping_sub(open.first_sequence),
            recipient.acknowledged.event_id,
            recipient.expired_through,
            recipient.progress_clock,
            *hold_id,
            absent_clock.map_or(0, |clock| clock.wrapping_add(1)),
        ];
        let changed_indexes = (0..NUMBER_COUNT).filter(|&index| numbers[index] != previous[index]);
        let flag = if ended.is_empty() { 0 } else { ENDED_INTERVALS_FLAG };
        let flag = flag | recipient.gap_details.as_ref().map_or(0, |_| GAP_DETAILS_FLAG);
        encode_into(
            &(recipient.peer, changed_indexes.clone().fold(flag, |mask, index| mask | NUMBER_FLAGS[index])),
            &mut bytes,
        );
        changed_indexes
            .for_each(|index| encode_into(&(numbers[index].wrapping_sub(previous[index]) as i64), &mut bytes));
        if !ended.is_empty() {
            encode_into(&ended, &mut bytes);
        }
        recipient.gap_details.iter().for_each(|details| encode_into(details, &mut bytes));
        previous = numbers;
    }
    bytes
}

/// Returns `None` if `bytes` are malformed.
pub(super) fn decode_page(mut bytes: &[u8]) -> Option<Vec<ArchivedRecipient>> {
    let is_version_2 = *bytes.first()? != LAYOUT_MARKER;
    bytes = &bytes[usize::from(!is_version_2)..];
    let (group, last_sequence, purged_through): (GroupName, _, _) = take_decoded(&mut bytes).ok()?;
    let (mut members, mut numbers) = (Vec::new(), [0u64; NUMBER_COUNT]);
    while !bytes.is_empty() {
        let peer = take_decoded(&mut bytes).ok().filter(|_| members.len() < MAX_PAGE_MEMBER_COUNT)?;
        let mask =
            if is_version_2 { take_decoded::<u8>(&mut bytes).map(u16::from) } else { take_decoded(&mut bytes) }.ok()?;
        for index in (0..NUMBER_COUNT).filter(|&index| mask & NUMBER_FLAGS[index] != 0) {
            numbers[index] = numbers[index].wrapping_add_signed(take_decoded(&mut bytes).ok()?);
        }
        let [first_sequence, join_index, offset, event_id, expired_through, progress_clock, hold_id, absent] = numbers;
        let has_ended_intervals = mask & ENDED_INTERVALS_FLAG != 0;
        let mut intervals = if has_ended_intervals { take_decoded(&mut bytes).ok()? } else { Intervals::new() };
        intervals.push(Interval::open(first_sequence, join_index));
        let acknowledged = Position { sequence: first_sequence.wrapping_add(offset), event_id };
        let recipient = Recipient {
            peer,
            acknowledged,
            expired_through,
            progress_clock,
            intervals,
            gap_details: match mask & (LEGACY_GAP_DETAILS_FLAG | GAP_DETAILS_FLAG) {
                0 => None,
                LEGACY_GAP_DETAILS_FLAG => Some(decode_tagged(&legacy::take_gap_details(&mut bytes).ok()?).ok()?),
                _ => Some(take_decoded(&mut bytes).ok()?),
            },
            index_hint: Default::default(),
        };
        members.push(ArchivedRecipient {
            group: group.clone(),
            recipient,
            last_sequence,
            purged_through,
            hold_id,
            absent_clock: absent.checked_sub(1),
        });
    }
    Some(members)
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::{PeerId, encode, encode_tagged};
    use proptest::prelude::*;

    fn create_member([first, join, sequence, event_id, expired, clock, hold_id, leave]: [u64; 8]) -> ArchivedRecipient {
        let mut intervals = Intervals::from_elem(Interval::open(first, join), 1 + usize::from(leave == 1));
        intervals.iter_mut().rev().skip(1).for_each(|interval| interval.close(sequence, leave));
        let recipient = Recipient {
            peer: PeerId([clock as u8; 16]),
            acknowledged: Position { sequence, event_id },
            expired_through: expired,
            progress_clock: clock,
            intervals,
            gap_details: (hold_id == 2).then(|| {
                let bytes = encode(&(vec![(first, expired)], vec![(join, clock)], vec![(event_id, sequence)]));
                decode_tagged(&legacy::take_gap_details(&mut &bytes[..]).unwrap()).unwrap()
            }),
            index_hint: Default::default(),
        };
        ArchivedRecipient {
            group: "room".parse().unwrap(),
            recipient,
            last_sequence: 7,
            purged_through: 3,
            hold_id,
            absent_clock: leave.checked_sub(1),
        }
    }

    #[test]
    fn page_of_format_version_2_is_decoded() {
        let mut expected = create_member([1, 2, 1, 0, 3, 4, 0, 1]);
        expected.absent_clock = None;
        let (recipient, differences) = (&expected.recipient, [1i64, 2, 3, 4]);
        let bytes =
            encode(&(("room", 7u64, 3u64), recipient.peer, 0b1011_0011u8, differences, &recipient.intervals[..1]));
        assert_eq!(format!("{:?}", decode_page(&bytes).unwrap()), format!("{:?}", [expected]));
    }

    proptest! {
        #![proptest_config(ProptestConfig { rng_seed: proptest::test_runner::RngSeed::Fixed(1), ..Default::default() })]

        #[test]
        fn page_keeps_every_field_and_damage_causes_no_panic(
            numbers in prop::collection::vec(prop::array::uniform8(prop_oneof![0..3u64, any::<u64>()]), 1..=64),
            offset: prop::sample::Index,
            byte: u8,
        ) {
            let mut members: Vec<_> = numbers.into_iter().map(create_member).collect();
            let mut bytes = encode_page(&mut members);
            let decoded = decode_page(&bytes).unwrap();
            prop_assert_eq!(encode_tagged(&decoded), encode_tagged(&members));
            prop_assert!(decode_page(&bytes[..bytes.len() - 1]).is_none());
            *offset.get_mut(&mut bytes) = byte;
            decode_page(&bytes);
        }
    }
}
