//! `lumen recover`.

use lumen_core::RING_LENGTH;

use super::{Context, Outcome};

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    let report = context.create_client()?.accept_missing_holders().await?;
    context.print_result(&report, |report| {
        let length: u64 = report
            .completed_ranges
            .iter()
            .map(|range| range.length())
            .sum();
        if length == 0 && !report.was_partition_suspected {
            return "This peer was waiting for no missing holder, or has yet to check the online \
                ones. After those checks, the holders that are missing now do not count."
                .into();
        }
        let mut message = String::new();
        if length > 0 {
            let percent = 100.0 * length as f64 / RING_LENGTH as f64;
            message += &format!("{percent:.3}% of the ring is complete again. ");
        }
        message
            + "The missing peers no longer count. A record that only they have is reported as not \
            found until one of them returns."
    })?;
    Ok(Outcome::Success)
}
