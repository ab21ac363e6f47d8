//! Consistency of the messages whose senders never learned their sequences.

use rustc_hash::FxHashMap;

/// Equations `prefix(end) - prefix(start) = digest`, where `prefix(n)` is the digest of a group's first `n` messages
/// without a sender's record. A union-find structure with differences detects members that disagree about them.
#[derive(Debug, Default)]
pub struct UnknownDigests {
    /// For each `n`, its parent and `prefix(n) - prefix(parent)`.
    parents: FxHashMap<u64, (u64, u64)>,
}

impl UnknownDigests {
    /// Adds an equation, or returns false if it contradicts the earlier ones.
    pub fn add_equation(&mut self, start: u64, end: u64, digest: u64) -> bool {
        let ((start_root, start_difference), (end_root, end_difference)) = (self.find_root(start), self.find_root(end));
        let root_difference = digest.wrapping_add(start_difference).wrapping_sub(end_difference);
        if start_root == end_root {
            return root_difference == 0;
        }
        self.parents.insert(end_root, (start_root, root_difference));
        true
    }

    /// Returns the root of `count` and `prefix(count) - prefix(root)`, and halves the path.
    fn find_root(&mut self, mut count: u64) -> (u64, u64) {
        let mut total = 0u64;
        while let Some(&(mut parent, mut difference)) = self.parents.get(&count) {
            if let Some(&(grandparent, parent_difference)) = self.parents.get(&parent) {
                (parent, difference) = (grandparent, difference.wrapping_add(parent_difference));
                self.parents.insert(count, (parent, difference));
            }
            (count, total) = (parent, total.wrapping_add(difference));
        }
        (count, total)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overlapping_intervals_must_add_up() {
        let mut digests = UnknownDigests::default();
        assert!(digests.add_equation(2, 3, 100) && digests.add_equation(1, 2, 10) && digests.add_equation(0, 1, 1));
        assert!(digests.add_equation(0, 3, 111) && digests.add_equation(1, 3, 110) && digests.add_equation(2, 2, 0));
        assert!(!digests.add_equation(0, 2, 12) && !digests.add_equation(3, 3, 1));
    }
}
