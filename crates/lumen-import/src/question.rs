//! The form in which an import stops, which the command line and the web page both render.

use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};
use serde_json::Value;

/// Why an import stopped. Without choices, it is a refusal that no option resolves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub struct Question {
    /// The class of the cause.
    pub kind: QuestionKind,
    /// The cause, without the choices. It has one line for each invalid row.
    pub message: String,
    /// The answers. After one is applied to the options, the import can be repeated.
    pub choices: Vec<Choice>,
}

/// The class of a [`Question`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum QuestionKind {
    /// The file is not a table of observations.
    UnsupportedContent,
    /// An option has no effect on this file.
    InapplicableOption,
    /// The table, separator, quoting or header is ambiguous.
    Layout,
    /// Rows are malformed, or may not be observations.
    InvalidRows,
    /// Timestamps are absent or ambiguous.
    Timestamps,
    /// Columns or rows are marked private, or have contact details.
    PrivateData,
    /// Rows equal, change or resemble published ones.
    PublishedRows,
    /// Any other failure.
    Other,
}

/// A change to one field of [`ImportOptions`](super::ImportOptions).
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Choice {
    /// The effect, as an imperative without a period.
    pub label: String,
    /// The name of the field.
    pub option: String,
    /// The change.
    #[serde(flatten)]
    pub action: ChoiceAction,
}

/// How a [`Choice`] changes its option.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "action", content = "value", rename_all = "snake_case")]
pub enum ChoiceAction {
    /// Replace its value by this one.
    Set(Value),
    /// Replace its value by a text that the user enters. This is a placeholder for that text.
    Enter(String),
    /// Remove it.
    Remove,
}

impl QuestionKind {
    /// Creates a question without choices.
    pub(super) fn ask(self, message: impl Into<String>) -> Question {
        Question {
            kind: self,
            message: message.into(),
            choices: Vec::new(),
        }
    }
}

impl Question {
    /// `cause` follows the name of `option`.
    pub(super) fn for_inapplicable_option(option: &str, cause: &str) -> Self {
        let message = format!("{} {cause}", format_flag(option));
        let question = QuestionKind::InapplicableOption.ask(message);
        question.with_action("Import without it", option, ChoiceAction::Remove)
    }

    pub(super) fn for_quotes(message: String) -> Self {
        QuestionKind::Layout
            .ask(message)
            .with_choice("Quotes enclose cells", "quotes", "enclosing")
            .with_choice("Quotes are part of the text", "quotes", "literal")
    }

    /// Converts any error of [`run_import`](super::run_import). The message includes its context.
    pub fn from_error(error: &anyhow::Error) -> Self {
        let question = error.chain().find_map(|cause| cause.downcast_ref::<Self>());
        let mut result = question.cloned().unwrap_or(QuestionKind::Other.ask(""));
        let causes = error
            .chain()
            .take_while(|cause| !cause.is::<Self>())
            .map(ToString::to_string);
        result.message = causes
            .chain(question.map(|it| it.message.clone()))
            .join(": ");
        result
    }

    pub(super) fn with_choice(self, label: &str, option: &str, value: impl Into<Value>) -> Self {
        self.with_action(label, option, ChoiceAction::Set(value.into()))
    }

    /// Offers to enter a value, which `placeholder` describes.
    pub(super) fn with_input(self, label: &str, option: &str, placeholder: &str) -> Self {
        self.with_action(label, option, ChoiceAction::Enter(placeholder.into()))
    }

    pub(super) fn with_separate_dataset(self) -> Self {
        let label = "Import another file with this name as a separate dataset";
        self.with_input(label, "dataset", "NAME")
    }

    /// Offers to remove `value` from `values`, the list of `option`, and to keep the others.
    pub(super) fn with_value_removal<T>(self, option: &str, values: &[T], value: &T) -> Self
    where
        T: Clone + PartialEq + fmt::Debug + Into<Value>,
    {
        let others = Vec::from_iter(values.iter().filter(|other| *other != value).cloned());
        let action = match others.is_empty() {
            true => ChoiceAction::Remove,
            false => ChoiceAction::Set(others.into()),
        };
        self.with_action(&format!("Remove {value:?} from the option"), option, action)
    }

    pub(super) fn with_action(mut self, label: &str, option: &str, action: ChoiceAction) -> Self {
        self.choices.push(Choice {
            label: label.into(),
            option: option.into(),
            action,
        });
        self
    }
}

/// The form for the command line.
impl fmt::Display for Question {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.message)?;
        for choice in &self.choices {
            let flag = format_flag(&choice.option);
            let instruction = match &choice.action {
                ChoiceAction::Set(Value::Bool(_)) => format!("pass {flag}"),
                // A table's name can contain a comma.
                ChoiceAction::Set(Value::Array(names)) if choice.option == "table" => {
                    let arguments = names.iter().map(format_argument);
                    format!("pass {flag} {}", arguments.format(&format!(" {flag} ")))
                }
                ChoiceAction::Set(value) => format!("pass {flag} {}", format_argument(value)),
                ChoiceAction::Enter(placeholder) => format!("pass {flag} {placeholder}"),
                ChoiceAction::Remove => format!("omit {flag}"),
            };
            write!(formatter, "\n  {}: {instruction}", choice.label)?;
        }
        Ok(())
    }
}

/// The command line arguments for `options`, which are fields of [`ImportOptions`](super::ImportOptions).
pub fn format_options(options: &serde_json::Map<String, Value>) -> String {
    let mut arguments = options.iter().map(|(name, value)| match value {
        Value::Bool(_) => format_flag(name),
        _ => format!("{} {}", format_flag(name), format_argument(value)),
    });
    arguments.join(" ")
}

pub(super) fn format_flag(option: &str) -> String {
    format!("--{}", option.replace('_', "-"))
}

/// Quotes text from the file, so that a shell and a terminal take it literally.
fn format_argument(value: &Value) -> String {
    let is_plain = |character: char| character.is_alphanumeric() || "-_./,".contains(character);
    match value {
        Value::Array(values) => Vec::from_iter(values.iter().map(format_argument)).join(","),
        Value::String(text) if !text.is_empty() && text.chars().all(is_plain) => text.clone(),
        Value::String(text) => {
            let text = text.replace(char::is_control, "?");
            format!("'{}'", text.replace('\'', r"'\''"))
        }
        value => value.to_string(),
    }
}
