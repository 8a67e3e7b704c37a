//! A map whose size and whose entries' idle time are bounded.

use std::hash::Hash;
use std::time::Duration;

use foldhash::fast::RandomState;
use lru::LruCache;
use tokio::time::Instant;

pub(super) const MAX_ENTRIES: usize = 16_384;
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// Each value is stored with the time of its last use. An insertion evicts the idle ones.
pub(super) struct LruTable<Key, Value>(LruCache<Key, (Value, Instant), RandomState>);

impl<Key: Hash + Eq, Value> LruTable<Key, Value> {
    pub fn new() -> Self {
        Self(LruCache::unbounded_with_hasher(RandomState::default()))
    }

    /// Counts as a use.
    pub fn get_or_insert(
        &mut self,
        now: Instant,
        key: Key,
        create_value: impl FnOnce() -> Value,
    ) -> &mut Value {
        while let Some((_, (_, used_at))) = self.0.peek_lru()
            && (now - *used_at >= IDLE_TIMEOUT || self.0.len() > MAX_ENTRIES)
        {
            self.0.pop_lru();
        }
        let (value, used_at) = self.0.get_or_insert_mut(key, || (create_value(), now));
        *used_at = now;
        value
    }

    /// Whether an insertion of a new key can evict an entry that is not idle.
    pub fn is_full(&self) -> bool {
        self.0.len() >= MAX_ENTRIES
    }

    pub fn get(&self, key: &Key) -> Option<&Value> {
        self.0.peek(key).map(|(value, _)| value)
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Value> {
        self.0.peek_mut(key).map(|(value, _)| value)
    }

    pub fn remove(&mut self, key: &Key) -> Option<Value> {
        self.0.pop(key).map(|(value, _)| value)
    }

    /// The most recently used first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = (&Key, &Value)> {
        self.0.iter().map(|(key, (value, _))| (key, value))
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Value> {
        self.0.iter_mut().map(|(_, (value, _))| value)
    }
}
