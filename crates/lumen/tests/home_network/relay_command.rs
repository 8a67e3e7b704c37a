//! Invalid arguments of `lumen relay`.

use std::net::TcpListener;
use std::process::Command;

use anyhow::Result;
use tempfile::TempDir;

use crate::peers::BINARY;

#[test]
fn relay_names_the_invalid_argument_or_the_occupied_port() -> Result<()> {
    let directory = TempDir::new()?;
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let listen_argument = format!("--listen={}", listener.local_addr()?);
    for (argument, exit_code, expected) in [
        ("--public-address=127.0.0.1", 2, "expected HOST:PORT"),
        ("--peer-limit=0", 2, "expected a size"),
        ("--peer-limit=5GB", 2, "expected a size"),
        ("--peer-limit=1MB", 1, "in use"),
    ] {
        let output = Command::new(BINARY)
            .args(["relay", &listen_argument, argument, "--data-dir"])
            .arg(directory.path())
            .output()?;
        let message = String::from_utf8(output.stderr)?;
        assert_eq!(output.status.code(), Some(exit_code), "{message}");
        assert!(message.contains(expected), "{message}");
    }
    Ok(())
}
