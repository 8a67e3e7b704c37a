//! Binds a data directory to one network, also beyond the loss of `network.state`. Another network's
//! records would be published in this one, and its voters would deny records or end every quorum.

use std::sync::Arc;

use lumen_net::NetworkSecret;
use lumen_store::{FileSystem, StateFiles, Store, StoreError};

use crate::membership::remove_contacts;
use crate::slice::PersistedState;
use crate::{PeerError, voting};

const STATE_FILE: &str = "network-id";
const FORMAT_VERSION: u16 = 1;

type NetworkId = [u8; 32];

fn derive_network_id(secret: NetworkSecret) -> NetworkId {
    blake3::derive_key("lumen network ID v1", &secret.0)
}

/// Blocks. `None` if the file is missing or damaged.
fn read_network_id(files: &StateFiles) -> Result<Option<NetworkId>, StoreError> {
    match files.read_value(STATE_FILE, FORMAT_VERSION) {
        Err(StoreError::DamagedStateFile { .. }) => Ok(None),
        result => result,
    }
}

/// Blocks. Binds a directory without an ID to the network of its `network.state`, which has `secret`.
pub(crate) fn bind_to_stored_network(
    files: &StateFiles,
    secret: NetworkSecret,
) -> Result<NetworkId, StoreError> {
    if let Some(network_id) = read_network_id(files)? {
        return Ok(network_id);
    }
    let network_id = derive_network_id(secret);
    // A peer on a full disk must start, and its next start repeats this write.
    if let Err(error) = files.write_value(STATE_FILE, FORMAT_VERSION, &network_id) {
        tracing::warn!(%error, "the network ID was not stored");
    }
    Ok(network_id)
}

/// Blocks. Fails if the directory has records that may not be of the network with `secret`. Without
/// records, it forgets the voters, the slice and the contacts of any other network.
pub(crate) fn bind_to_network(
    file_system: &Arc<dyn FileSystem>,
    secret: NetworkSecret,
    is_first_start: bool,
    open_store: impl FnOnce() -> Result<Store, StoreError>,
) -> Result<(), PeerError> {
    let files = StateFiles::new(file_system.clone());
    let network_id = derive_network_id(secret);
    let stored_id = match is_first_start {
        true => read_network_id(&files)?,
        false => Some(bind_to_stored_network(&files, secret)?),
    };
    if stored_id == Some(network_id) {
        return Ok(());
    }
    if Store::has_log_file(file_system.clone())? && open_store()?.get_statistics().record_count > 0
    {
        return Err(match stored_id {
            Some(_) => PeerError::ForeignRecords,
            None => PeerError::RecordsOfUnknownNetwork,
        });
    }
    voting::remove_ledger(&files)?;
    PersistedState::remove_file(&files)?;
    remove_contacts(&files)?;
    Ok(files.write_value(STATE_FILE, FORMAT_VERSION, &network_id)?)
}
