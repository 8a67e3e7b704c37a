//! The `lumen` binary.

fn main() -> std::process::ExitCode {
    lumen::commands::run_command_line()
}
