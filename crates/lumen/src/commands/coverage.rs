//! `lumen coverage`.

use std::collections::BTreeMap;

use lumen_core::RING_LENGTH;
use lumen_peer::REQUIRED_MACHINE_COUNT;
use lumen_peer::reads::CoverageRange;
use lumen_peer::voting::MissingQuorum;

use super::context::{Context, Outcome};
use super::format::{format_range, format_ring_share, format_table};
use crate::api::Coverage;

/// Replaces the findings of a paused peer, to which all others seem to be missing.
pub(super) const PAUSE_MESSAGE: &str =
    "This peer is paused, so it reaches no other. Run `lumen resume`, and try again.";

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    let coverage = client.measure_coverage().await?;
    let is_paused = client.get_status().await?.is_paused;
    context.print_result(&coverage, |coverage| match is_paused {
        true => PAUSE_MESSAGE.into(),
        false => format_coverage(coverage),
    })?;
    let lacks_quorum = !coverage.ranges_without_quorum.is_empty();
    Ok(
        if lacks_quorum || coverage.ranges.iter().any(is_under_replicated) {
            Outcome::Incomplete
        } else {
            Outcome::Success
        },
    )
}

fn is_under_replicated(range: &CoverageRange) -> bool {
    range.complete_machine_count < REQUIRED_MACHINE_COUNT
}

fn format_coverage(coverage: &Coverage) -> String {
    let mut length_by_machine_count = BTreeMap::<usize, u64>::new();
    for range in &coverage.ranges {
        *length_by_machine_count
            .entry(range.complete_machine_count)
            .or_default() += range.range.length();
    }
    let total: u64 = length_by_machine_count
        .iter()
        .map(|(&count, length)| count as u64 * length)
        .sum();
    let header = ["MACHINES WITH A COMPLETE COPY", "SHARE OF THE RING"].map(String::from);
    let rows = length_by_machine_count
        .iter()
        .map(|(count, &length)| [count.to_string(), format_ring_share(length)]);
    let mut text = format_table(std::iter::once(header).chain(rows));
    text += &format!(
        "\n\nMean: {:.1} machines",
        total as f64 / RING_LENGTH as f64
    );
    for range in coverage
        .ranges
        .iter()
        .filter(|range| is_under_replicated(range))
    {
        text += &format!(
            "\nUnder-replicated: {} is complete on {} of the required {REQUIRED_MACHINE_COUNT} machines",
            format_range(range.range),
            range.complete_machine_count
        );
    }
    for missing in &coverage.ranges_without_quorum {
        text += &format!("\n{}", describe_missing_quorum(missing));
    }
    if !coverage.ranges_without_quorum.is_empty() {
        text += "\nThose peers only need to come back. Only if they are gone for good, run `lumen recover`.";
    }
    text
}

/// One line. The debug format escapes the control characters of a machine ID.
pub(super) fn describe_missing_quorum(missing: &MissingQuorum) -> String {
    let names = Vec::from_iter(missing.missing_machines.iter().map(|id| format!("{id:?}")));
    let holder_ids = Vec::from_iter(missing.missing_holders.iter().map(|id| id.to_string()));
    let mut causes = Vec::new();
    if !names.is_empty() {
        causes.push(format!("lacks the voters on {}", names.join(", ")));
    }
    if !holder_ids.is_empty() {
        causes.push(format!(
            "has had no voters since the upgrade, and lacks its former holders {}",
            holder_ids.join(", ")
        ));
    }
    let cause = match causes.is_empty() {
        true => "has no reachable holder that knows its voters".into(),
        false => causes.join(", and "),
    };
    format!("No quorum: {} {cause}", format_range(missing.range))
}
