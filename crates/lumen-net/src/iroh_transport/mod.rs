#![allow(unused_variables, missing_docs)]
use crate::{NetError, Transport};
#[derive(Clone, Debug)]
pub struct IrohOptions {
    pub peer_key: lumen_core::SecretKey,
    pub listen_address: std::net::SocketAddr,
    pub relay_urls: Vec<String>,
    pub download_bytes_per_second: Option<u64>,
}

pub async fn bind_iroh_transport(
    options: IrohOptions,
) -> Result<std::sync::Arc<dyn Transport>, NetError> {
    todo!()
}
