//! Incremental exports that share one cursor, each through a random peer.

use std::fs;
use std::time::Duration;

use indicatif::ProgressBar;
use lumen::export::{ExportFormat, ExportQuery, ExportSelection, export_to_file};
use lumen_core::{RecordId, split_record_stream};
use rand::RngExt;
use tokio::time::{sleep, timeout};

use super::Machine;
use crate::history::Entry;
use crate::plan::{get_true_time, sleep_until};

const CURSOR_FILE: &str = "export.cursor";
const EXPORT_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs one export at a time, for as long as reads are sent.
pub(super) async fn run_exports(machine: &Machine) -> anyhow::Result<()> {
    let Some(interval_seconds) = machine.arguments.export_interval_seconds else {
        return Ok(());
    };
    let (plan, mut rng) = (&machine.arguments.plan, machine.create_rng("exports"));
    let history_directory = &machine.arguments.history_directory;
    let cursor_path = history_directory.join(CURSOR_FILE);
    sleep_until(plan.get_load_start()).await;
    loop {
        sleep(Duration::from_secs(interval_seconds).mul_f64(rng.random_range(0.0..2.0))).await;
        let started_at = get_true_time();
        if started_at >= plan.get_idle_start() {
            return Ok(());
        }
        let Some((peer_id, client)) = machine.choose_peer(|count| rng.random_range(0..count))
        else {
            continue;
        };
        // The export advances a copy of the cursor, which counts only once the history has the result.
        let directory = tempfile::tempdir_in(history_directory)?;
        let next_cursor_path = directory.path().join(CURSOR_FILE);
        if cursor_path.exists() {
            fs::copy(&cursor_path, &next_cursor_path)?;
        }
        let query = ExportQuery {
            selection: ExportSelection {
                since_us: Some(plan.get_min_export_timestamp().0),
                ..ExportSelection::default()
            },
            cursor_path: Some(next_cursor_path.clone()),
            format: ExportFormat::Records,
            ..ExportQuery::default()
        };
        let (output_path, progress) = (directory.path().join("output"), ProgressBar::hidden());
        let export = export_to_file(&client, &query, &output_path, &progress);
        match async { timeout(EXPORT_TIMEOUT, export).await? }.await {
            Ok(report) => {
                let records = split_record_stream(fs::read(output_path)?.into())?;
                machine.record_entry(Entry::Exported {
                    peer_id,
                    started_at,
                    ids: Vec::from_iter(records.iter().map(|it| RecordId::from_record_bytes(it))),
                    uncovered_ranges: report.uncovered_ranges,
                })?;
                fs::rename(next_cursor_path, &cursor_path)?;
            }
            Err(error) => eprintln!("{}: export failed: {error:#}", started_at.0 / 1_000_000),
        }
    }
}
