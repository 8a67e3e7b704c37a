//! Short-lived credentials for the web page, so that no browser ever sees the API token.
//!
//! A cookie would not do: browsers send it to every port of the host.

use std::collections::VecDeque;
use std::time::Duration;

use axum::Json;
use axum::http::HeaderMap;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::access::get_bearer_token;
use super::error::ApiError;
use super::{ErrorResponse, PageCode, PageSession, SharedState};

const CODE_TIMEOUT: Duration = Duration::from_secs(5 * 60);
const SESSION_IDLE_TIMEOUT: Duration = Duration::from_secs(24 * 3600);
/// A further code or session replaces the least recently used one.
const MAX_SECRET_COUNT: usize = 32;

/// The valid login codes and session tokens. A restart invalidates all of them.
pub(super) struct PageSessions {
    codes: Mutex<SecretSet>,
    tokens: Mutex<SecretSet>,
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

struct SecretSet {
    timeout: Duration,
    /// In order of expiry. Hashes compare in constant time.
    entries: VecDeque<(blake3::Hash, Instant)>,
}

impl SecretSet {
    fn new(timeout: Duration) -> Self {
        Self {
            timeout,
            entries: VecDeque::new(),
        }
    }

    fn create_secret(&mut self) -> String {
        let secret = hex::encode(rand::random::<[u8; 16]>());
        self.insert_secret(&secret);
        secret
    }

    fn insert_secret(&mut self, secret: &str) {
        if self.entries.len() == MAX_SECRET_COUNT {
            self.entries.pop_front();
        }
        let hash = blake3::hash(secret.as_bytes());
        self.entries
            .push_back((hash, Instant::now() + self.timeout));
    }

    /// Returns whether `secret` was present and had not expired.
    fn remove_secret(&mut self, secret: &str) -> bool {
        let hash = blake3::hash(secret.as_bytes());
        let index = self.entries.iter().position(|entry| entry.0 == hash);
        index
            .and_then(|index| self.entries.remove(index))
            .is_some_and(|(_, expires_at)| Instant::now() < expires_at)
    }
}

/// Create a login code for the web page. It works once, within 5 minutes.
#[utoipa::path(post, path = "/v1/page-codes", responses((status = 200, description = "The code", body = PageCode)))]
pub(super) async fn create_page_code(state: SharedState) -> Json<PageCode> {
    let code = state.page_sessions.codes.lock().create_secret();
    Json(PageCode { code })
}

/// Exchange a login code, sent as the bearer token, for a token limited to the web page's requests.
#[utoipa::path(
    post, path = "/v1/page-sessions",
    responses(
        (status = 200, description = "The session", body = PageSession),
        (status = "default", description = "Error", body = ErrorResponse),
    ),
)]
pub(super) async fn start_page_session(
    state: SharedState,
    headers: HeaderMap,
) -> Result<Json<PageSession>, ApiError> {
    let code = get_bearer_token(&headers)?;
    if !state.page_sessions.codes.lock().remove_secret(code) {
        return Err(ApiError::Unauthorized);
    }
    let token = state.page_sessions.tokens.lock().create_secret();
    Ok(Json(PageSession { token }))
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
