//! Times `lumen import`, each form of `lumen export` through another peer, a replacement and a withdrawal.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use lumen::cluster::{ClusterSpec, LocalCluster, PeerProcess};
use lumen::workload::Workload;
use lumen_core::Timestamp;
use serde::Deserialize;
use serde_json::Value;

use crate::process_usage::{read_cpu_seconds, read_peak_resident_mib};

const STARTUP_TIMEOUT: Duration = Duration::from_secs(180);
const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
const GENERATED_BATCH_ROWS: u64 = 50_000;
const ARRIVALS: std::ops::Range<Timestamp> =
    Timestamp(1_600_000_000_000_000)..Timestamp(1_700_000_000_000_000);

type PayloadRow = BTreeMap<String, Value>;

#[derive(clap::Args)]
pub struct ImportExportArguments {
    /// The `lumen` executable
    #[arg(long, default_value_os_t = crate::get_default_binary())]
    binary: PathBuf,
    #[arg(long, default_value_t = 32, value_parser = clap::value_parser!(u16).range(4..))]
    peers: u16,
    #[arg(long, default_value_t = 1_000_000)]
    rows: u64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

#[tokio::main]
pub async fn run_command(arguments: ImportExportArguments) -> anyhow::Result<()> {
    let directory = tempfile::tempdir()?;
    let get_path = |name| directory.path().join(name);
    let expected_hashes = write_table(&get_path("rows.csv"), &arguments)?;
    let cluster = LocalCluster::start(
        ClusterSpec::new(&arguments.binary, directory.path()),
        arguments.peers.into(),
    )
    .await?;
    cluster.wait_until_complete(STARTUP_TIMEOUT).await?;
    let (author, reader) = (&cluster.peers[1], &cluster.peers[2]);
    println!(
        "load average: {}",
        std::fs::read_to_string("/proc/loadavg")?.trim()
    );
    let measure = |label, peer, command: &str, name: &str| {
        measure_command(
            &arguments,
            &cluster,
            label,
            peer,
            &format!("{command} {name}"),
            directory.path(),
        )
    };

    measure("import", author, "import", "rows.csv")?;
    measure("export jsonl", reader, "export --output", "all.jsonl")?;
    ensure!(
        hash_exported_rows(&get_path("all.jsonl"))? == expected_hashes,
        "the exported rows differ from the imported ones"
    );
    for (label, command, name) in [
        ("export records", "export -o", "all.records"),
        ("export csv", "export -o", "all.csv"),
        ("export dwca", "export -o", "all.zip"),
        ("export geojson", "export -o", "all.geojson"),
        (
            "export by date",
            "export --range @date=0001.. -o",
            "dated.csv",
        ),
        (
            "export with a manifest",
            "export --manifest paper.json -o",
            "paper.csv",
        ),
        (
            "export from it",
            "export --from-manifest paper.json -o",
            "again.csv",
        ),
        (
            "export with a cursor",
            "export --cursor copy.cursor -o",
            "first.csv",
        ),
    ] {
        let result = measure(label, reader, command, name)?;
        ensure!(
            result["record_count"] == arguments.rows,
            "{label} reports {result}"
        );
    }
    let result = measure("repeated import", author, "import", "rows.csv")?;
    ensure!(
        result["new_count"] == 0,
        "the repeated import published {} rows",
        result["new_count"]
    );

    let statuses = cluster.wait_until_complete(STARTUP_TIMEOUT).await?;
    let copy_count: u64 = statuses.iter().map(|status| status.record_count).sum();
    let synced_count: u64 = statuses
        .iter()
        .map(|status| status.sync.records_received)
        .sum();
    let sent_bytes: u64 = statuses.iter().map(|status| status.bytes_sent).sum();
    println!(
        "every row matches; {copy_count} copies, {synced_count} by sync, {} B sent per copy",
        sent_bytes / copy_count
    );

    let table = std::fs::read_to_string(get_path("rows.csv"))?;
    let (header, rows) = table.split_once('\n').context("the table has no header")?;
    std::fs::write(
        get_path("rows.csv"),
        format!("{header}\n{}", rows.replace('\n', "0\n")),
    )?;
    for (label, peer, command, name) in [
        (
            "correction of every row",
            author,
            "import --replace --yes",
            "rows.csv",
        ),
        (
            "cursor after it",
            reader,
            "export --cursor copy.cursor -o",
            "second.csv",
        ),
        ("withdrawal", author, "withdraw --yes --dataset", "rows"),
        (
            "cursor after it",
            reader,
            "export --cursor copy.cursor -o",
            "third.csv",
        ),
    ] {
        let result = measure(label, peer, command, name)?;
        ensure!(
            result["withdrawn_count"] == arguments.rows,
            "{label} reports {result}"
        );
    }
    Ok(())
}

/// Returns the sorted hashes of the rows. Generated cells contain no comma or quote.
fn write_table(path: &Path, arguments: &ImportExportArguments) -> anyhow::Result<Vec<[u8; 32]>> {
    let workload = Workload::new(arguments.seed);
    let mut file = BufWriter::new(File::create(path)?);
    let mut hashes = Vec::new();
    for start in (0..arguments.rows).step_by(GENERATED_BATCH_ROWS as usize) {
        for record in workload.generate_records(
            start..arguments.rows.min(start + GENERATED_BATCH_ROWS),
            ARRIVALS,
        ) {
            let row: PayloadRow = serde_json::from_slice(record.payload())?;
            if hashes.is_empty() {
                writeln!(file, "{}", Vec::from_iter(row.keys().cloned()).join(","))?;
            }
            let line = format_row(&row);
            writeln!(file, "{line}")?;
            hashes.push(blake3::hash(line.as_bytes()).into());
        }
    }
    file.flush()?;
    hashes.sort_unstable();
    Ok(hashes)
}

fn format_row(row: &PayloadRow) -> String {
    Vec::from_iter(row.values().map(|value| {
        value
            .as_str()
            .map_or_else(|| value.to_string(), str::to_owned)
    }))
    .join(",")
}

fn hash_exported_rows(path: &Path) -> anyhow::Result<Vec<[u8; 32]>> {
    #[derive(Deserialize)]
    struct ExportedLine {
        payload: PayloadRow,
    }

    let mut hashes = Vec::new();
    for line in BufReader::new(File::open(path)?).lines() {
        let ExportedLine { payload } = serde_json::from_str(&line?)?;
        hashes.push(blake3::hash(format_row(&payload).as_bytes()).into());
    }
    hashes.sort_unstable();
    Ok(hashes)
}

/// Runs `command` in `directory` through `peer`, prints its costs and returns its result.
fn measure_command(
    arguments: &ImportExportArguments,
    cluster: &LocalCluster,
    label: &str,
    peer: &PeerProcess,
    command: &str,
    directory: &Path,
) -> anyhow::Result<Value> {
    let read_cluster_cpu_seconds = || {
        cluster
            .peers
            .iter()
            .filter_map(PeerProcess::pid)
            .map(read_cpu_seconds)
            .sum::<anyhow::Result<f64>>()
    };
    let initial_cpu_seconds = read_cluster_cpu_seconds()?;
    let started_at = Instant::now();
    let mut child = Command::new(arguments.binary.canonicalize()?)
        .args(["--json", "--data-dir"])
        .arg(&peer.spec.data_directory)
        .args(command.split(' '))
        .current_dir(directory)
        .stdout(Stdio::piped())
        .spawn()?;
    let (mut peak_mib, mut cpu_seconds) = (0.0, 0.0);
    while child.try_wait()?.is_none() {
        peak_mib = read_peak_resident_mib(child.id()).unwrap_or(peak_mib);
        cpu_seconds = read_cpu_seconds(child.id()).unwrap_or(cpu_seconds);
        std::thread::sleep(SAMPLE_INTERVAL);
    }
    println!(
        "{label}: {:.0} rows/s; command {peak_mib:.0} MiB, {cpu_seconds:.1} CPU s; its peer {:.0} MiB; all peers {:.1} CPU s",
        arguments.rows as f64 / started_at.elapsed().as_secs_f64(),
        read_peak_resident_mib(peer.pid().context("the peer has exited")?)?,
        read_cluster_cpu_seconds()? - initial_cpu_seconds,
    );
    let output = child.wait_with_output()?;
    ensure!(
        output.status.success(),
        "{label} ended with {}",
        output.status
    );
    Ok(serde_json::from_slice(&output.stdout)?)
}
