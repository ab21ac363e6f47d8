//! Blocks that cannot be read. A failed read proves no loss, so their segments stay until the rows are stored elsewhere.
//!
//! A lost block of rows is a hole until it can be read again, or until a checkpoint has replaced it.

use super::manifest::TableSegment;
use super::{Engine, Event, Table};
use crate::MaintenanceRequest;
use crate::directory::Directory;
use crate::segment::{Condition, Finding, Segment, get_file_name};
use std::io;
use std::sync::Arc;

/// A round of retries ends once it has cost this much. An unreadable sector can take a device seconds.
const RETRY_ROUND_COST: usize = 1024;
const UNREADABLE_BLOCK_COST: usize = 256;
/// Invalid bytes that the device still returns after this many rounds are not expected to change.
const PERMANENT_ROUND_COUNT: u64 = 15;
/// The device counts as failing for this many rounds after the last sign of it.
const FAILING_ROUND_COUNT: u64 = 3;

/// Identifies one loss of a block within a run. A block that is lost again gets another one.
pub type LossId = u64;

#[derive(Clone)]
pub(crate) struct LostBlock {
    pub block: usize,
    pub id: LossId,
    /// Whether a completed checkpoint has made the block unnecessary.
    pub is_replaced: bool,
    first_round: u64,
}

#[derive(Clone, Default)]
pub(super) struct LossCounters {
    last_id: LossId,
    round_count: u64,
    /// The loss that was retried last.
    retried_id: LossId,
    /// While the device fails reads of intact blocks, the round with which that is assumed to have ended.
    failing_end_round: Option<u64>,
}

impl LossCounters {
    pub fn create_lost_block(&mut self, block: usize, is_replaced: bool) -> LostBlock {
        self.last_id += 1;
        LostBlock { block, id: self.last_id, is_replaced, first_round: self.round_count }
    }
}

impl TableSegment {
    pub fn list_lost_blocks(&self) -> Vec<usize> {
        self.lost_blocks.iter().map(|lost| lost.block).collect()
    }

    /// Returns the lost blocks that may have rows which are nowhere else in the storage.
    pub fn iter_unreplaced_blocks(&self) -> impl Iterator<Item = &LostBlock> {
        self.lost_blocks.iter().filter(|lost| !lost.is_replaced)
    }
}

impl<D: Directory> Engine<D> {
    /// Reports each lost block once, and has the damaged segments rewritten.
    pub(super) fn report_findings(&mut self, findings: &[Finding]) {
        if !self.are_reads_failing()
            && let Some(finding) = findings.iter().find(|next| next.condition.get_error().is_some())
            && (self.is_readable_again(finding) || self.probe_reads())
        {
            self.record_failing_reads();
        }
        for &Finding { segment_id, block, condition } in findings {
            for (table, segments) in [Table::State, Table::Rows].into_iter().zip(&mut self.manifest.tables) {
                let Some(found) = segments.iter_mut().find(|next| next.get_id() == segment_id) else { continue };
                let is_first_damage = !std::mem::replace(&mut found.is_damaged, true);
                self.compaction.is_requested |= is_first_damage;
                let file = get_file_name(segment_id);
                if condition == Condition::Corrected && is_first_damage {
                    tracing::warn!(file, "a segment is damaged without loss, and is written again");
                    self.statistics.corrected_segment_count += 1;
                } else if condition.is_lost() && found.lost_blocks.iter().all(|lost| lost.block != block) {
                    let error = condition.get_error().map(tracing::field::display);
                    tracing::error!(file, block, error, "a block is lost, and waits for its repair");
                    let lost = self.loss_counters.create_lost_block(block, false);
                    self.statistics.lost_block_count += 1;
                    self.events.push_back(match table {
                        Table::State => Event::Maintenance(MaintenanceRequest::RewriteState),
                        Table::Rows => Event::Loss(lost.id, found.get_unmasked_regions(block)),
                    });
                    found.lost_blocks.push(lost);
                }
            }
        }
    }

    pub fn are_reads_failing(&self) -> bool {
        self.loss_counters.failing_end_round.is_some()
    }

    fn record_failing_reads(&mut self) {
        let LossCounters { failing_end_round, round_count, .. } = &mut self.loss_counters;
        if failing_end_round.replace(*round_count + FAILING_ROUND_COUNT).is_none() {
            self.events.push_back(Event::ReadsFailing(true));
        }
    }

    /// Tells a device that fails some reads from a bad sector, by repeating the read.
    fn is_readable_again(&self, &Finding { segment_id, block, .. }: &Finding) -> bool {
        self.iter_segments().find(|next| next.get_id() == segment_id).is_some_and(|TableSegment { segment, .. }| {
            segment.is_block_indexed(block)
                && segment.read_block_from_device(&self.directory, block).is_ok_and(|condition| !condition.is_lost())
        })
    }

