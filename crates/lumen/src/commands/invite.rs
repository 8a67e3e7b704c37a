//! `lumen invite`.

use super::context::{Context, Outcome};
use crate::api::Invite;

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    let ticket = context.create_client()?.create_ticket().await?;
    context.print_result(&Invite { ticket }, |invite| invite.ticket.clone())?;
    Ok(Outcome::Success)
}
