//! The square roots from the decompression of recent authors' keys.

use std::sync::{Mutex, MutexGuard, PoisonError};

use super::field::Limbs;

/// They take 2.25 MiB once all are in use.
const ENTRY_COUNT: usize = 1 << 15;

/// Each entry has an encoded point and its root, which is 0 in an unused one.
pub(super) struct RootCache([([u8; 32], Limbs); ENTRY_COUNT]);

static ROOT_CACHE: Mutex<RootCache> = Mutex::new(RootCache([([0; _], [0; _]); _]));

impl RootCache {
    pub fn lock() -> MutexGuard<'static, Self> {
        ROOT_CACHE.lock().unwrap_or_else(PoisonError::into_inner)
    }

    pub fn get_root(&self, encoding: &[u8; 32]) -> Option<Limbs> {
        let (key, root) = self.0[get_index(encoding)];
        (key == *encoding && root != [0; _]).then_some(root)
    }

    pub fn insert_root(&mut self, encoding: [u8; 32], root: Limbs) {
        self.0[get_index(&encoding)] = (encoding, root);
    }
}

fn get_index(encoding: &[u8; 32]) -> usize {
    usize::from(u16::from_le_bytes([encoding[0], encoding[1]])) % ENTRY_COUNT
}