    /// Returns whether the device fails all reads, as those of the newest and the oldest segment of each table show.
    fn probe_reads(&self) -> bool {
        let ends = self.manifest.tables.iter().flat_map(|table| [table.last(), table.first()]).flatten();
        let mut segments: Vec<_> = ends.map(|next| &next.segment).collect();
        segments.dedup_by_key(|segment| segment.summary.id);
        let is_unreadable = |segment: &&Arc<Segment>| {
            let condition = if segment.is_block_indexed(0) {
                segment.read_block_from_device(&self.directory, 0)
            } else {
                Segment::read_index(&self.directory, segment.summary.clone()).map(|(_, condition)| condition)
            };
            matches!(condition, Ok(Condition::Unreadable(_)))
        };
        segments.len() > 1 && segments.iter().all(is_unreadable)
    }

    /// Runs one round of reads of the lost blocks of rows. The next round continues where it ends.
    pub fn retry_lost_blocks(&mut self) -> io::Result<()> {
        self.loss_counters.round_count += 1;
        let round_count = self.loss_counters.round_count;
        if self.are_reads_failing() && self.probe_reads() {
            self.record_failing_reads();
        } else if self.loss_counters.failing_end_round.take_if(|round| *round <= round_count).is_some() {
            self.events.push_back(Event::ReadsFailing(false));
        }
        let segments = self.manifest.tables[Table::Rows as usize].iter().enumerate();
        let mut losses: Vec<_> = segments
            .flat_map(|(index, next)| next.iter_unreplaced_blocks().map(move |lost| (index, lost.clone())))
            .collect();
        losses.sort_by_key(|(_, lost)| (lost.id <= self.loss_counters.retried_id, lost.id));
        let mut cost = 0;
        for (segment_index, LostBlock { block, id, first_round, .. }) in losses {
            self.loss_counters.retried_id = id;
            let next = &mut self.manifest.tables[Table::Rows as usize][segment_index];
            let condition = if next.segment.is_block_indexed(block) {
                next.segment.read_block_from_device(&self.directory, block)?
            } else {
                let (segment, condition) = Segment::read_index(&self.directory, next.segment.summary.clone())?;
                if !condition.is_lost() {
                    next.segment = Arc::new(segment);
                }
                condition
            };
            if !condition.is_lost() {
                tracing::info!(file = get_file_name(next.get_id()), block, "a lost block is readable again");
                next.lost_blocks.retain(|lost| lost.id != id);
                self.events.push_back(Event::LossEnded(id));
                self.compaction.is_requested = true;
                self.record_failing_reads();
            } else if condition == Condition::Lost
                && self.loss_counters.round_count >= first_round + PERMANENT_ROUND_COUNT
            {
                self.events.push_back(Event::LossPersists(id));
            }
            cost += if condition.get_error().is_some() { UNREADABLE_BLOCK_COST } else { 1 };
            if cost >= RETRY_ROUND_COST {
                break;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::engine::{Batch, Command};
    use crate::image::MemoryDirectory;
    use crate::{Read, Space};
    use std::cell::Cell;

    /// Fails the next `failure_count` reads of the first segment.
    #[derive(Default)]
    struct FlakyDirectory {
        files: MemoryDirectory,
        failure_count: Cell<u32>,
    }

    impl Directory for FlakyDirectory {
        fn write_file(&mut self, name: &str, offset: u64, bytes: &[u8]) -> io::Result<()> {
            self.files.write_file(name, offset, bytes)
        }

        fn sync_names(&mut self) -> io::Result<()> {
            self.files.sync_names()
        }

        fn read_file(&self, name: &str, offset: u64, max_bytes: usize) -> io::Result<Vec<u8>> {
            if name == get_file_name(0) && self.failure_count.replace(self.failure_count.get().saturating_sub(1)) > 0 {
                return Err(io::Error::from_raw_os_error(5));
            }
            self.files.read_file(name, offset, max_bytes)
        }

        fn remove_file(&mut self, name: &str) {
            self.files.remove_file(name);
        }

        fn list_names(&self) -> io::Result<Vec<String>> {
            self.files.list_names()
        }
    }

    #[test]
    fn device_counts_as_failing_after_an_intermittent_error_but_not_for_a_bad_sector() {
        for (failure_count, expected) in [(1, [true, true]), (2, [false, true]), (u32::MAX, [false, false])] {
            let mut engine = Engine::new(FlakyDirectory::default(), 0);
            let space = Space { used_bytes: 0, capacity_bytes: u64::MAX };
            for key in [b"a", b"b"] {
                let mut batch = Batch::default();
                batch.add_row(Table::Rows, key, 1, b"value", Default::default());
                let checkpoint = Command::StartCheckpoint { holes: Vec::new(), replaced_ids: Vec::new(), space };
                engine.commands.extend([Command::Put(batch), checkpoint, Command::SetFirstFrame(0)]);
                engine.run_commands().unwrap();
                while engine.step_checkpoint().unwrap() {}
            }
            engine.directory.failure_count.set(failure_count);
            engine.commands.push_back(Command::Read(Read::from_key("a"), 1));
            engine.run_commands().unwrap();
            let is_failing_at_once = matches!(engine.events[0], Event::ReadsFailing(true));
            engine.retry_lost_blocks().unwrap();
            assert_eq!([is_failing_at_once, engine.are_reads_failing()], expected, "{failure_count} failures");
            (0..FAILING_ROUND_COUNT).for_each(|_| engine.retry_lost_blocks().unwrap());
            assert!(!engine.are_reads_failing());
        }
    }
}
