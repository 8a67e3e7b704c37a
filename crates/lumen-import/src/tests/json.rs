//! JSON arrays and wrappers.

use super::*;

const ITEMS: [&str; 2] = [
    r#"{"species":"A","mass":1.50}"#,
    r#"{"species":"B","tags":["a b",{"c":1e3}]}"#,
];

#[test]
fn items_of_an_array_keep_the_spelling_of_their_values() {
    let indented_items = [
        "{\n  \"species\": \"A\",\n  \"mass\": 1.50\n}",
        "{\r\n  \"species\": \"B\",\r\n  \"tags\": [\"a b\", { \"c\": 1e3 }]\r\n}",
    ];
    let array = format!("[{}]", ITEMS.join(","));
    for content in [
        encode_utf16(&format!("\u{feff}{array}")),
        array.into(),
        format!("\u{feff} [\n{}\n]\n", indented_items.join(",\n")).into(),
        indented_items.join("\n").into(),
    ] {
        assert_file(content, &format!("| | payloads {}", ITEMS.join(" ")));
    }
    let long_array = format!("[{}]", [ITEMS[0]; 50_000].join(","));
    assert_file(long_array, "| | rows 50000");
}

#[test]
fn wrapper_is_named_and_its_array_can_be_selected() {
    let [first, second] = ITEMS;
    let pages =
        format!("{{\"page\":1,\"results\":[{first}]}}\n{{\"page\":1,\"results\":[{second}]}}");
    for (content, path) in [
        (r#"{"total_results":2,"results":[@]}"#, "results"),
        (
            r#"{"type":"FeatureCollection","name":"x","features":[@]}"#,
            "features",
        ),
        (r#"{"count":2,"vogels":[@]}"#, "vogels"),
        (r#"{"site":"Pond","vogels":[@]}"#, "vogels"),
        ("{\n\"data\": {\"page\":1,\"list\":[@]}\n}", "data.list"),
        (&pages, "results"),
    ] {
        let cases =
            format!("| | error pass --table {path}\n| --table {path} | payloads {first} {second}");
        assert_file(content.replace('@', &ITEMS.join(",")), &cases);
    }
    let cases = r#"{"species":"A","photos":[{"url":"x"}]} | | payloads $
        {"site":"A","observations":[{"n":1}]} | | error wrapper
            | --format jsonl | payloads $
        [{"page":1,"results":[]},{"page":2,"results":[{"species":"Heron"}]}] | | error wrapper
        {"page":1,"results":[]}\n{"page":2,"results":[{"species":"Heron"}]} | | error wrapper
            | --format jsonl | rows 2"#;
    assert_texts(cases);
}

#[test]
fn json_without_one_object_per_observation_is_refused() {
    let cases = r#"[["species","count"],["A",1]] | | error item 1: expected a JSON object
        {"species":{"0":"A","1":"B"},"count":{"0":1,"1":2}}
        {"species":["A","B"],"count":[1,2]} ~ {\n"name": "tool",\n"version": 1\n}
        {"total_results":0,"results":[]} ~ {"title":"x","columns":["a","b"],"values":[[1,2]]}
        {"version":1,"observations":{"a":{"species":"A"}}}
        {"name":"tool","version":"1.0.0","main":"index.js"} ~ {"error":"Unauthorized","status":401}
        {"type":"Point","coordinates":[1,2]} | | error a single JSON object
        [{"a":1},{"a":2 | | error invalid JSON
        [{"a":1}] {"a":[{"b":2}]} | | error followed by another value
        [] | | error no data rows
        [{"page":1,"results":[{"species":"A"}]}] | | error a list of wrappers"#;
    assert_texts(cases);
    let long_item = format!(r#"[{{"a":"{}"}}]"#, "x".repeat(2 << 20));
    assert_file(long_item, "| | error exceeds the maximum");
}
