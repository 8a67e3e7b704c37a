//! `lumen pause` and `lumen resume`.

use super::context::{Context, Outcome};

pub(super) async fn run_command(context: &Context, is_paused: bool) -> anyhow::Result<Outcome> {
    let status = context.create_client()?.set_paused(is_paused).await?;
    let message = if is_paused {
        "Network traffic is paused until `lumen resume`, also across restarts."
    } else {
        "Network traffic has resumed."
    };
    context.print_result(&status, |_| message.into())?;
    Ok(Outcome::Success)
}
