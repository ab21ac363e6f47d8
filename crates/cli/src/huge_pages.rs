//! Moves the memory that a process uses anyway into huge pages, which saves misses of the TLB.
//!
//! No page fault gets a huge page, because it might wait for a compaction, and a small node would grow by 11 MiB.

#![allow(unsafe_code, reason = "rustix has no mincore and no MADV_COLLAPSE")]

use std::ops::Range;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// Other sizes have other huge pages, and less to gain.
const PAGE_BYTES: usize = 4 << 10;
const PAGE_COUNT: usize = HUGE_PAGE_BYTES / PAGE_BYTES;
/// A collapse also allocates the range's absent pages.
const MIN_RESIDENT_COUNT: usize = PAGE_COUNT / 4 * 3;
/// libc defines it only for glibc. Linux has it since 6.1.
const MADV_COLLAPSE: libc::c_int = 25;

/// Replaces each aligned range of anonymous memory that is mostly resident by a huge page. A failure costs only time, so it
/// is ignored.
pub fn collapse_resident_ranges() {
    let Ok(maps) = std::fs::read_to_string("/proc/self/maps") else { return };
    // SAFETY: Neither call takes a pointer.
    let (page_bytes, was_disabled) =
        unsafe { (libc::sysconf(libc::_SC_PAGESIZE), libc::prctl(libc::PR_GET_THP_DISABLE, 0, 0, 0, 0) == 1) };
    if usize::try_from(page_bytes) != Ok(PAGE_BYTES) {
        return;
    }
    let addresses = Vec::from_iter(maps.lines().filter_map(parse_anonymous_mapping).flat_map(list_resident_ranges));
    set_huge_pages_disabled(false);
    for address in addresses {
        // SAFETY: A collapse changes no contents, whatever is mapped at `address` by now.
        unsafe { libc::madvise(address as _, HUGE_PAGE_BYTES, MADV_COLLAPSE) };
    }
    set_huge_pages_disabled(was_disabled);
}

fn set_huge_pages_disabled(is_disabled: bool) {
    // SAFETY: The call takes no pointer.
    unsafe { libc::prctl(libc::PR_SET_THP_DISABLE, libc::c_ulong::from(is_disabled), 0, 0, 0) };
}

/// Returns the addresses in a line of `/proc/self/maps`, if they are writable and have no file.
fn parse_anonymous_mapping(line: &str) -> Option<Range<usize>> {
    let mut fields = line.split_whitespace();
    let (start, end) = fields.next()?.split_once('-')?;
    let is_anonymous = fields.next()? == "rw-p" && fields.nth(2)? == "0";
    is_anonymous.then_some(usize::from_str_radix(start, 16).ok()?..usize::from_str_radix(end, 16).ok()?)
}

/// Returns the start of each aligned range of `mapping` that is mostly resident.
fn list_resident_ranges(mapping: Range<usize>) -> impl Iterator<Item = usize> {
    let starts = (mapping.start.div_ceil(HUGE_PAGE_BYTES)..mapping.end / HUGE_PAGE_BYTES).map(|n| n * HUGE_PAGE_BYTES);
    starts.filter(|&start| {
        let mut flags = [0; PAGE_COUNT];
        // SAFETY: The call writes one byte for each page, whose size is at least `PAGE_BYTES`.
        let is_mapped = unsafe { libc::mincore(start as _, HUGE_PAGE_BYTES, flags.as_mut_ptr()) } == 0;
        is_mapped && flags.iter().filter(|&&flag| flag & 1 == 1).count() >= MIN_RESIDENT_COUNT
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_writable_mappings_without_a_file_are_anonymous() {
        let lines = [
            "2000-5000 rw-p 00000000 00:00 0",
            "2000-5000 rw-p 00000000 00:00 0     [anon:mimalloc]",
            "2000-5000 ---p 00000000 00:00 0",
            "2000-5000 rw-p 00001000 fe:00 1234  /usr/bin/listcast",
        ];
        assert_eq!(lines.map(parse_anonymous_mapping), [Some(0x2000..0x5000), Some(0x2000..0x5000), None, None]);
    }

    #[test]
    fn collapse_keeps_the_contents_of_resident_ranges() {
        let bytes = Vec::from_iter((0..3 * HUGE_PAGE_BYTES).map(|index| (index % 251) as u8));
        let start = bytes.as_ptr().addr();
        assert!(list_resident_ranges(start..start + bytes.len()).count() >= 2);
        collapse_resident_ranges();
        assert!(bytes.iter().enumerate().all(|(index, &byte)| usize::from(byte) == index % 251));
    }
}
