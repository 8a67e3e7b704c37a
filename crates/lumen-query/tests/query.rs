//! Filters and columns on payloads as `lumen import` publishes them.

use lumen_query::{ColumnType, Columns, Filter, FilterOptions, QueryError, TypeInference};

/// Each option is its name, a space and its text.
fn build_filter(options: &[&str]) -> Result<Filter, QueryError> {
    let mut parsed = FilterOptions::default();
    for option in options {
        match option.split_once(' ').unwrap() {
            ("species", text) => parsed.species.push(text.into()),
            ("where", text) => parsed.equalities.push(text.into()),
            ("range", text) => parsed.ranges.push(text.into()),
            (_, text) => parsed.area = Some(text.into()),
        }
    }
    Ok(parsed.build_filter()?.unwrap())
}

#[track_caller]
fn assert_matches(options: &[&str], matching: &[&str], others: &[&str]) {
    let filter = build_filter(options).unwrap();
    for payload in matching {
        assert!(filter.matches_payload(payload.as_bytes(), 0), "{payload}");
    }
    for payload in others {
        assert!(!filter.matches_payload(payload.as_bytes(), 0), "{payload}");
    }
}

#[test]
fn equality_ignores_the_spelling_of_names_and_texts() {
    assert_matches(
        &["where vernacularName=Götterbaum rot"],
        &[
            r#"{"vernacularName":"Götterbaum rot"}"#,
            r#"{"Vernacular Name":" GÖTTERBAUM  ROT"}"#,
            r#"{"vernacular_name":"Go\u0308tterbaum\u00a0rot"}"#,
        ],
        &[
            r#"{"vernacularName":"Götterbaum rote"}"#,
            r#"{"vernacular":"Götterbaum rot"}"#,
            r#"{"vernacularNames":"Götterbaum rot"}"#,
        ],
    );
    assert_matches(&["where n=1"], &[r#"{"N":1}"#], &[r#"{"N":1,"n":2}"#]);
}

#[test]
fn quantities_equal_their_other_spellings_but_identifiers_do_not() {
    assert_matches(
        &["where n=1"],
        &[r#"{"n":1}"#, r#"{"n":"1,000000"}"#, r#"{"n":" 1.0"}"#],
        &[r#"{"n":"001"}"#, r#"{"n":"1E0"}"#, r#"{"n":true}"#],
    );
    assert_matches(&["where id=007"], &[r#"{"id":"007"}"#], &[r#"{"id":7}"#]);
    assert_matches(
        &["where id=9007199254740993"],
        &[r#"{"id":9007199254740993}"#],
        &[r#"{"id":9007199254740992}"#],
    );
}

#[test]
fn range_includes_its_bounds_and_reads_numbers_in_text() {
    assert_matches(
        &["range x=-15,8..1200"],
        &[
            r#"{"x":"-15,72184"}"#,
            r#"{"x":"−15.8"}"#,
            r#"{"x":1.2e3}"#,
            r#"{"x":"1,199.5"}"#,
            r#"{"x":"007"}"#,
        ],
        &[
            r#"{"x":"-15,81"}"#,
            r#"{"x":"1.200,5"}"#,
            r#"{"x":""}"#,
            r#"{"x":"NaN"}"#,
            r#"{"x":null}"#,
            r#"{"x":"2020-01-01"}"#,
        ],
    );
    assert_matches(&["range x=5.."], &[r#"{"x":1e300}"#], &[r#"{"x":"inf"}"#]);
    assert_matches(&["range x=..5"], &[r#"{"x":-1e300}"#], &[r#"{"x":6}"#]);
}

#[test]
fn missing_fields_and_other_payloads_never_match() {
    let deep = format!(r#"{{"x":{}1{}}}"#, "[".repeat(30_000), "]".repeat(30_000));
    let others = ["", "{}", "1", r#"[{"x":1}]"#, r#"{"x":1"#, "x=1", &deep];
    assert_matches(&["range x=0.."], &[], &others);
    assert_matches(&["where x.y.z=1"], &[], &others);
    let filter = build_filter(&["where x=1"]).unwrap();
    assert!(!filter.matches_payload(b"{\"x\":1,\"y\":\"\xff\"}", 0));
}

#[test]
fn paths_reach_nested_members_and_array_elements() {
    assert_matches(
        &["where taxon.rank=genus"],
        &[
            r#"{"taxon":{"rank":"genus"}}"#,
            r#"{"taxon.rank":"genus"}"#,
            r#"{"taxon":[{"rank":"family"},{"rank":"genus"}]}"#,
            r#"{"taxon":{"rank":["family","genus"]}}"#,
        ],
        &[r#"{"rank":"genus"}"#, r#"{"taxon":"genus"}"#],
    );
    assert_matches(&["where a.1=2"], &[r#"{"a":[1,2]}"#], &[r#"{"a":[2]}"#]);
    assert_matches(&["where Nr.=2"], &[r#"{"nr.":"2"}"#], &[r#"{"Nr":2}"#]);
}

#[test]
fn values_of_one_field_are_alternatives_and_all_fields_must_match() {
    assert_matches(
        &["where c|country=BE", "where c|country=NL", "range n=2.."],
        &[r#"{"c":"BE","n":2}"#, r#"{"country":"NL","n":3}"#],
        &[r#"{"c":"BE","n":1}"#, r#"{"c":"FR","n":2}"#, r#"{"n":2}"#],
    );
}

#[test]
fn species_matches_usual_columns_with_or_without_an_authority() {
    assert_matches(
        &["species Dero digitata"],
        &[
            r#"{"species":"Dero digitata"}"#,
            r#"{"species":"","ScientificName":"Dero digitata (Mueller, 1773)"}"#,
            r#"{"Wetenschappelijke naam":"Dero digitata"}"#,
            r#"{"properties":{"species":"Dero digitata"}}"#,
        ],
        &[r#"{"species":"Dero digitatas"}"#, r#"{"species":"Dero"}"#],
    );
}

#[test]
fn area_may_cross_the_antimeridian() {
    assert_matches(
        &["area 170,-20,-170,-10"],
        &[
            r#"{"decimalLatitude":-17.7,"decimalLongitude":178}"#,
            r#"{"lat":"-13,8","Lng":"-172,1"}"#,
            r#"{"geometry":{"type":"Point","coordinates":[180,-15]}}"#,
        ],
        &[
            r#"{"lat":-15,"lon":0}"#,
            r#"{"lat":15,"lon":175}"#,
            r#"{"lat":-15}"#,
        ],
    );
    assert_matches(
        &["area -1,-1,1,1"],
        &[r#"{"lat":0,"lon":0}"#],
        &[r#"{"lat":"","lon":""}"#],
    );
}

#[test]
fn invalid_options_name_their_cause() {
    let long_value = format!("where x={}", "a".repeat(9000));
    for (options, expected) in [
        (&["where year>=2000"][..], "use range"),
        (&["where year==2000"], "expected FIELD=VALUE"),
        (&["where year=2000..2010"], "use range"),
        (&["where year="], "value is empty"),
        (&["where =1"], "field name is empty"),
        (&["where a.b.c.d.e.f.g.h.i=1"], "over 8 levels"),
        (&["range year=2000"], "MIN..MAX"),
        (&["range year=.."], "MIN..MAX"),
        (&["range x=1...5"], "MIN..MAX"),
        (&["range date=01/01/2020..01/01/2021"], "as bounds"),
        (&["range lon=170..-170"], "use area"),
        (&["range year=2000..", "range year=..2010"], "overlaps"),
        (&["area 2,5,49,5,6,4,51,5"], "WEST,SOUTH,EAST,NORTH"),
        (&["area 50,100,51,101"], "latitudes -90 to 90"),
        (&["area 2,51,6,49"], "SOUTH is above NORTH"),
        (&["species  "], "name is empty"),
        (&[&long_value], "limit is 8192"),
        (&["where x=1"; 257], "limit is 256"),
    ] {
        let message = build_filter(options).unwrap_err().to_string();
        assert!(message.contains(expected), "{options:?}: {message}");
    }
}

#[test]
fn deserialization_restores_a_filter_and_enforces_the_limits() {
    let filter = build_filter(&["species Pica pica", "range n=2..", "where x=1"]).unwrap();
    let json = serde_json::to_value(&filter).unwrap();
    assert_eq!(
        serde_json::from_value::<Filter>(json.clone()).unwrap(),
        filter
    );
    let repeated = serde_json::Value::from(vec![json[0].clone(); 65]);
    let error = serde_json::from_value::<Filter>(repeated).unwrap_err();
    assert!(error.to_string().contains("limit is 64"), "{error}");
    let error = serde_json::from_str::<Filter>("[]").unwrap_err();
    assert!(error.to_string().contains("no condition"), "{error}");
}

#[test]
fn columns_take_the_first_value_that_is_not_blank() {
    let fields = ["@species", "n|count", "place.name"].map(String::from);
    let columns = Columns::parse(&fields).unwrap().unwrap();
    let project_payload =
        |payload: &str| String::from_utf8(columns.project_payload(payload.as_bytes(), 0)).unwrap();
    assert_eq!(
        project_payload(r#"{"species":"","scientificName":"Pica","Count":2.50,"x":1}"#),
        r#"{"species":"Pica","n":2.50,"place.name":null}"#
    );
    assert_eq!(
        project_payload("text"),
        r#"{"species":null,"n":null,"place.name":null}"#
    );
    assert!(Columns::parse(&["@species".into(), "species".into()]).is_err());
    assert!(Columns::parse(&["".into()]).is_err());
}

#[test]
fn declared_types_convert_values() {
    let list = "@latitude,n:integer,m:integer,id:text,dwc:ok:boolean".into();
    let columns = Columns::parse(&[list]).unwrap().unwrap();
    let payload =
        br#"{"latitude":"NA","lat":"50,75","n":"2,000000","m":2.6,"id":7,"dwc:ok":"TRUE"}"#;
    assert_eq!(
        String::from_utf8(columns.project_payload(payload, 0)).unwrap(),
        r#"{"latitude":50.75,"n":2,"m":null,"id":"7","dwc:ok":true}"#
    );
}

#[test]
fn inferred_type_loses_no_value() {
    for (texts, expected) in [
        (&["1", "", " -2", "NA"][..], ColumnType::Integer),
        (&["9007199254740993", "1"], ColumnType::Integer),
        (&["1", "2.5", "1e-05"], ColumnType::Number),
        (&["1,000000", "-15,72"], ColumnType::Number),
        (&["1,250", "2,5"], ColumnType::Number),
        (&["0,125"], ColumnType::Number),
        (&["true", "FALSE"], ColumnType::Boolean),
        (&["1,250", "17"], ColumnType::Text),
        (&["9007199254740993", "1.5"], ColumnType::Text),
        (&["99999999999999999999"], ColumnType::Text),
        (&["1", "007"], ColumnType::Text),
        (&["1", "true"], ColumnType::Text),
        (&["1", ">10"], ColumnType::Text),
        (&["1E5"], ColumnType::Text),
        (&["192.168.100.200"], ColumnType::Text),
        (&["NA"], ColumnType::Text),
    ] {
        let mut inference = TypeInference::default();
        texts.iter().for_each(|text| inference.add_text(text));
        assert_eq!(inference.get_type(), Some(expected), "{texts:?}");
    }
    assert_eq!(TypeInference::default().get_type(), None);
}
