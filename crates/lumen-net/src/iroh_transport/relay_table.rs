//! The relays that a peer knows, and the subset that it offers to iroh, which picks the one with
//! the lowest latency as the peer's home relay.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use iroh::endpoint::RelayStatus;
use iroh::{Endpoint, RelayUrl};
use parking_lot::Mutex;
use tokio::time::Instant;

use super::relay_address::{Digest, RelayAddress};
use crate::NetError;

const MAX_RELAYS: usize = 64;
/// In a full table, a new relay replaces one that nothing has named for this long.
const REPLACEMENT_AGE: Duration = Duration::from_secs(60);
/// A home relay that stays disconnected for this long is excluded, so that iroh picks another.
const FAILOVER_TIMEOUT: Duration = Duration::from_secs(3);
const EXCLUSION_PERIOD: Duration = Duration::from_secs(60);

struct Entry {
    address: RelayAddress,
    /// `None` for a configured relay, which is never replaced.
    last_named_at: Option<Instant>,
    excluded_until: Instant,
}

#[derive(Default)]
struct State {
    entries: BTreeMap<RelayUrl, Entry>,
    /// The home relay and the time since which it is disconnected.
    failing_home: Option<(RelayUrl, Instant)>,
    is_paused: bool,
}

impl State {
    fn insert_relay(&mut self, address: RelayAddress, last_named_at: Option<Instant>) {
        let entry = Entry {
            address,
            last_named_at,
            excluded_until: Instant::now(),
        };
        self.entries.insert(entry.address.url.clone(), entry);
    }

    /// Returns whether `url` is in the table.
    fn refresh_relay(&mut self, url: &RelayUrl) -> bool {
        let Some(entry) = self.entries.get_mut(url) else {
            return false;
        };
        entry.last_named_at = entry.last_named_at.map(|_| Instant::now());
        true
    }

    fn learn_relay(&mut self, address: RelayAddress) {
        if self.refresh_relay(&address.url) {
            return;
        }
        if self.entries.len() >= MAX_RELAYS {
            let learned = self
                .entries
                .iter()
                .filter_map(|(url, entry)| Some((entry.last_named_at?, url.clone())));
            match learned.min() {
                Some((named_at, oldest)) if named_at.elapsed() >= REPLACEMENT_AGE => {
                    self.entries.remove(&oldest)
                }
                _ => return,
            };
        }
        self.insert_relay(address, Some(Instant::now()));
    }

    fn get_usable_relays(&self) -> Vec<RelayAddress> {
        let now = Instant::now();
        let usable = self
            .entries
            .values()
            .filter(|entry| !self.is_paused && entry.excluded_until <= now);
        usable.map(|entry| entry.address.clone()).collect()
    }
}

pub(super) struct RelayTable {
    state: Mutex<State>,
    /// The relays in the endpoint's relay map.
    applied_urls: tokio::sync::Mutex<BTreeSet<RelayUrl>>,
}

impl RelayTable {
    pub fn new(configured_urls: &[String]) -> Result<Self, NetError> {
        let mut state = State::default();
        for url in configured_urls {
            state.insert_relay(url.parse()?, None);
        }
        Ok(Self {
            state: state.into(),
            applied_urls: Default::default(),
        })
    }

    /// Adds the valid ones among `urls`, as far as the table has room.
    pub fn learn_relays<'a>(&self, urls: impl IntoIterator<Item = &'a String>) {
        for address in urls
            .into_iter()
            .take(MAX_RELAYS)
            .filter_map(|url| url.parse().ok())
        {
            self.state.lock().learn_relay(address);
        }
    }

    /// The usable relays: first those in `preferred_urls`, then the configured ones, then the most
    /// recently named.
    pub fn rank_relays(&self, preferred_urls: &[String]) -> Vec<RelayUrl> {
        let state = self.state.lock();
        let mut urls: Vec<_> = state
            .get_usable_relays()
            .into_iter()
            .map(|address| address.url)
            .collect();
        urls.sort_by_cached_key(|url| {
            let index = preferred_urls
                .iter()
                .position(|preferred| preferred == url.as_str());
            (
                index.unwrap_or(usize::MAX),
                state.entries[url].last_named_at.map(Reverse),
            )
        });
        urls
    }

    /// `home_url`, then the configured relays, which other peers learn in this way.
    pub fn get_advertised_urls(&self, home_url: Option<&RelayUrl>) -> Vec<String> {
        let state = self.state.lock();
        let other_urls = state
            .entries
            .iter()
            .filter(|&(url, entry)| entry.last_named_at.is_none() && Some(url) != home_url)
            .map(|(url, _)| url);
        home_url
            .into_iter()
            .chain(other_urls)
            .map(RelayUrl::to_string)
            .collect()
    }

    pub fn is_pinned(&self, host: &str, public_key_pin: Digest) -> bool {
        let state = self.state.lock();
        let mut addresses = state.entries.values().map(|entry| &entry.address);
        addresses
            .any(|address| address.public_key_pin == public_key_pin && address.get_host() == host)
    }

    pub fn has_usable_relay(&self) -> bool {
        !self.state.lock().get_usable_relays().is_empty()
    }

    pub fn set_paused(&self, is_paused: bool) {
        self.state.lock().is_paused = is_paused;
    }

    /// Excludes a home relay that stays disconnected. Once every relay is excluded, all are tried again.
    pub fn record_home_status(&self, home: Option<&RelayStatus>) {
        let (mut state, now) = (self.state.lock(), Instant::now());
        let previous = state.failing_home.take();
        let Some(home) = home else { return };
        state.refresh_relay(home.url());
        if home.is_connected() {
            return;
        }
        let failing_since = previous
            .filter(|(url, _)| url == home.url())
            .map_or(now, |(_, since)| since);
        if now - failing_since < FAILOVER_TIMEOUT {
            state.failing_home = Some((home.url().clone(), failing_since));
        } else if let Some(entry) = state.entries.get_mut(home.url()) {
            entry.excluded_until = now + EXCLUSION_PERIOD;
            if state.get_usable_relays().is_empty() {
                state
                    .entries
                    .values_mut()
                    .for_each(|entry| entry.excluded_until = now);
            }
        }
    }

    /// Makes the relay map of `endpoint` equal to the usable relays.
    pub async fn update_endpoint(&self, endpoint: &Endpoint) {
        let mut applied_urls = self.applied_urls.lock().await;
        let mut obsolete_urls = applied_urls.clone();
        let usable = self.state.lock().get_usable_relays();
        for address in usable {
            if !obsolete_urls.remove(&address.url) {
                endpoint
                    .insert_relay(address.url.clone(), Arc::new(address.create_config()))
                    .await;
                applied_urls.insert(address.url);
            }
        }
        for url in obsolete_urls {
            endpoint.remove_relay(&url).await;
            applied_urls.remove(&url);
        }
    }

    /// Records that the endpoint was replaced by one with an empty relay map.
    pub async fn forget_endpoint(&self) {
        self.applied_urls.lock().await.clear();
    }
}
