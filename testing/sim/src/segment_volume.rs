//! The sealed segments of a simulated machine, across the runs of its process.

use std::collections::BTreeMap;

use listcast_holder::{CopyId, MemorySegmentStore, SegmentImage};
use listcast_storage::FileFault;
use rand::RngExt;

use crate::{DiskCondition, DiskDamage, Random};

/// What the holder has last done with a copy. A fault of the disk does not change it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Fate {
    Stored,
    Removed,
}

#[derive(Default)]
pub(crate) struct SegmentVolume {
    /// The contents while no process runs.
    pub image: SegmentImage,
    backup: SegmentImage,
    store: Option<MemorySegmentStore>,
    is_busy: bool,
    fates: BTreeMap<CopyId, Fate>,
}

impl SegmentVolume {
    pub fn open_store(&mut self, condition: DiskCondition) -> Box<MemorySegmentStore> {
        let store = MemorySegmentStore::open(std::mem::take(&mut self.image));
        (self.store, self.is_busy) = (Some(store.clone()), false);
        self.set_condition(condition);
        Box::new(store)
    }

    /// Returns whether the disk has ever had a copy.
    pub fn is_used(&self) -> bool {
        !self.fates.is_empty()
    }

    /// Ends the run. The pending operations and the last removals may or may not reach the disk.
    pub fn close_store(&mut self, random: &mut Random) {
        let Some(store) = self.store.clone() else { return };
        // A run without segments draws no number.
        let is_used = store.has_pending_operations() || !self.fates.is_empty();
        if is_used && random.random() {
            self.complete_operations();
        }
        (self.image, self.store) = (store.capture_image(is_used && random.random()), None);
    }

    pub fn set_condition(&self, condition: DiskCondition) {
        if let Some(store) = &self.store {
            store.set_reads_failing(condition == DiskCondition::FailingReads);
            store.set_writes_failing(condition == DiskCondition::FailingWrites);
        }
    }

    pub fn damage_file(&mut self, random: &mut Random, fault: FileFault) {
        match &self.store {
            _ if self.fates.is_empty() => {}
            Some(store) => store.inject_fault(fault, random.random()),
            None => self.image.inject_fault(fault, random.random()),
        }
    }

    pub fn copy_image(&self) -> SegmentImage {
        self.store.as_ref().map_or_else(|| self.image.clone(), |store| store.capture_image(false))
    }

    /// Starts with the copies that a restore has written.
    pub fn install_image(&mut self, image: SegmentImage) {
        self.fates = image.iter_copies().map(|copy| (copy, Fate::Stored)).collect();
        self.image = image;
    }

    pub fn save_backup(&mut self) {
        self.backup = self.copy_image();
    }

    pub fn apply_damage(&mut self, damage: DiskDamage) {
        match damage {
            DiskDamage::Erase => self.image = SegmentImage::default(),
            DiskDamage::RollBack => self.image = self.backup.clone(),
            DiskDamage::Truncate | DiskDamage::LoseRecord => {}
        }
    }

    /// Returns whether the disk starts on the operations that the process has started.
    pub fn poll_operations(&mut self) -> bool {
        let is_starting = !self.is_busy && self.store.as_ref().is_some_and(MemorySegmentStore::has_pending_operations);
        self.is_busy |= is_starting;
        is_starting
    }

    pub fn complete_operations(&mut self) {
        let Some(store) = &self.store else { return };
        self.is_busy = false;
        let changes = store.complete_operations().into_iter();
        self.fates
            .extend(changes.map(|(copy, is_stored)| (copy, if is_stored { Fate::Stored } else { Fate::Removed })));
    }

    /// Returns `None` if `copy` has never been durable here.
    pub fn find_fate(&self, copy: &CopyId) -> Option<Fate> {
        self.fates.get(copy).copied()
    }
}
