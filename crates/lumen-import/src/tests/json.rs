//! JSON arrays and wrappers.

use super::*;

const EXPECTED: [&str; 2] = [
    r#"{"species":"A","mass":1.50}"#,
    r#"{"species":"B","tags":["a b",{"c":1e3}]}"#,
];

#[test]
fn items_of_an_array_keep_the_spelling_of_their_values() {
    let indented_items = [
        "{\n  \"species\": \"A\",\n  \"mass\": 1.50\n}",
        "{\r\n  \"species\": \"B\",\r\n  \"tags\": [\"a b\", { \"c\": 1e3 }]\r\n}",
    ];
    let array = format!("[{}]", EXPECTED.join(","));
    assert_payloads(&array, "", &EXPECTED);
    assert_payloads(encode_utf16(&format!("\u{feff}{array}")), "", &EXPECTED);
    assert_payloads(
        format!("\u{feff} [\n{}\n]\n", indented_items.join(",\n")),
        "",
        &EXPECTED,
    );
    assert_payloads(indented_items.join("\n"), "", &EXPECTED);
    let long_array = format!("[{}]", [EXPECTED[0]; 50_000].join(","));
    assert_eq!(get_preview(long_array, "").row_count, 50_000);
}

#[test]
fn wrapper_is_named_and_its_array_can_be_selected() {
    let items = EXPECTED.join(",");
    for (content, path) in [
        (
            format!(r#"{{"total_results":2,"results":[{items}]}}"#),
            "results",
        ),
        (
            format!(r#"{{"type":"FeatureCollection","name":"x","features":[{items}]}}"#),
            "features",
        ),
        (format!(r#"{{"count":2,"vogels":[{items}]}}"#), "vogels"),
        (format!(r#"{{"site":"Pond","vogels":[{items}]}}"#), "vogels"),
        (
            format!("{{\n\"data\": {{\"page\":1,\"list\":[{items}]}}\n}}"),
            "data.list",
        ),
        (
            EXPECTED
                .map(|item| format!(r#"{{"page":1,"results":[{item}]}}"#))
                .join("\n"),
            "results",
        ),
    ] {
        assert_error(&content, "", &format!("pass --table {path}"));
        assert_payloads(&content, &format!("--table {path}"), &EXPECTED);
    }
    let observation = r#"{"species":"A","photos":[{"url":"x"}]}"#;
    assert_payloads(observation, "", &[observation]);
    let checklist = r#"{"site":"A","observations":[{"n":1}]}"#;
    assert_error(checklist, "", "wrapper");
    assert_payloads(checklist, "--format jsonl", &[checklist]);
}

#[test]
fn json_without_one_object_per_observation_is_refused() {
    let long_item = format!(r#"[{{"a":"{}"}}]"#, "x".repeat(2 << 20));
    for (content, expected) in [
        (
            r#"[["species","count"],["A",1]]"#,
            "item 1: expected a JSON object",
        ),
        (
            r#"{"species":{"0":"A","1":"B"},"count":{"0":1,"1":2}}"#,
            "a single JSON object",
        ),
        (
            r#"{"species":["A","B"],"count":[1,2]}"#,
            "a single JSON object",
        ),
        (
            "{\n\"name\": \"tool\",\n\"version\": 1\n}",
            "a single JSON object",
        ),
        (r#"[{"a":1},{"a":2"#, "invalid JSON"),
        (r#"[{"a":1}] {"a":[{"b":2}]}"#, "followed by another value"),
        ("[]", "no data rows"),
        (
            r#"{"total_results":0,"results":[]}"#,
            "a single JSON object",
        ),
        (
            r#"{"title":"x","columns":["a","b"],"values":[[1,2]]}"#,
            "a single JSON object",
        ),
        (
            r#"{"version":1,"observations":{"a":{"species":"A"}}}"#,
            "a single JSON object",
        ),
        (
            r#"{"name":"tool","version":"1.0.0","main":"index.js"}"#,
            "a single JSON object",
        ),
        (
            r#"{"error":"Unauthorized","status":401}"#,
            "a single JSON object",
        ),
        (
            r#"{"type":"Point","coordinates":[1,2]}"#,
            "a single JSON object",
        ),
        (
            r#"[{"page":1,"results":[{"species":"A"}]}]"#,
            "a list of wrappers",
        ),
        (&long_item, "exceeds the maximum"),
    ] {
        assert_error(content, "", expected);
    }
}
