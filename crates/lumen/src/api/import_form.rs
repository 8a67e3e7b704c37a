//! The options of `lumen import`, from which the web page builds its form.

use std::any::TypeId;

use axum::Json;
use clap::{Arg, ArgAction, Args, Command};
use serde::Serialize;
use utoipa::ToSchema;

use crate::import::ImportOptions;

/// One option of `lumen import`.
#[derive(Serialize, ToSchema)]
pub(super) struct OptionDescription {
    /// The field in the body of `POST /v1/uploads/{id}/import`.
    name: String,
    help: String,
    /// `boolean`, `integer` or `string`.
    value_type: &'static str,
    is_list: bool,
    /// The character between the values of a list, unless a value may contain any.
    separator: Option<char>,
    /// Empty if any value is possible.
    values: Vec<ValueDescription>,
}

#[derive(Serialize, ToSchema)]
struct ValueDescription {
    name: String,
    help: String,
}

/// Describe the options of an import.
#[utoipa::path(get, path = "/v1/import-options", responses((status = 200, description = "The options", body = Vec<OptionDescription>)))]
pub(super) async fn list_import_options() -> Json<Vec<OptionDescription>> {
    let command = ImportOptions::augment_args(Command::new("import"));
    Json(command.get_arguments().map(describe_option).collect())
}

fn describe_option(argument: &Arg) -> OptionDescription {
    let format_help = |help: Option<&_>| help.map(ToString::to_string).unwrap_or_default();
    let values = argument.get_possible_values().into_iter();
    OptionDescription {
        name: argument.get_id().to_string(),
        help: format_help(argument.get_help()),
        value_type: match argument.get_action() {
            ArgAction::SetTrue => "boolean",
            _ if argument.get_value_parser().type_id() == TypeId::of::<u64>() => "integer",
            _ => "string",
        },
        is_list: matches!(argument.get_action(), ArgAction::Append),
        separator: argument.get_value_delimiter(),
        values: Vec::from_iter(values.map(|value| ValueDescription {
            name: value.get_name().into(),
            help: format_help(value.get_help()),
        })),
    }
}
