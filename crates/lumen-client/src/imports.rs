//! Requests to the peer's import log.

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Response};

use super::response::{parse_error, require_success};
use super::{Client, ClientError};
use crate::import_log::{DatasetList, ImportList, ImportSource, ImportUpdate};
use crate::types::IMPORT_ID_HEADER;

/// An open response. The peer counts the import as running until its connection closes.
pub struct ImportLease {
    /// The ID of the import.
    pub id: u32,
    _body: Incoming,
}

impl Client {
    /// The recent and the unfinished imports.
    pub async fn list_imports(&self) -> Result<ImportList, ClientError> {
        self.get_json("/v1/imports").await
    }

    /// The datasets of the peer.
    pub async fn list_datasets(&self) -> Result<DatasetList, ClientError> {
        self.get_json("/v1/datasets").await
    }

    /// Gives up the unfinished import `id`, so that it is no longer a problem.
    pub async fn dismiss_import(&self, id: u32) -> Result<ImportList, ClientError> {
        let path = format!("/v1/imports/{id}/dismiss");
        self.request_json(Method::POST, &path, Bytes::new()).await
    }

    /// Has the peer erase what may have a withdrawn row: the uploaded file and its preview.
    pub async fn erase_row_excerpts(&self) -> Result<(), ClientError> {
        let request = self.build_request(Method::DELETE, "/v1/row-excerpts");
        require_success(self.send_request(request, Bytes::new()).await?).map(drop)
    }

    /// Records a running import.
    pub async fn start_import(&self, source: &ImportSource) -> Result<ImportLease, ClientError> {
        let exchange = async {
            let request = self.build_request(Method::POST, "/v1/imports");
            let request = request.body(Full::from(serde_json::to_vec(source)?))?;
            let (parts, body) = self.http.request(request).await?.into_parts();
            let Some(id) = parts.headers.get(IMPORT_ID_HEADER) else {
                let response = Response::from_parts(parts, body.collect().await?.to_bytes());
                return Ok(Err(parse_error(&response, response.status())));
            };
            let id = id.to_str()?.parse()?;
            Ok(Ok(ImportLease { id, _body: body }))
        };
        self.run_exchange(exchange).await?
    }

    /// Reports the progress or the outcome of the import of `lease`.
    pub async fn update_import(
        &self,
        lease: &ImportLease,
        update: &ImportUpdate,
    ) -> Result<(), ClientError> {
        let request = self.build_request(Method::PUT, &format!("/v1/imports/{}", lease.id));
        let body = serde_json::json!(update).to_string();
        require_success(self.send_request(request, body.into()).await?).map(drop)
    }
}
