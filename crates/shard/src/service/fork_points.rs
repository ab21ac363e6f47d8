//! Logs each generation of the controllers, so that members can check their positions against it.

use super::Server;
use crate::state::entry::Entry;

impl Server<'_> {
    /// Must precede the first status and the first send of a generation.
    pub(super) fn record_fork_point(&mut self) {
        let generation = self.context.directory.last_generation();
        if let Some((version, generation_id)) = generation
            && generation != self.state.header.fork_points.get_last_generation()
        {
            self.append_untimed_entry(Entry::RecordForkPoint(version, generation_id));
        }
    }
}
