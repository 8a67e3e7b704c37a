//! The persisted keys of a peer and the network that it belongs to.

use std::io;

use lumen_core::SecretKey;
use lumen_net::NetworkSecret;
use lumen_store::{StateFiles, StoreError};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::network_binding::bind_to_stored_network;
use crate::{Environment, NetworkChoice, PeerError, voting};

const FORMAT_VERSION: u16 = 1;
/// Version 1 has the same content. Earlier releases read this file before they open the store, in
/// which they would discard retractions as damage and change records without updating the voters' state.
const PEER_KEY_FORMAT_VERSION: u16 = 2;
const PEER_KEY_FILE: &str = "peer-key";
const AUTHOR_KEY_FILE: &str = "author-key";
const NETWORK_FILE: &str = "network";

/// The two keys of a peer.
#[derive(Clone, Debug)]
pub struct Identity {
    /// Authenticates connections and determines the ring position.
    pub peer_key: SecretKey,
    /// Signs the payloads that clients submit unsigned.
    pub author_key: SecretKey,
}

impl Identity {
    /// Reads the keys from the data directory, generating those that are absent. Fails if a peer
    /// that belongs to a network has lost its author key. Blocks.
    pub fn load_or_create(environment: &Environment) -> Result<Self, StoreError> {
        let files = StateFiles::new(environment.file_system.clone());
        if Self::read_author_key(&files)?.is_none()
            && let Some(parameters) =
                files.read_value::<NetworkParameters>(NETWORK_FILE, FORMAT_VERSION)?
        {
            // The remedy deletes the only other file that names the network.
            bind_to_stored_network(&files, parameters.secret)?;
            let message = "author-key.state is missing from the data directory: restore it or run \
                `lumen key import`. To continue as a new author, delete network.state and pass --join with a ticket of the same network";
            return Err(io::Error::new(io::ErrorKind::NotFound, message).into());
        }
        let get_or_create_key = |stored: Option<SecretKey>, name, version| match stored {
            Some(key) => Ok(key),
            None => {
                let seed: [u8; 32] = environment.with_rng(|rng| rng.random());
                (files.write_value(name, version, &seed)).map(|()| SecretKey::from_bytes(seed))
            }
        };
        let peer_key = Self::read_and_upgrade_peer_key(&files)?;
        let peer_key = get_or_create_key(peer_key, PEER_KEY_FILE, PEER_KEY_FORMAT_VERSION)?;
        let author_key = Self::read_author_key(&files)?;
        Ok(Self {
            peer_key,
            author_key: get_or_create_key(author_key, AUTHOR_KEY_FILE, FORMAT_VERSION)?,
        })
    }

    fn read_and_upgrade_peer_key(files: &StateFiles) -> Result<Option<SecretKey>, StoreError> {
        let seed = match files.read_value(PEER_KEY_FILE, PEER_KEY_FORMAT_VERSION) {
            Err(StoreError::UnsupportedVersion { version: 1, .. }) => {
                let seed: Option<[u8; 32]> = files.read_value(PEER_KEY_FILE, 1)?;
                // A release without voters ran last. A ledger is left over from before a rollback, and
                // that release has changed the store since.
                voting::remove_ledger(files)?;
                // A peer on a full disk must start, and its next start repeats this write.
                if let Some(seed) = &seed
                    && let Err(error) =
                        files.write_value(PEER_KEY_FILE, PEER_KEY_FORMAT_VERSION, seed)
                {
                    tracing::warn!(%error, "the converted peer key was not stored");
                }
                seed
            }
            result => result?,
        };
        Ok(seed.map(SecretKey::from_bytes))
    }

    /// Reads the author key; `None` if the directory has none yet. Blocks.
    pub fn read_author_key(files: &StateFiles) -> Result<Option<SecretKey>, StoreError> {
        let seed = files.read_value(AUTHOR_KEY_FILE, FORMAT_VERSION)?;
        Ok(seed.map(SecretKey::from_bytes))
    }

    /// Replaces the author key. Blocks.
    pub fn write_author_key(files: &StateFiles, key: &SecretKey) -> Result<(), StoreError> {
        files.write_value(AUTHOR_KEY_FILE, FORMAT_VERSION, &key.to_bytes())
    }
}

/// The parameters that all peers of a network share.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct NetworkParameters {
    pub secret: NetworkSecret,
    pub replication: u8,
}

impl NetworkParameters {
    /// Returns the parameters, and whether the directory had none. In that case they are not
    /// stored until [`Self::write_file`]. Blocks.
    pub fn load_or_create(
        environment: &Environment,
        choice: &NetworkChoice,
    ) -> Result<(Self, bool), PeerError> {
        let files = StateFiles::new(environment.file_system.clone());
        let stored: Option<Self> = files.read_value(NETWORK_FILE, FORMAT_VERSION)?;
        let mut parameters = stored;
        match choice {
            NetworkChoice::Stored => {}
            &NetworkChoice::New { replication } => {
                let secret = NetworkSecret(environment.with_rng(|rng| rng.random()));
                parameters.get_or_insert(Self {
                    secret,
                    replication,
                });
            }
            NetworkChoice::Join(tickets) => {
                for ticket in tickets {
                    let offered = Self {
                        secret: ticket.secret,
                        replication: ticket.replication,
                    };
                    if *parameters.get_or_insert(offered) != offered {
                        return Err(PeerError::DifferentNetwork);
                    }
                }
            }
        }
        let parameters = parameters.ok_or(PeerError::NoNetwork)?;
        if parameters.replication < NetworkChoice::MIN_REPLICATION {
            return Err(PeerError::ReplicationTooLow(parameters.replication));
        }
        Ok((parameters, stored.is_none()))
    }

    /// Stores the parameters in the data directory. Blocks.
    pub fn write_file(&self, environment: &Environment) -> Result<(), StoreError> {
        let files = StateFiles::new(environment.file_system.clone());
        files.write_value(NETWORK_FILE, FORMAT_VERSION, self)
    }
}
