//! Short-lived credentials for the web page, so that no browser ever sees the API token.
//!
//! A cookie would not do: browsers send it to every port of the host.

use std::collections::VecDeque;
use std::time::Duration;

use parking_lot::Mutex;

use super::expiry::Expiry;

const CODE_TIMEOUT: Duration = Duration::from_secs(5 * 60);
const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A further code or session replaces the least recently used one.
const MAX_SECRET_COUNT: usize = 32;

/// The valid login codes and session tokens. A restart invalidates all of them.
pub(super) struct PageSessions {
    pub(super) codes: Mutex<SecretSet>,
    pub(super) tokens: Mutex<SecretSet>,
}

impl Default for PageSessions {
    fn default() -> Self {
        Self {
            codes: Mutex::new(SecretSet::new(CODE_TIMEOUT)),
            tokens: Mutex::new(SecretSet::new(SESSION_IDLE_TIMEOUT)),
        }
    }
}

impl PageSessions {
    /// Restarts the idle timeout of `token`. Returns false if it belongs to no session.
    pub fn renew_session(&self, token: &str) -> bool {
        let mut tokens = self.tokens.lock();
        let is_valid = tokens.remove_secret(token);
        if is_valid {
            tokens.insert_secret(token);
        }
        is_valid
    }
}

pub(super) struct SecretSet {
    timeout: Duration,
    /// In order of expiry. Hashes compare in constant time.
    entries: VecDeque<(blake3::Hash, Expiry)>,
}

impl SecretSet {
    fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            entries: VecDeque::new(),
        }
    }

    pub(super) fn create_secret(&mut self) -> String {
        let secret = hex::encode(rand::random::<[u8; 16]>());
        self.insert_secret(&secret);
        secret
    }

    fn insert_secret(&mut self, secret: &str) {
        if self.entries.len() == MAX_SECRET_COUNT {
            self.entries.pop_front();
        }
        let hash = blake3::hash(secret.as_bytes());
        self.entries.push_back((hash, Expiry::new(self.timeout)));
    }

    /// Returns whether `secret` was present and had not expired.
    pub(super) fn remove_secret(&mut self, secret: &str) -> bool {
        let hash = blake3::hash(secret.as_bytes());
        let index = self.entries.iter().position(|entry| entry.0 == hash);
        index
            .and_then(|index| self.entries.remove(index))
            .is_some_and(|(_, expiry)| !expiry.has_passed())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn expired_secret_is_invalid() {
        let mut secrets = SecretSet::new(Duration::ZERO);
        let secret = secrets.create_secret();
        assert!(!secrets.remove_secret(&secret));
    }

    /// Tokio's paused clock stands still like the monotonic one in a suspend.
    #[tokio::test(start_paused = true)]
    async fn secret_expires_during_a_suspend() {
        let mut secrets = SecretSet::new(Duration::from_millis(1));
        let secret = secrets.create_secret();
        std::thread::sleep(Duration::from_millis(20));
        assert!(!secrets.remove_secret(&secret));
    }

    #[test]
    fn excess_session_replaces_the_least_recently_used_one() {
        let sessions = PageSessions::default();
        let tokens = [(); MAX_SECRET_COUNT].map(|()| sessions.tokens.lock().create_secret());
        assert!(sessions.renew_session(&tokens[0]));
        sessions.tokens.lock().create_secret();
        assert!(sessions.renew_session(&tokens[0]));
        assert!(!sessions.renew_session(&tokens[1]));
    }
}
