//! `lumen open`.

use anyhow::Context as _;
use serde::Serialize;

use super::context::{Context, Outcome};
use crate::data_directory::write_redirect_file;

#[derive(clap::Args)]
pub(super) struct OpenArguments {
    /// Only print the URL, which works once, within 5 minutes
    #[arg(long)]
    print: bool,
}

#[derive(Serialize)]
struct PageLink {
    url: String,
}

pub(super) async fn run_command(
    context: &Context,
    arguments: OpenArguments,
) -> anyhow::Result<Outcome> {
    let client = context.create_client()?;
    // A browser sends the fragment in neither requests nor referrers.
    let url = format!(
        "http://{}/#code={}",
        client.address(),
        client.create_page_code().await?.code
    );
    let link = PageLink { url };
    context.print_result(&link, |link| link.url.clone())?;
    if !arguments.print {
        // Other users can read a browser's arguments, and could use the code before it does.
        let path = write_redirect_file(&context.get_data_directory()?, &link.url)?;
        open::that_detached(path).context("cannot start a browser: open the printed URL in one")?;
    }
    Ok(Outcome::Success)
}
