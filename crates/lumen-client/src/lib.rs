//! The types of the HTTP API, a client that connects directly, never through a proxy, and the files
//! that a peer shares with its commands.

pub mod backup_marker;
pub mod data_directory;
pub mod export_columns;
pub mod import_log;
mod imports;
mod liveness;
pub mod record_file;
mod response;
pub mod ring_walk;
pub mod types;

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, Response, header};
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use lumen_core::{
    IdPrefix, PeerId, Record, RecordId, Timestamp, VerifiedRecord, append_to_record_stream,
};
use lumen_peer::PeerStatus;
use lumen_peer::replication::SyncReport;
use lumen_peer::ring_recovery::{RecoveryProgress, RecoveryReport};
use lumen_store::ScrubReport;
use serde::de::DeserializeOwned;

pub use self::imports::ImportLease;
pub use self::response::ClientError;
use self::response::{
    allow_not_found, parse_error, parse_page_headers, parse_record_page, require_success,
};
use crate::types::{
    CONFIRMED_HEADER, Coverage, FoundRecord, IdSum, Invite, LeaveResult, ListParameters,
    MAX_PAGE_RECORDS, PageCode, PeerList, RECORD_STREAM_MEDIA_TYPE, RecordPage, RecoveryParameters,
    SyncRequest, WriteListParameters, WriteResult, WriteSession, decode_id_prefixes,
};

/// Shorter than the server's, so that no request is sent on a connection that it is closing.
const IDLE_CONNECTION_TIMEOUT: Duration = Duration::from_secs(60);
const OVERLOAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);
const MAX_OVERLOAD_RETRY_COUNT: usize = 3600;

/// A client of one peer. Clones share a connection pool. A request waits as long as the peer
/// answers health checks.
#[derive(Clone)]
pub struct Client {
    http: hyper_util::client::legacy::Client<HttpConnector, Full<Bytes>>,
    address: SocketAddr,
    token: String,
}

