//! `lumen datasets`.

use indicatif::HumanCount;

use super::context::{Context, Outcome};
use super::format::format_fields;
use crate::import::format_options;
use crate::import_log::{DatasetList, DatasetSummary, format_time};

pub(super) async fn run_command(context: &Context) -> anyhow::Result<Outcome> {
    let list = context.create_client()?.list_datasets().await?;
    context.print_result(&list, format_datasets)?;
    Ok(Outcome::Success)
}

fn format_datasets(list: &DatasetList) -> String {
    if list.datasets.is_empty() {
        return "This peer has no dataset. `lumen import FILE` creates one.".into();
    }
    Vec::from_iter(list.datasets.iter().rev().map(format_dataset)).join("\n\n")
}

fn format_dataset(dataset: &DatasetSummary) -> String {
    let omitted_count = Some(dataset.omitted_row_count).filter(|&count| count > 0);
    let fields = [
        ("Dataset", dataset.name.clone()),
        ("Records", HumanCount(dataset.record_count).to_string()),
        ("Imported", format_time(dataset.imported_at_us)),
        ("Options", format_options(&dataset.options)),
        ("Dropped columns", dataset.dropped_columns.join(", ")),
        (
            "Omitted rows",
            omitted_count
                .map(|count| count.to_string())
                .unwrap_or_default(),
        ),
    ];
    format_fields(fields.into_iter().filter(|(_, text)| !text.is_empty()))
}
