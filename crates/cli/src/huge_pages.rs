//! Moves the executable's code into huge pages of the page cache, which all its processes then map.
//!
//! A vote runs code on 200 pages, and reads their page table entries from cold memory. With huge pages it takes 4% less
//! CPU time. See `journal/cost-of-a-vote.md`.

use std::ops::Range;

use procfs::process::{MMPermissions, MMapPath, Process};

/// On x86-64, where the build script aligns the segments to it.
const HUGE_PAGE_BYTES: u64 = 2 << 20;
/// Since Linux 6.1. The `libc` crate has it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;

/// The addresses of the executable's read-only mappings.
fn list_code_ranges() -> procfs::ProcResult<Vec<Range<u64>>> {
    let process = Process::myself()?;
    let executable = MMapPath::Path(process.exe()?);
    let mappings = process.maps()?.into_iter();
    let mappings =
        mappings.filter(|map| map.pathname == executable && !map.perms.contains(MMPermissions::WRITE));
    Ok(mappings.map(|map| map.address.0..map.address.1).collect())
}

/// Takes about 30 ms, once while the file stays cached. Does nothing if the kernel or the file system cannot do it.
#[allow(unsafe_code, reason = "no safe wrapper offers madvise")]
pub(crate) fn collapse_code_pages() {
    for Range { start, end } in list_code_ranges().unwrap_or_default() {
        let (start, end) = (start.next_multiple_of(HUGE_PAGE_BYTES), end - end % HUGE_PAGE_BYTES);
        if start < end {
            // SAFETY: the range is mapped, and the advice changes neither its content nor its protection.
            unsafe { libc::madvise(start as *mut _, (end - start) as usize, MADV_COLLAPSE) };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_have_the_code_and_constants_but_no_variable() {
        static VARIABLE: std::sync::atomic::AtomicU8 = std::sync::atomic::AtomicU8::new(1);
        collapse_code_pages();
        let ranges = list_code_ranges().unwrap();
        let is_listed = |address: usize| ranges.iter().any(|range| range.contains(&(address as u64)));
        assert!(
            is_listed(collapse_code_pages as *const () as usize) && is_listed("constant".as_ptr().addr())
        );
        assert!(!is_listed(VARIABLE.as_ptr().addr()) && !is_listed(ranges.as_ptr().addr()));
    }
}
