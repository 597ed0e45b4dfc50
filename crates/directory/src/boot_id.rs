//! The kernel's random id of the present boot.

use std::sync::LazyLock;

use wildgate_types::{Digest, hash_parts};

/// A hash of the id; `None` where the kernel has none, as in some sandboxes.
pub fn get_boot_id() -> Option<Digest> {
    static BOOT_ID: LazyLock<Option<Digest>> = LazyLock::new(|| {
        let text = std::fs::read("/proc/sys/kernel/random/boot_id").ok()?;
        Some(hash_parts(&[b"wildgate/v1/boot_id", &text]))
    });
    *BOOT_ID
}
