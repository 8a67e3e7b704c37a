//! `lumen completions`.

use std::io::Write;

use clap::CommandFactory;

use super::{CommandLine, Outcome};

#[derive(clap::Args)]
pub(super) struct CompletionsArguments {
    /// The shell that will load the script
    shell: clap_complete::Shell,
}

pub(super) fn run_command(arguments: CompletionsArguments) -> anyhow::Result<Outcome> {
    let mut script = Vec::new();
    clap_complete::generate(
        arguments.shell,
        &mut CommandLine::command(),
        "lumen",
        &mut script,
    );
    std::io::stdout().write_all(&script)?;
    Ok(Outcome::Success)
}
