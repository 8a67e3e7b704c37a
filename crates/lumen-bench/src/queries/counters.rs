//! What the peers of all machines have sent and read, as their kernels count it.

use std::io::Write;
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::path::{Path, PathBuf};

use anyhow::Context;
use lumen::client::Client;
use serde::{Deserialize, Serialize};

use crate::network::namespace::Namespace;

#[derive(clap::Args)]
pub struct CountersArguments {
    /// The value of --data-directory of `machine`
    #[arg(long)]
    data_directory: PathBuf,
    /// The TCP address on which each connection gets the counters
    #[arg(long, value_name = "IP:PORT")]
    listen: SocketAddr,
}

/// Totals since the peers started.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counters {
    pub peer_count: u64,
    /// With IP headers, and once more for each peer that forwards them.
    pub sent_bytes: u64,
    /// From files, whether or not the page cache has them.
    pub read_bytes: u64,
    /// The part of `read_bytes` that returned records, by the peers' own count. The rest is mostly scrub.
    pub record_read_bytes: u64,
}

impl Counters {
    fn add_counters(&mut self, other: Self) {
        self.peer_count += other.peer_count;
        self.sent_bytes += other.sent_bytes;
        self.read_bytes += other.read_bytes;
        self.record_read_bytes += other.record_read_bytes;
    }
}

pub fn run_command(arguments: CountersArguments) -> anyhow::Result<()> {
    for stream in TcpListener::bind(arguments.listen)?.incoming() {
        let mut counters = Counters::default();
        for entry in std::fs::read_dir(&arguments.data_directory)? {
            // Log files and stopped peers have no counters.
            counters.add_counters(read_peer_counters(&entry?.path()).unwrap_or_default());
        }
        stream?.write_all(&serde_json::to_vec(&counters)?)?;
    }
    Ok(())
}

/// Adds the counters of `machines`, each of which runs [`run_command`].
pub fn request_counters(machines: &[String]) -> anyhow::Result<Counters> {
    let mut counters = Counters::default();
    for machine in machines {
        let stream =
            TcpStream::connect(machine).with_context(|| format!("cannot reach {machine}"))?;
        counters.add_counters(serde_json::from_reader(std::io::BufReader::new(stream))?);
    }
    Ok(counters)
}

pub fn read_pid(data_directory: &Path) -> anyhow::Result<i32> {
    let pid = lumen::data_directory::read_pid(data_directory)?;
    let describe_absence = || format!("no peer is running in {}", data_directory.display());
    Ok(pid.with_context(describe_absence)? as i32)
}

/// Each peer of the emulated network has its own network namespace, in which the device `wan` carries no API traffic.
fn read_peer_counters(data_directory: &Path) -> anyhow::Result<Counters> {
    let pid = read_pid(data_directory)?;
    let parse_field = |text: &str, index| {
        let field = text.split_whitespace().nth(index);
        anyhow::Ok(field.context("a counter is missing")?.parse::<u64>()?)
    };
    let devices = std::fs::read_to_string(format!("/proc/{pid}/net/dev"))?;
    let links = (devices.lines().filter_map(|line| line.split_once(':')))
        .filter(|(name, _)| name.trim() == "wan");
    let status = Namespace::from_pid(pid)?.run_job(|| {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()?;
        runtime.block_on(async {
            Ok(Client::from_data_directory(data_directory)?
                .get_status()
                .await?)
        })
    })?;
    Ok(Counters {
        peer_count: 1,
        record_read_bytes: status.store.record_read_bytes,
        sent_bytes: links
            .map(|(_, fields)| parse_field(fields, 8))
            .sum::<Result<_, _>>()?,
        read_bytes: parse_field(&std::fs::read_to_string(format!("/proc/{pid}/io"))?, 1)?,
    })
}
