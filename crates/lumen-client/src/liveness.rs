//! Detects a frozen peer, without a limit on the duration of a request.

use std::time::Duration;

use http_body_util::Full;
use hyper::Method;
use tokio::time::{sleep, timeout};

use super::{Client, ClientError};

const PROBE_INTERVAL: Duration = Duration::from_secs(5);
const PROBE_TIMEOUT: Duration = Duration::from_secs(25);
/// A suspension of this process can make one probe time out.
const MAX_PROBE_TIMEOUT_COUNT: u32 = 2;

impl Client {
    /// Awaits `exchange`, unless the peer stops responding.
    pub(super) async fn run_exchange<T>(
        &self,
        exchange: impl Future<Output = Result<T, Box<dyn std::error::Error + Send + Sync>>>,
    ) -> Result<T, ClientError> {
        let result = tokio::select! {
            biased;
            result = exchange => result,
            error = self.wait_until_unresponsive() => Err(error),
        };
        result.map_err(ClientError::Connection)
    }

    /// Returns an error once consecutive requests for `/health` have timed out.
    async fn wait_until_unresponsive(&self) -> Box<dyn std::error::Error + Send + Sync> {
        let mut timeout_count = 0;
        while timeout_count < MAX_PROBE_TIMEOUT_COUNT {
            sleep(PROBE_INTERVAL).await;
            let request = match self
                .build_request(Method::GET, "/health")
                .body(Full::default())
            {
                Ok(request) => request,
                Err(error) => return error.into(),
            };
            timeout_count = match timeout(PROBE_TIMEOUT, self.http.request(request)).await {
                Ok(_) => 0,
                Err(_) => timeout_count + 1,
            };
        }
        let duration = (PROBE_INTERVAL + PROBE_TIMEOUT) * MAX_PROBE_TIMEOUT_COUNT;
        format!(
            "{} has not responded for {} s",
            self.address,
            duration.as_secs()
        )
        .into()
    }
}

#[cfg(test)]
mod tests {
    use axum::routing::get;
    use tokio::net::TcpListener;

    use super::*;

    const OPERATION_DURATION: Duration = Duration::from_secs(120);

    #[tokio::test(start_paused = true)]
    async fn request_to_frozen_peer_fails() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(listener.local_addr()?, "token");
        let error = timeout(OPERATION_DURATION, client.get_bytes("/v1/status"))
            .await?
            .unwrap_err();
        assert!(format!("{error:?}").contains("has not responded for 60 s"));
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn import_at_frozen_peer_fails() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(listener.local_addr()?, "token");
        let result = timeout(OPERATION_DURATION, client.start_import(&Default::default())).await?;
        assert!(matches!(result, Err(ClientError::Connection(_))));
        Ok(())
    }

    #[tokio::test(start_paused = true)]
    async fn long_request_to_responsive_peer_finishes() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let client = Client::new(listener.local_addr()?, "token");
        // Short steps keep the paused clock from advancing to a timeout during socket I/O.
        let run_operation = async || {
            for _ in 0..10_000 {
                sleep(OPERATION_DURATION / 10_000).await;
            }
            "finished"
        };
        let router = axum::Router::new()
            .route("/health", get(async || ""))
            .route("/operation", get(run_operation));
        tokio::spawn(axum::serve(listener, router).into_future());
        assert_eq!(client.get_bytes("/operation").await?, "finished");
        Ok(())
    }
}
