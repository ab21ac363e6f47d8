//! Reassembly of unacknowledged frames. The fragments of one frame are in packets with consecutive numbers.

use crate::payload::Chunk;
use listcast_wire::Time;
use std::borrow::Cow;
use std::collections::VecDeque;
use std::time::Duration;

/// Beyond any of these limits, the oldest incomplete frame is dropped.
const MAX_RUN_COUNT: usize = 256;
const MAX_TOTAL_BYTES: usize = 1 << 20;
const MAX_RUN_AGE: Duration = Duration::from_secs(1);
/// Holds the largest message of the default settings with its headers, so that its reassembly allocates once.
const INITIAL_CAPACITY: usize = 4608;

/// Adjacent fragments of one frame.
struct Run<K> {
    sender: K,
    /// The packet that has the preceding fragment, or `None` at the start of the frame.
    previous_number: Option<u64>,
    /// The packet that has the last fragment of this run.
    last_number: u64,
    has_end: bool,
    updated_at: Time,
    bytes: Vec<u8>,
}

/// The incomplete frames of all senders, which `K` identifies.
pub(crate) struct Fragments<K> {
    /// The most recently updated last.
    runs: VecDeque<Run<K>>,
    total_bytes: usize,
}

impl<K: Copy + Eq> Fragments<K> {
    pub fn new() -> Self {
        Self { runs: VecDeque::new(), total_bytes: 0 }
    }

    /// Adds `chunk` from the packet `number` of `sender`, and returns its frame if that is complete.
    #[inline]
    pub fn add_chunk<'a>(&mut self, now: Time, sender: K, number: u64, chunk: &Chunk<'a>) -> Option<Cow<'a, [u8]>> {
        if chunk.is_first && chunk.is_last {
            return Some(Cow::Borrowed(chunk.bytes));
        }
        self.add_fragment(now, sender, number, chunk).map(Cow::Owned)
    }

    fn add_fragment(&mut self, now: Time, sender: K, number: u64, chunk: &Chunk<'_>) -> Option<Vec<u8>> {
        let previous_number = if chunk.is_first { None } else { Some(number.checked_sub(1)?) };
        let head =
            previous_number.and_then(|last| self.take_run(sender, |run| !run.has_end && run.last_number == last));
        let (previous_number, mut bytes) = match head {
            Some(head) => (head.previous_number, head.bytes),
            None => (previous_number, Vec::with_capacity(INITIAL_CAPACITY)),
        };
        bytes.extend_from_slice(chunk.bytes);
        let mut run =
            Run { sender, previous_number, last_number: number, has_end: chunk.is_last, updated_at: now, bytes };
        if !run.has_end
            && let Some(tail) = self.take_run(sender, |run| run.previous_number == Some(number))
        {
            run.bytes.extend_from_slice(&tail.bytes);
            (run.last_number, run.has_end) = (tail.last_number, tail.has_end);
        }
        if run.previous_number.is_none() && run.has_end {
            return Some(run.bytes);
        }
        self.total_bytes += run.bytes.capacity();
        self.runs.push_back(run);
        while let is_over_limit = (self.runs.len() > MAX_RUN_COUNT || self.total_bytes > MAX_TOTAL_BYTES)
            && let Some(oldest) = self.runs.pop_front_if(|run| is_over_limit || now - run.updated_at > MAX_RUN_AGE)
        {
            self.total_bytes -= oldest.bytes.capacity();
        }
        None
    }

    fn take_run(&mut self, sender: K, predicate: impl Fn(&Run<K>) -> bool) -> Option<Run<K>> {
        let index = self.runs.iter().rposition(|run| run.sender == sender && predicate(run))?;
        self.runs.remove(index).inspect(|run| self.total_bytes -= run.bytes.capacity())
    }

    /// Drops the fragments of `sender`, before that value identifies another process.
    pub fn discard_fragments(&mut self, sender: K) {
        while self.take_run(sender, |_| true).is_some() {}
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::Lane;
    use proptest::prelude::*;

    /// Packet numbers and fragments of the frames "(abc)", "(de)" and "(fg)".
    const FRAGMENTS: [(u64, &str); 7] = [(1, "(a"), (2, "b"), (3, "c)"), (3, "(d"), (4, "e)"), (5, "(f"), (6, "g)")];

    fn add_text(fragments: &mut Fragments<u8>, sender: u8, number: u64, text: &str) -> Option<String> {
        let (is_first, is_last) = (text.starts_with('('), text.ends_with(')'));
        let chunk = Chunk { lane: Lane::Unreliable, is_first, is_last, bytes: text.as_bytes() };
        fragments.add_chunk(Time(0), sender, number, &chunk).map(|frame| String::from_utf8_lossy(&frame).into())
    }

    proptest! {
        #[test]
        fn exactly_the_frames_whose_fragments_all_arrive_are_completed(
            arrivals in prop::sample::subsequence(FRAGMENTS.to_vec(), 0..=7).prop_shuffle(),
        ) {
            let mut fragments = Fragments::new();
            add_text(&mut fragments, 1, 2, "other sender");
            let mut frames: Vec<_> = arrivals.iter().filter_map(|&(number, text)| add_text(&mut fragments, 0, number, text)).collect();
            frames.sort();
            let has_arrived = |letter| arrivals.iter().any(|(_, text)| text.contains(letter));
            let expected: Vec<_> = ["(abc)", "(de)", "(fg)"].into_iter().filter(|frame| frame.chars().all(has_arrived)).collect();
            prop_assert_eq!(frames, expected);
        }
    }

    #[test]
    fn endless_frame_is_dropped_at_the_byte_limit() {
        let mut fragments = Fragments::new();
        for number in 1..5000 {
            assert_eq!(add_text(&mut fragments, 0, number, &"x".repeat(1000)), None);
            assert!(fragments.total_bytes <= MAX_TOTAL_BYTES);
        }
    }
}
