//! `lumen key export` and `lumen key import`. Neither destroys a key.

use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context as _, bail};
use lumen_core::SecretKey;
use lumen_peer::Identity;
use lumen_store::{OsFileSystem, StateFiles, StoreError, platform};
use serde_json::json;

use super::context::{Context, Outcome};
use super::input::read_input;
use crate::data_directory::mark_author_key_imported;
use crate::export::{rename_without_replacing, sync_parent_directory};

/// The text form is this prefix, the seed and the public key, which detects a mistyped digit.
const TEXT_PREFIX: &str = "lumen-author-key-v1:";
const MAX_KEY_FILE_BYTES: usize = 1024;

#[derive(clap::Subcommand)]
pub(super) enum KeyArguments {
    /// Write the secret author key to a new file that only you can read
    Export {
        /// `-` is stdout
        #[arg(default_value = "-")]
        file: PathBuf,
    },
    /// Sign with an exported key from now on, keeping a backup of the current one
    Import {
        /// `-` is stdin
        #[arg(default_value = "-")]
        file: PathBuf,
    },
}

pub(super) fn run_command(context: &Context, arguments: KeyArguments) -> anyhow::Result<Outcome> {
    match arguments {
        KeyArguments::Export { file } => export_key(context, &file)?,
        KeyArguments::Import { file } => import_key(context, &file)?,
    }
    Ok(Outcome::Success)
}

fn export_key(context: &Context, path: &Path) -> anyhow::Result<()> {
    let directory = context.get_data_directory()?;
    let describe_absence = || {
        format!(
            "{} has no author key: `lumen run` creates one",
            directory.display()
        )
    };
    let file_system = OsFileSystem::open_without_lock(&directory).with_context(describe_absence)?;
    let key =
        Identity::read_author_key(&StateFiles::new(file_system))?.with_context(describe_absence)?;
    let author = key.public_key();
    if path == "-" {
        return context.print_result(&json!({"author": author, "key": format_key(&key)}), |_| {
            format_key(&key)
        });
    }
    write_key_file(path, &key)?;
    context.print_result(&json!({"author": author}), |_| {
        format!(
            "Wrote the key of author {author} to {}. Keep it secret.",
            path.display()
        )
    })
}

fn import_key(context: &Context, path: &Path) -> anyhow::Result<()> {
    let key = read_key_file(path)?;
    let author = key.public_key();
    let directory = context.get_data_directory()?;
    let files = match OsFileSystem::open(&directory) {
        Err(StoreError::Locked) => bail!(
            "a peer is running in {}: stop it first",
            directory.display()
        ),
        result => StateFiles::new(result?),
    };
    let backup_path = match Identity::read_author_key(&files) {
        Ok(Some(previous_key)) if previous_key.public_key() != author => {
            let path = directory.join(format!(
                "replaced-author-{:.16}.key",
                previous_key.public_key()
            ));
            write_key_file(&path, &previous_key)?;
            eprintln!("The previous key is kept in {}.", path.display());
            Some(path)
        }
        Err(StoreError::DamagedStateFile { file_name }) => {
            let content = fs_err::read(directory.join(file_name))?;
            let hash = blake3::hash(&content).to_hex();
            let path = directory.join(format!("damaged-author-{}.bin", &hash[..16]));
            create_secret_file(&path, &content, |stored| stored == content)?;
            eprintln!("The damaged key file is kept in {}.", path.display());
            Some(path)
        }
        result => result.map(|_| None)?,
    };
    let backup_file = backup_path.map(|path| path.display().to_string());
    mark_author_key_imported(&directory)?;
    Identity::write_author_key(&files, &key)?;
    context.print_result(
        &json!({"author": author, "backup_file": backup_file}),
        |_| format!("The peer now signs as author {author}."),
    )
}

fn format_key(key: &SecretKey) -> String {
    format!(
        "{TEXT_PREFIX}{}:{}",
        hex::encode(key.to_bytes()),
        key.public_key()
    )
}

fn parse_key(text: &[u8]) -> Option<SecretKey> {
    let (seed, author) = str::from_utf8(text)
        .ok()?
        .trim()
        .strip_prefix(TEXT_PREFIX)?
        .split_once(':')?;
    let key = SecretKey::from_bytes(hex::FromHex::from_hex(seed).ok()?);
    (author.parse() == Ok(key.public_key())).then_some(key)
}

fn read_key_file(path: &Path) -> anyhow::Result<SecretKey> {
    parse_key(&read_input(path, MAX_KEY_FILE_BYTES)?)
        .context("the input is not an intact key from `lumen key export`")
}

/// An existing file must hold the same key.
fn write_key_file(path: &Path, key: &SecretKey) -> anyhow::Result<()> {
    create_secret_file(path, (format_key(key) + "\n").as_bytes(), |stored| {
        parse_key(stored).is_some_and(|stored| stored.public_key() == key.public_key())
    })
}

/// Creates a durable file that only its owner can read. An existing file must satisfy `is_equal`.
fn create_secret_file(
    path: &Path,
    content: &[u8],
    is_equal: impl Fn(&[u8]) -> bool,
) -> anyhow::Result<()> {
    let create_file = || -> std::io::Result<()> {
        let path = std::path::absolute(path)?;
        let (file, temporary_path) =
            platform::create_private_temporary_file(&path.with_file_name(""))?.into_parts();
        let mut file = fs_err::File::from_parts(file, &*temporary_path);
        file.write_all(content)?;
        platform::sync_file(&file)?;
        rename_without_replacing(temporary_path, &path)?;
        sync_parent_directory(&path)
    };
    match create_file() {
        Err(error)
            if error.kind() == ErrorKind::AlreadyExists
                && read_input(path, MAX_KEY_FILE_BYTES.max(content.len()))
                    .is_ok_and(|stored| is_equal(&stored)) =>
        {
            Ok(())
        }
        result => result.with_context(|| format!("cannot create {}", path.display())),
    }
}
