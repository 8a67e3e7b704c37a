//! `lumen completions`.

use std::io::Write;

use super::context::Outcome;

#[derive(clap::Args)]
pub(super) struct CompletionsArguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub(super) fn run_command(
    arguments: CompletionsArguments,
    mut command: clap::Command,
) -> anyhow::Result<Outcome> {
    let mut script = Vec::new();
    clap_complete::generate(arguments.shell, &mut command, "lumen", &mut script);
    std::io::stdout().write_all(&script)?;
    Ok(Outcome::Success)
}
