//! Expires idempotency keys. A scan does it, because they outlast the reviews of a group with a short period.

use crate::service::Server;
use crate::service::scans::Scan;
use crate::state::entry::Entry;
use crate::state::hash_ordered_map::HashPrefix;
use std::ops::Range;

impl Server<'_> {
    /// Starts a scan every eighth of the cluster's retention period, while the shard has keys.
    pub(in crate::service) fn request_key_scan(&mut self) {
        let (header, last_start_clock) = (&self.state.header, &mut self.service.calls.key_scan_clock);
        if self.state.sizes.key_bytes > 0
            && last_start_clock.is_none_or(|clock| clock + header.retention_millis / 8 <= header.clock)
        {
            *last_start_clock = Some(header.clock);
            self.request_scan(Scan::ExpireKeys);
        }
    }

    pub(in crate::service) fn expire_keys(&mut self, range: Range<HashPrefix>) {
        let groups = self.state.groups.iter_range(range).filter(|(_, next)| next.has_expired_keys(&self.state.header));
        let names: Vec<_> = groups.map(|(name, _)| name.clone()).collect();
        if !names.is_empty() {
            self.append_untimed_entry(Entry::ExpireKeys(names));
        }
    }
}
