//! `lumen get`.

use std::io::{IsTerminal, Write};

use lumen_core::RecordId;

use super::context::{Context, Outcome};
use super::format::escape_control_characters;
use crate::api::{DecodedRecord, FoundRecord};
use crate::client::ClientError;

#[derive(clap::Args)]
pub(super) struct GetArguments {
    /// The record's ID: 64 hexadecimal digits
    id: RecordId,
    /// Print the whole signed record
    #[arg(long, conflicts_with = "json")]
    raw: bool,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: GetArguments,
) -> anyhow::Result<Outcome> {
    let result = context.create_client()?.find_record(arguments.id).await;
    if let (Err(ClientError::Withdrawn(retractions)), true) = (&result, context.json) {
        context.print_result(&serde_json::json!({"retractions": retractions}), |_| {
            String::new()
        })?;
    }
    let FoundRecord {
        record,
        is_confirmed,
    } = result?.ok_or(ClientError::NotFound(arguments.id))?;
    if !is_confirmed {
        eprintln!(
            "unconfirmed: no quorum of voters answered, so the record may have been withdrawn."
        );
    }
    let bytes = if arguments.raw {
        record.bytes()
    } else {
        record.payload()
    };
    let mut stdout = std::io::stdout();
    if context.json {
        writeln!(
            super::terminal::open_stdout(),
            "{}",
            serde_json::to_string(&FoundRecord {
                record: DecodedRecord::from(&*record),
                is_confirmed
            })?
        )?;
    } else if let Some(retraction) = record.retraction().filter(|_| !arguments.raw) {
        let (target, author) = (retraction.target, record.author());
        let successor = (retraction.successor).map(|id| format!(" It names the successor {id}."));
        writeln!(
            stdout,
            "A retraction, which withdraws record {target} if its author is {author}.{}",
            successor.unwrap_or_default()
        )?;
    } else if stdout.is_terminal() {
        for line in String::from_utf8_lossy(bytes).lines() {
            writeln!(stdout, "{}", escape_control_characters(line))?;
        }
    } else {
        stdout.write_all(bytes)?;
    }
    stdout.flush()?;
    Ok(Outcome::Success)
}
