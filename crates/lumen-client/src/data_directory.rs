//! The files through which commands find the peer that runs in a data directory.
//!
//! The peer holds a lock on `pid` and `api-address` for as long as it runs. A file without that
//! lock is stale and is ignored, so no signal goes to a reused PID and no token to a reused port.

use std::io::{self, Write};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use fs_err::{File, PathExt};
use lumen_store::platform::{self, LockMode};

const API_ADDRESS_FILE: &str = "api-address";
const API_TOKEN_FILE: &str = "api-token";
const MONITORING_TOKEN_FILE: &str = "monitoring-token";
const NETWORK_FILE: &str = "network.state";
const PID_FILE: &str = "pid";
const REDIRECT_FILE: &str = "open-page.html";
const TOKEN_BYTES: usize = 32;

/// Keeps a published value valid until it is dropped or the process ends.
#[must_use]
pub struct Publication {
    locked_file: File,
}

/// Publishes the PID of this process. The caller holds the directory's lock.
pub fn publish_pid(directory: &Path) -> io::Result<Publication> {
    publish_value(directory, PID_FILE, &std::process::id().to_string())
}

/// Publishes the address of the HTTP API. The caller holds the directory's lock.
pub fn publish_api_address(directory: &Path, address: SocketAddr) -> io::Result<Publication> {
    publish_value(directory, API_ADDRESS_FILE, &address.to_string())
}

/// The bearer tokens of the HTTP API, which stay the same across restarts.
pub struct ApiTokens {
    /// Permits every request.
    pub full_access: String,
    /// Permits only reading the metrics and the status.
    pub monitoring: String,
}

impl ApiTokens {
    /// Reads the tokens, first replacing one that is absent or damaged.
    pub fn load_or_create(directory: &Path) -> io::Result<Self> {
        Ok(Self {
            full_access: load_or_create_token(directory, API_TOKEN_FILE)?,
            monitoring: load_or_create_token(directory, MONITORING_TOKEN_FILE)?,
        })
    }
}

fn load_or_create_token(directory: &Path, name: &str) -> io::Result<String> {
    match read_token(directory, name) {
        Ok(token) if hex::decode_to_slice(&token, &mut [0; TOKEN_BYTES]).is_ok() => {
            return Ok(token);
        }
        Err(error)
            if !matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::InvalidData
            ) =>
        {
            return Err(error);
        }
        _ => {}
    }
    let token = hex::encode(rand::random::<[u8; TOKEN_BYTES]>());
    platform::sync_file(&publish_value(directory, name, &token)?.locked_file)?;
    platform::sync_directory(directory)?;
    Ok(token)
}

/// Reads the token of the HTTP API, which stays the same across restarts.
pub fn read_api_token(directory: &Path) -> io::Result<String> {
    read_token(directory, API_TOKEN_FILE)
}

fn read_token(directory: &Path, name: &str) -> io::Result<String> {
    Ok(fs_err::read_to_string(directory.join(name))?
        .trim()
        .to_owned())
}

/// Reads the address of the HTTP API; `None` unless a peer serves it now.
pub fn read_api_address(directory: &Path) -> io::Result<Option<SocketAddr>> {
    read_published_value(&directory.join(API_ADDRESS_FILE))
}

/// Reads the PID of the peer; `None` unless a peer runs in `directory` now.
pub fn read_pid(directory: &Path) -> io::Result<Option<u32>> {
    read_published_value(&directory.join(PID_FILE))
}

/// Whether a peer has founded or joined a network in `directory`.
pub fn has_network(directory: &Path) -> io::Result<bool> {
    directory.join(NETWORK_FILE).fs_err_try_exists()
}

/// Fails if this process is root's and `directory` is another user's, who could not open the files that it
/// creates there. The owner is that of the peer's files, or else that of the directory.
#[cfg(unix)]
pub fn check_directory_owner(directory: &Path) -> io::Result<()> {
    use std::os::unix::fs::MetadataExt;

    let metadata = (directory.join(NETWORK_FILE).metadata()).or_else(|_| directory.metadata());
    match metadata.map(|metadata| metadata.uid()) {
        Ok(owner_id) if owner_id != 0 && rustix::process::geteuid().is_root() => {
            let message = format!(
                "{} belongs to the user with ID {owner_id}, who could not read the files that root \
                would create there. Run this command as that user, for example with `sudo -u '#{owner_id}'`",
                directory.display()
            );
            Err(io::Error::new(io::ErrorKind::PermissionDenied, message))
        }
        _ => Ok(()),
    }
}

/// A flag that is set while an empty file exists, so that it also works on a full disk.
#[derive(Clone, Copy)]
pub enum Marker {
    /// The author may have written records through another peer.
    AuthorKeyImported,
    /// The user has paused network traffic.
    Paused,
    /// The peer has handed off its records, and stays out of the network.
    Left,
    /// The peer last found UDP blocked.
    TcpOnly,
}

impl Marker {
    fn get_path(self, directory: &Path) -> PathBuf {
        directory.join(match self {
            Self::AuthorKeyImported => "author-key-imported",
            Self::Paused => "paused",
            Self::Left => "left",
            Self::TcpOnly => "tcp-only",
        })
    }

    /// Reads the flag.
    pub fn is_set(self, directory: &Path) -> io::Result<bool> {
        self.get_path(directory).fs_err_try_exists()
    }

    /// Sets or clears the flag durably. Blocks.
    pub fn set_value(self, directory: &Path, is_set: bool) -> io::Result<()> {
        match (is_set, self.is_set(directory)?) {
            (true, _) => drop(platform::open_private_file(
                &self.get_path(directory),
                File::options().append(true),
            )?),
            (false, true) => fs_err::remove_file(self.get_path(directory))?,
            (false, false) => return Ok(()),
        }
        platform::sync_directory(directory)
    }
}

/// Records durably that the author may have written records through another peer.
pub fn mark_author_key_imported(directory: &Path) -> io::Result<()> {
    Marker::AuthorKeyImported.set_value(directory, true)
}

/// Whether [`mark_author_key_imported`] was called for `directory`.
pub fn is_author_key_imported(directory: &Path) -> io::Result<bool> {
    Marker::AuthorKeyImported.is_set(directory)
}

/// Writes an HTML file that redirects to `url` and that only its owner can read. Returns its path.
pub fn write_redirect_file(directory: &Path, url: &str) -> io::Result<PathBuf> {
    let html = format!(r#"<!doctype html><meta http-equiv="refresh" content="0; url={url}">"#);
    drop(publish_value(directory, REDIRECT_FILE, &html)?);
    std::path::absolute(directory.join(REDIRECT_FILE))
}

/// Replaces a file atomically with a locked one that only its owner can read.
fn publish_value(directory: &Path, name: &str, value: &str) -> io::Result<Publication> {
    let mut file = platform::create_private_temporary_file(directory)?;
    file.write_all(value.as_bytes())?;
    let locked_file = File::from_parts(file.as_file().try_clone()?, file.path());
    if !platform::try_lock_file(&locked_file, LockMode::Exclusive)? {
        return Err(io::ErrorKind::WouldBlock.into());
    }
    platform::persist_file(file, &directory.join(name))?;
    Ok(Publication { locked_file })
}

fn read_published_value<T: FromStr>(path: &Path) -> io::Result<Option<T>> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result?,
    };
    match platform::try_lock_file(&file, LockMode::Shared)? {
        true => Ok(None),
        false => Ok(io::read_to_string(file)?.parse().ok()),
    }
}
