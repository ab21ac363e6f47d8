//! Divides an entry whose lists make it too large for a frame.

use super::entry::{Entry, GroupProgress};
use listcast_group::GroupName;
use listcast_wire::{Threshold, ThresholdKind};

/// A larger entry is divided, unless it is a call, whose limits keep it within a frame.
pub(crate) const MAX_ENTRY_BYTES: Threshold<usize> = Threshold::new(ThresholdKind::Archive, 1 << 20, 32);

fn take_second_half<T>(items: &mut Vec<T>) -> Option<Vec<T>> {
    (items.len() > 1).then(|| items.split_off(items.len() / 2))
}

/// Takes half of the groups or, from the only one, half of the items that `get_parts` returns.
fn take_group_half<G, T>(
    groups: &mut Vec<G>,
    get_parts: impl FnOnce(&mut G) -> (&GroupName, &mut Vec<T>),
    create_group: impl FnOnce(GroupName, Vec<T>) -> G,
) -> Option<Vec<G>> {
    take_second_half(groups).or_else(|| {
        let (name, items) = get_parts(groups.first_mut()?);
        Some(vec![create_group(name.clone(), take_second_half(items)?)])
    })
}

impl Entry {
    /// Moves about half of the effect to the returned entry, which must follow this one.
    pub fn split_off_half(&mut self) -> Option<Self> {
        Some(match self {
            Self::Expire { group, stalled_peers, outdated_peers } => {
                let (stalled_half, outdated_half) = (take_second_half(stalled_peers), take_second_half(outdated_peers));
                stalled_half.as_ref().or(outdated_half.as_ref())?;
                let (stalled_peers, outdated_peers) =
                    (stalled_half.unwrap_or_default(), outdated_half.unwrap_or_default());
                Self::Expire { group: group.clone(), stalled_peers, outdated_peers }
            }
            Self::RemovePeers { version, groups } => {
                let groups = take_group_half(groups, |(name, peers)| (name, peers), |name, peers| (name, peers))?;
                // The version says that the removal is complete.
                Self::RemovePeers { version: std::mem::take(version), groups }
            }
            Self::Progress(groups) => Self::Progress(take_group_half(
                groups,
                |progress| (&progress.group, &mut progress.recipients),
                |group, recipients| GroupProgress { group, recipients },
            )?),
            Self::Restore(recipients) => Self::Restore(take_second_half(recipients)?),
            Self::ClearNotices(notices) => Self::ClearNotices(take_second_half(notices)?),
            Self::ForgetSessions(peers) => Self::ForgetSessions(take_second_half(peers)?),
            Self::AddPageRecords(pages) => Self::AddPageRecords(take_second_half(pages)?),
            _ => return None,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_wire::PeerId;

    #[test]
    fn only_the_last_part_of_a_removal_has_its_version() {
        let create_removal = |version, numbers: &[u8]| {
            let peers = numbers.iter().map(|&number| PeerId([number; 16])).collect();
            Entry::RemovePeers { version, groups: vec![("room".parse().unwrap(), peers)] }
        };
        let mut first = create_removal(7, &[1, 2, 3]);
        let second = first.split_off_half().unwrap();
        assert!(first.split_off_half().is_none());
        assert_eq!(
            [first.encode(), second.encode()],
            [create_removal(0, &[1]).encode(), create_removal(7, &[2, 3]).encode()]
        );
    }
}
