//! The messages of one group that some local device has yet to get.

use crate::DeviceMessage;
use crate::subject::{PrefixHash, ROOT_PREFIX, iter_prefix_hashes};
use listcast_group::Sequence;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// What a range of sequences holds.
#[derive(Clone)]
pub(crate) enum Content {
    /// The message with its last sequence. The others are skipped or replaced.
    Message(Arc<DeviceMessage>),
    Nothing,
    Lost,
}

#[derive(Default)]
pub(crate) struct MessageCache {
    /// Ranges by their last sequence, each with the sequence before it.
    ranges: BTreeMap<Sequence, (Sequence, Content)>,
    /// The sequences of the messages, under each prefix of their subjects.
    prefixes: BTreeSet<(PrefixHash, Sequence)>,
    /// Disjoint runs in which no message is missing or lost: the last sequence of each, and the sequence before it.
    runs: BTreeMap<Sequence, Sequence>,
}

fn iter_index_keys(sequence: Sequence, content: &Content) -> impl Iterator<Item = (PrefixHash, Sequence)> {
    let subject = if let Content::Message(message) = content { message.headers.subject.as_str() } else { "" };
    iter_prefix_hashes(subject).map(move |hash| (hash, sequence))
}

impl MessageCache {
    pub fn insert_range(&mut self, after: Sequence, through: Sequence, content: Content) {
        if after >= through {
            return;
        }
        self.remove_ranges(after, through);
        if !matches!(content, Content::Lost) {
            let start = self.runs.remove(&after).unwrap_or(after);
            let next_run = self.runs.range(through..).next().filter(|&(_, &start)| start == through);
            self.runs.insert(next_run.map_or(through, |(&end, _)| end), start);
        }
        self.prefixes.extend(iter_index_keys(through, &content));
        self.ranges.insert(through, (after, content));
    }

    pub fn insert_batch(&mut self, mut after: Sequence, through: Sequence, messages: Vec<Arc<DeviceMessage>>) {
        for message in messages {
            let sequence = message.sequence;
            self.insert_range(after, sequence, Content::Message(message));
            after = sequence;
        }
        self.insert_range(after, through, Content::Nothing);
    }

    /// Returns the last sequence and the content of the range that continues after `after`.
    pub fn find_next(&self, after: Sequence) -> Option<(Sequence, &Content)> {
        let (&through, (start, content)) = self.ranges.range(after.checked_add(1)?..).next()?;
        (*start <= after).then_some((through, content))
    }

    /// Returns the end of the last range up to `limit` that follows `after` without a missing or lost message, and
    /// without one whose subject has one of `prefixes`.
    pub fn find_unmatched_end(&self, after: Sequence, limit: Sequence, prefixes: &[PrefixHash]) -> Option<Sequence> {
        if prefixes.contains(&ROOT_PREFIX) {
            return None;
        }
        let first = after.checked_add(1)?;
        let (&run_end, _) = self.runs.range(first..).next().filter(|&(_, &start)| start <= after)?;
        let mut end = run_end.min(limit);
        for &hash in prefixes {
            let next_match = self.prefixes.range((hash, first)..=(hash, Sequence::MAX)).next();
            end = next_match.map_or(end, |&(_, sequence)| end.min(sequence - 1));
        }
        self.ranges.range(..=end).next_back().map(|(&through, _)| through).filter(|&through| through > after)
    }

    /// Returns the sequence after which the first range beyond `after` starts.
    pub fn find_next_start(&self, after: Sequence) -> Option<Sequence> {
        self.ranges.range(after.checked_add(1)?..).next().map(|(_, (start, _))| *start)
    }

    /// Drops the ranges that end after `after` and up to `through`.
    pub fn remove_ranges(&mut self, after: Sequence, through: Sequence) {
        if after >= through {
            return;
        }
        for (sequence, (_, content)) in self.ranges.extract_if(after + 1..=through, |_, _| true) {
            iter_index_keys(sequence, &content).for_each(|key| _ = self.prefixes.remove(&key));
        }
        while let Some((&end, &start)) = self.runs.range(after + 1..).next().filter(|&(_, &start)| start < through) {
            self.runs.remove(&end);
            let remainders = [(after, start), (end, through)];
            self.runs.extend(remainders.into_iter().filter(|(end, start)| start < end));
        }
    }

    pub fn has_range_after(&self, after: Sequence) -> bool {
        self.ranges.last_key_value().is_some_and(|(&through, _)| through > after)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::subject::hash_pattern_prefix;
    use listcast_group::protocol::Message;

    fn insert_message(cache: &mut MessageCache, sequence: Sequence, subject: &str) {
        let (sender, key, payload) = (Default::default(), Some(subject.into()), Default::default());
        let message = Message { sequence, sender, key, payload, saved_at_ms: None, is_deleted: false };
        cache.insert_batch(sequence - 1, sequence, vec![Arc::new(message.into())]);
    }

    #[test]
    fn skip_stops_before_a_matching_missing_or_lost_message() {
        let mut cache = MessageCache::default();
        (1..=100).rev().for_each(|sequence| insert_message(&mut cache, sequence, &format!("fleet/{sequence}/state")));
        let find_end = |cache: &MessageCache, after, pattern| {
            cache.find_unmatched_end(after, 90, &[hash_pattern_prefix("other"), hash_pattern_prefix(pattern)])
        };
        assert_eq!([0, 69, 70].map(|after| find_end(&cache, after, "fleet/70/#")), [Some(69), None, Some(90)]);
        assert_eq!(["#", "+/70", "fleet/+"].map(|pattern| find_end(&cache, 0, pattern)), [None; 3]);
        cache.remove_ranges(40, 41);
        cache.insert_range(50, 60, Content::Lost);
        let ends = [0, 40, 41, 50, 60].map(|after| find_end(&cache, after, "fleet/70/#"));
        assert_eq!(ends, [Some(40), None, Some(50), None, Some(69)]);
        insert_message(&mut cache, 41, "");
        assert_eq!(find_end(&cache, 0, "fleet/70/#"), Some(50));
        cache.remove_ranges(0, 100);
        assert!(cache.prefixes.is_empty() && cache.runs.is_empty());
    }
}
