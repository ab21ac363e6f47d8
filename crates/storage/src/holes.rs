//! The rows that a storage lacks: those that it has never had, and those of its lost blocks.

use crate::Region;
use crate::engine::LossId;
use crate::region::{add_region, remove_region};
use std::collections::BTreeMap;

#[derive(Default)]
pub(crate) struct Holes {
    /// The holes that no lost block stands for. A checkpoint stores them.
    pub stored: Vec<Region>,
    /// For each lost block, the parts of its region that have been neither filled nor discarded.
    losses: BTreeMap<LossId, Vec<Region>>,
    /// The disjoint union of both kinds. It is used only while there are losses.
    union: Vec<Region>,
    /// The lost blocks that the next checkpoint makes unnecessary.
    pub replaced_ids: Vec<LossId>,
}

impl Holes {
    pub fn new(stored: Vec<Region>) -> Self {
        Self { stored, ..Self::default() }
    }

    pub fn get_regions(&self) -> &[Region] {
        if self.losses.is_empty() { &self.stored } else { &self.union }
    }

    /// Returns whether `region` overlaps a lost block. Other blocks may have rows of that block's region.
    pub fn overlaps_loss(&self, region: &Region) -> bool {
        self.losses.values().flatten().any(|lost| lost.overlaps(region))
    }

    pub fn add_region(&mut self, region: Region) {
        if !self.losses.is_empty() {
            add_region(&mut self.union, region.clone());
        }
        add_region(&mut self.stored, region);
    }

    pub fn remove_region(&mut self, region: &Region) {
        remove_region(&mut self.stored, region);
        remove_region(&mut self.union, region);
        let ended_losses = self.losses.extract_if(.., |_, regions| {
            remove_region(regions, region);
            regions.is_empty()
        });
        self.replaced_ids.extend(ended_losses.map(|(id, _)| id));
    }

    pub fn add_loss(&mut self, id: LossId, regions: Vec<Region>) {
        if regions.is_empty() {
            return self.replaced_ids.push(id);
        }
        if self.losses.is_empty() {
            self.union.clone_from(&self.stored);
        }
        regions.iter().for_each(|region| add_region(&mut self.union, region.clone()));
        self.losses.insert(id, regions);
    }

    /// Removes the hole of a block whose rows the storage has again.
    pub fn end_loss(&mut self, id: LossId) {
        for region in self.losses.remove(&id).unwrap_or_default() {
            remove_region(&mut self.union, &region);
            let others = self.losses.values().flatten().chain(&self.stored);
            others.filter_map(|other| other.intersect(&region)).for_each(|part| add_region(&mut self.union, part));
        }
    }

    /// Gives up the bytes of a lost block, so that its rows fit on a full disk. Its hole remains.
    pub fn replace_loss(&mut self, id: LossId) {
        let Some(regions) = self.losses.remove(&id) else { return };
        regions.into_iter().for_each(|region| add_region(&mut self.stored, region));
        self.replaced_ids.push(id);
    }
}
