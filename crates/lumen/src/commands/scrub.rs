//! `lumen scrub`.

use indicatif::HumanCount;

use super::context::{Context, Outcome};
use super::format::format_bytes;

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    let report = context.create_client()?.scrub_store().await?;
    context.print_result(&report, |report| {
        let finding = match report.damaged_record_count {
            0 => "none is damaged".into(),
            count => format!("{count} damaged, which the peer now fetches again"),
        };
        let (record_count, size) = (
            HumanCount(report.checked_record_count),
            format_bytes(report.checked_bytes),
        );
        format!("Checked {record_count} records ({size}): {finding}.")
    })?;
    Ok(Outcome::Success)
}
