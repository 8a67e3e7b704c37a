//! Open bugs. Each test asserts the correct behavior, and expects the message of that assertion.

mod denials;
mod own_records;
mod reads;
