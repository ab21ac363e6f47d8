//! Positions that name the history in which they were read.

use crate::{EventId, GroupName, Sequence};
use serde::{Deserialize, Serialize};
use std::sync::Arc;

const ID_DIGIT_COUNT: usize = 16;

/// Names a cluster's history by the IDs of its first and its latest generations of the controllers. A restored cluster
/// finds in them where it has forked. To a client it is an opaque string.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct HistoryId(Arc<[u64]>);

impl HistoryId {
    /// A lost history with more generations is taken to have forked after the cluster's first.
    const MAX_ID_COUNT: usize = 8;

    /// Creates the ID from the cluster's first generation and its recent ones, oldest first.
    pub fn new(first_id: u64, recent_ids: &[u64]) -> Self {
        let recent_ids = &recent_ids[recent_ids.len().saturating_sub(Self::MAX_ID_COUNT - 1)..];
        Self([first_id].into_iter().chain(recent_ids.iter().copied().filter(|&id| id != first_id)).collect())
    }

    /// Returns the IDs of the generations, oldest first. There is at least one.
    pub fn get_generation_ids(&self) -> &[u64] {
        &self.0
    }
}

impl From<HistoryId> for String {
    fn from(history_id: HistoryId) -> Self {
        history_id.0.iter().map(|id| format!("{id:0ID_DIGIT_COUNT$x}")).collect()
    }
}

impl TryFrom<String> for HistoryId {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        let id_count = text.len().div_ceil(ID_DIGIT_COUNT);
        let parse_id =
            |index| u64::from_str_radix(text.get(index * ID_DIGIT_COUNT..(index + 1) * ID_DIGIT_COUNT)?, 16).ok();
        let ids = (1..=Self::MAX_ID_COUNT).contains(&id_count).then(|| (0..id_count).map(parse_id).collect());
        ids.flatten().map(Self).ok_or("\"history_id\" must be the result of a \"history\" command")
    }
}

/// A position in a group, and the history that it belongs to.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryPosition {
    /// The group.
    pub group: GroupName,
    /// The last sequence, or 0.
    pub sequence: Sequence,
    /// The last membership event, or 0.
    pub event_id: EventId,
    /// The history.
    pub history_id: HistoryId,
}

/// What a client says with a [`HistoryPosition`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PositionKind {
    /// It has received the events up to there.
    Read,
    /// It has also processed them.
    Ack,
    /// Its application has given it as the subscription's cursor, so the message may never have existed.
    Cursor,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn history_id_keeps_the_first_and_the_latest_generations_and_refuses_other_text() {
        let history_id = HistoryId::new(1, &Vec::from_iter(1..=20));
        assert_eq!(history_id.get_generation_ids(), [1, 14, 15, 16, 17, 18, 19, 20]);
        let text = String::from(history_id.clone());
        assert_eq!(HistoryId::try_from(text.clone()), Ok(history_id));
        for invalid_text in ["", "1", &"é".repeat(8), &format!("0{}", "é".repeat(16)), &text.repeat(2)] {
            assert!(HistoryId::try_from(invalid_text.to_owned()).is_err());
        }
    }
}