impl Client {
    /// Creates a client without connecting.
    pub fn new(address: SocketAddr, token: &str) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let http = hyper_util::client::legacy::Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .pool_idle_timeout(IDLE_CONNECTION_TIMEOUT)
            .build(connector);
        Self {
            http,
            address,
            token: token.into(),
        }
    }

    /// Creates a client of the peer that now runs in `directory`.
    pub fn from_data_directory(directory: &Path) -> Result<Self, ClientError> {
        let address = data_directory::read_api_address(directory)?
            .ok_or_else(|| ClientError::NotRunning(directory.into()))?;
        Ok(Self::new(
            address,
            &data_directory::read_api_token(directory)?,
        ))
    }

    /// The address of the API.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// The bearer token.
    pub fn token(&self) -> &str {
        &self.token
    }

    /// Has the peer sign and save `payload`. Pending and refused writes are `Ok` too.
    pub async fn write_payload(
        &self,
        payload: impl Into<Bytes>,
        timestamp: Option<Timestamp>,
        timeout: Duration,
    ) -> Result<WriteResult, ClientError> {
        let mut path = format!("/v1/records?timeout_ms={}", timeout.as_millis());
        if let Some(Timestamp(timestamp_us)) = timestamp {
            path += &format!("&timestamp_us={timestamp_us}");
        }
        self.request_json(Method::POST, &path, payload.into()).await
    }

    /// Saves signed records, at most 16 MiB with their length prefixes, and returns one result for
    /// each, in order. Pending and refused writes are `Ok` too.
    pub async fn write_records(
        &self,
        records: &[Bytes],
        timeout: Duration,
    ) -> Result<Vec<WriteResult>, ClientError> {
        self.write_session_records(None, records, timeout).await
    }

    /// The time with which to date a record. The status alone continues an earlier time after a
    /// suspend, and has the own clock's after a start.
    pub async fn read_network_time(&self, timeout: Duration) -> Result<Timestamp, ClientError> {
        // The peer answers a batch only once it has measured network time.
        self.write_records(&[], timeout).await?;
        Ok(Timestamp(self.get_status().await?.network_time_us))
    }

    /// Creates a single-use login code for the web page.
    pub async fn create_page_code(&self) -> Result<PageCode, ClientError> {
        self.request_json(Method::POST, "/v1/page-codes", Bytes::new())
            .await
    }

    /// Starts a write session. Afterward, the peer stores no batch of an earlier one.
    pub async fn start_write_session(&self) -> Result<WriteSession, ClientError> {
        self.request_json(Method::POST, "/v1/write-session", Bytes::new())
            .await
    }

    /// Like [`Client::write_records`], but the peer refuses the batch if `session` has ended.
    pub async fn write_session_records(
        &self,
        session: Option<WriteSession>,
        records: &[Bytes],
        timeout: impl Into<lumen_peer::writes::WriteTimeout>,
    ) -> Result<Vec<WriteResult>, ClientError> {
        let timeout = timeout.into();
        let mut path = format!("/v1/records/batch?timeout_ms={}", timeout.total.as_millis());
        if timeout.without_quorum < timeout.total {
            path += &format!("&quorum_timeout_ms={}", timeout.without_quorum.as_millis());
        }
        if let Some(WriteSession { session }) = session {
            path += &format!("&session={session}");
        }
        self.send_batch(&path, records).await
    }

    /// Stores the matched retractions of a backup, and does not wait for their saves. It is `forbidden`
    /// once the network has a record.
    pub async fn restore_retractions(
        &self,
        records: &[Bytes],
    ) -> Result<Vec<WriteResult>, ClientError> {
        self.send_batch("/v1/records/batch?timeout_ms=100&restore=true", records)
            .await
    }

    async fn send_batch(
        &self,
        path: &str,
        records: &[Bytes],
    ) -> Result<Vec<WriteResult>, ClientError> {
        let mut stream = Vec::new();
        for record in records {
            append_to_record_stream(&mut stream, record);
        }
        let response = self
            .send_request(self.build_request(Method::POST, path), stream.into())
            .await?;
        let results = serde_json::Deserializer::from_slice(response.body()).into_iter();
        results
            .collect::<Result<_, _>>()
            .map_err(|cause| parse_error(&response, cause))
    }

    /// The current result of an earlier write; `None` if the peer never took the record.
    pub async fn get_write_result(&self, id: RecordId) -> Result<Option<WriteResult>, ClientError> {
        allow_not_found(self.get_json(&format!("/v1/writes/{id}")).await)
    }

    /// Reads a record from the network and verifies its hash and signature. `None` is a confirmed
    /// absence; an unconfirmed one is the error `unavailable`, and a retraction gives `withdrawn`.
    pub async fn find_record(
        &self,
        id: RecordId,
    ) -> Result<Option<FoundRecord<VerifiedRecord>>, ClientError> {
        self.read_verified_record(id, false).await
    }

    /// Like [`Client::find_record`], for a caller that also accepts an unconfirmed record.
    pub async fn read_record(&self, id: RecordId) -> Result<Option<VerifiedRecord>, ClientError> {
        Ok(self.find_record(id).await?.map(|found| found.record))
    }

    /// Reads a record from the peer's own disk and verifies its hash and signature.
    pub async fn read_local_record(
        &self,
        id: RecordId,
    ) -> Result<Option<VerifiedRecord>, ClientError> {
        Ok((self.read_verified_record(id, true).await?).map(|found| found.record))
    }

    /// Reads one page of the network's records, which the peer has verified.
    pub async fn list_records(
        &self,
        parameters: &ListParameters,
    ) -> Result<RecordPage<Record>, ClientError> {
        parse_record_page(&self.request_page("/v1/records", parameters).await?)
    }

    /// Like [`Client::list_records`], but omits the records with `known_ids`, of which there may be
    /// [`MAX_KNOWN_ID_COUNT`](lumen_peer::reads::MAX_KNOWN_ID_COUNT).
    pub async fn list_new_records(
        &self,
        parameters: &ListParameters,
        known_ids: &[IdPrefix],
    ) -> Result<RecordPage<Record>, ClientError> {
        let request = self
            .build_request(Method::POST, &append_query("/v1/new-records", parameters))
            .header(header::ACCEPT, RECORD_STREAM_MEDIA_TYPE);
        let body = Vec::from_iter(known_ids.iter().map(|id| id.0)).into_flattened();
        parse_record_page(&require_success(
            self.send_request(request, body.into()).await?,
        )?)
    }

    /// Reads one page of the records that were written through this peer.
    pub async fn list_writes(
        &self,
        parameters: &WriteListParameters,
    ) -> Result<RecordPage<Record>, ClientError> {
        parse_record_page(&self.request_page("/v1/writes", parameters).await?)
    }

    /// Like [`Client::list_writes`], but reads only the ID prefixes, in ascending order.
    pub async fn list_write_ids(
        &self,
        parameters: &WriteListParameters,
    ) -> Result<RecordPage<IdPrefix>, ClientError> {
        let response = self.request_page("/v1/write-ids", parameters).await?;
        let ids = decode_id_prefixes(response.body()).map_err(ClientError::InvalidResponse)?;
        parse_page_headers(&response, ids).map_err(ClientError::from_invalid_response)
    }

    /// The count and sum of all pages of [`Client::list_write_ids`].
    pub async fn sum_write_ids(
        &self,
        parameters: &WriteListParameters,
    ) -> Result<IdSum, ClientError> {
        self.get_json(&append_query("/v1/write-ids/sum", parameters))
            .await
    }

    /// Like [`Client::list_writes`], but reads only the records with the ascending `ids`. Those from
    /// the page's `next_cursor` on need another call.
    pub async fn look_up_writes(
        &self,
        ids: &[IdPrefix],
        pending: bool,
    ) -> Result<RecordPage<Record>, ClientError> {
        if ids.is_empty() {
            return Ok(RecordPage::new(Vec::new(), None));
        }
        let request =
            self.build_request(Method::POST, &format!("/v1/write-lookup?pending={pending}"));
        let body = ids.iter().take(MAX_PAGE_RECORDS).flat_map(|id| id.0);
        let response = require_success(self.send_request(request, body.collect()).await?)?;
        let mut page = parse_record_page(&response)?;
        page.next_cursor = page.next_cursor.or(ids.get(MAX_PAGE_RECORDS).copied());
        Ok(page)
    }

    async fn request_page(
        &self,
        path: &str,
        parameters: &impl serde::Serialize,
    ) -> Result<Response<Bytes>, ClientError> {
        let request = self
            .build_request(Method::GET, &append_query(path, parameters))
            .header(header::ACCEPT, RECORD_STREAM_MEDIA_TYPE);
        require_success(self.send_request(request, Bytes::new()).await?)
    }

    /// The IDs of all records that are durable on the peer, in ascending order.
    pub async fn list_local_ids(&self) -> Result<Vec<RecordId>, ClientError> {
        let body = self.get_bytes("/v1/local/ids").await?;
        let text = str::from_utf8(&body).map_err(ClientError::from_invalid_response)?;
        text.lines()
            .map(|line| line.parse().map_err(ClientError::from_invalid_response))
            .collect()
    }

    /// The peer's account of itself.
    pub async fn get_status(&self) -> Result<PeerStatus, ClientError> {
        self.get_json("/v1/status").await
    }

    /// A ticket with which another peer can join.
    pub async fn create_ticket(&self) -> Result<String, ClientError> {
        Ok(self.get_json::<Invite>("/v1/invite").await?.ticket)
    }

    /// The peer's online neighbors.
    pub async fn list_peers(&self) -> Result<PeerList, ClientError> {
        self.get_json("/v1/peers").await
    }

    /// The holder counts and the missing quorums around the whole ring.
    pub async fn measure_coverage(&self) -> Result<Coverage, ClientError> {
        self.get_json("/v1/coverage").await
    }

    /// Runs one round that leaves nothing out, with `peer_id` or else a random neighbor.
    pub async fn sync_with_peer(&self, peer_id: Option<PeerId>) -> Result<SyncReport, ClientError> {
        let body = serde_json::json!(SyncRequest { peer_id }).to_string();
        self.request_json(Method::POST, "/v1/sync", body.into())
            .await
    }

    /// Has every range without a quorum restarted from its online holders.
    pub async fn recover_ring(
        &self,
        parameters: &RecoveryParameters,
    ) -> Result<RecoveryReport, ClientError> {
        let path = append_query("/v1/recover", parameters);
        self.request_json(Method::POST, &path, Bytes::new()).await
    }

    /// The progress of the running or latest [`Client::recover_ring`].
    pub async fn get_recovery_progress(&self) -> Result<RecoveryProgress, ClientError> {
        self.get_json("/v1/recover").await
    }

    /// Removes the writes that are lost so far from the peer's status.
    pub async fn dismiss_lost_writes(&self) -> Result<(), ClientError> {
        let request = self.build_request(Method::POST, "/v1/lost-writes/dismiss");
        require_success(self.send_request(request, Bytes::new()).await?).map(drop)
    }

    /// Verifies the peer's whole store.
    pub async fn scrub_store(&self) -> Result<ScrubReport, ClientError> {
        self.request_json(Method::POST, "/v1/scrub", Bytes::new())
            .await
    }

    /// Stops or resumes the peer's network traffic.
    pub async fn set_paused(&self, is_paused: bool) -> Result<PeerStatus, ClientError> {
        let path = if is_paused { "/v1/pause" } else { "/v1/resume" };
        self.request_json(Method::POST, path, Bytes::new()).await
    }

    /// Has the peer hand off every replica and exit. It keeps running if `timeout` passes first.
    pub async fn leave_network(&self, timeout: Duration) -> Result<LeaveResult, ClientError> {
        let path = format!("/v1/leave?timeout_ms={}", timeout.as_millis());
        self.request_json(Method::POST, &path, Bytes::new()).await
    }

    /// Gets the body of a successful response to `GET path`.
    pub async fn get_bytes(&self, path: &str) -> Result<Bytes, ClientError> {
        let response = self
            .send_request(self.build_request(Method::GET, path), Bytes::new())
            .await?;
        Ok(require_success(response)?.into_body())
    }

    /// Starts a request that carries the token, for [`Client::send_request`].
    pub fn build_request(&self, method: Method, path: &str) -> hyper::http::request::Builder {
        Request::builder()
            .method(method)
            .uri(format!("http://{}{path}", self.address))
            .header(header::AUTHORIZATION, format!("Bearer {}", self.token))
    }

    /// Sends any request and returns the whole response, whatever its status.
    pub async fn send_request(
        &self,
        request: hyper::http::request::Builder,
        body: Bytes,
    ) -> Result<Response<Bytes>, ClientError> {
        let exchange = async {
            let (parts, body) = self
                .http
                .request(request.body(Full::new(body))?)
                .await?
                .into_parts();
            Ok(Response::from_parts(
                parts,
                body.collect().await?.to_bytes(),
            ))
        };
        self.run_exchange(exchange).await
    }

    async fn read_verified_record(
        &self,
        id: RecordId,
        is_local: bool,
    ) -> Result<Option<FoundRecord<VerifiedRecord>>, ClientError> {
        let request =
            self.build_request(Method::GET, &format!("/v1/records/{id}?local={is_local}"));
        let response = self.send_request(request, Bytes::new()).await?;
        let Some(response) = allow_not_found(require_success(response))? else {
            return Ok(None);
        };
        let is_confirmed =
            (response.headers().get(CONFIRMED_HEADER)).is_some_and(|it| it == "true");
        let record = VerifiedRecord::verify(response.into_body())
            .map_err(ClientError::from_invalid_response)?;
        if record.id() != id {
            return Err(ClientError::InvalidResponse(format!(
                "expected record {id}, but got {}",
                record.id()
            )));
        }
        Ok(Some(FoundRecord {
            record,
            is_confirmed,
        }))
    }

    async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Result<T, ClientError> {
        self.request_json(Method::GET, path, Bytes::new()).await
    }

    /// A body of type `T` is a result under any status, as for a pending write.
    async fn request_json<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T, ClientError> {
        let response = self
            .send_request(self.build_request(method, path), body)
            .await?;
        serde_json::from_slice(response.body()).map_err(|cause| parse_error(&response, cause))
    }
}

/// Repeats `send_request` while the peer answers `overloaded`, for up to 30 minutes.
pub async fn retry_while_overloaded<T, F: Future<Output = Result<T, ClientError>>>(
    send_request: impl Fn() -> F,
) -> Result<T, ClientError> {
    for _ in 0..MAX_OVERLOAD_RETRY_COUNT {
        match send_request().await {
            Err(error) if error.code() == Some("overloaded") => {
                tokio::time::sleep(OVERLOAD_RETRY_INTERVAL).await
            }
            result => return result,
        }
    }
    send_request().await
}

fn append_query(path: &str, parameters: &impl serde::Serialize) -> String {
    let query = serde_html_form::to_string(parameters).expect("no parameter is nested");
    format!("{path}?{query}")
}
