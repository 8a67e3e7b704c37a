//! Filters and columns. The first input byte selects the form of the query, and the parts after
//! the first are payloads.
#![no_main]

use lumen_fuzz::{SEPARATOR, split_parts, write_seeds};
use lumen_query::{Columns, Filter, FilterOptions, Members, TypeInference};

libfuzzer_sys::fuzz_target!(init: write_seeds("queries", create_seeds()), |input: &[u8]| {
    let parts = split_parts(input);
    let payloads = &parts[1..];
    match parts[0] {
        [0, text @ ..] => {
            if let Ok(Some(filter)) = parse_options(&String::from_utf8_lossy(text)).build_filter() {
                check_filter(&filter, payloads);
            }
        }
        [1, message @ ..] => {
            if let Ok(filter) = postcard::from_bytes(message) {
                check_filter(&filter, payloads);
            }
        }
        [2, text @ ..] => check_columns(&String::from_utf8_lossy(text), payloads),
        _ => {}
    }
});

/// Each line is one option, after the initial of its name.
fn parse_options(text: &str) -> FilterOptions {
    let collect_values = |initial: char| {
        let values = text.lines().filter_map(|line| line.strip_prefix(initial));
        Vec::from_iter(values.map(String::from))
    };
    FilterOptions {
        species: collect_values('s'),
        area: collect_values('a').pop(),
        equalities: collect_values('w'),
        ranges: collect_values('r'),
    }
}

fn check_filter(filter: &Filter, payloads: &[&[u8]]) {
    let received: Filter = postcard::from_bytes(&postcard::to_vec(filter).unwrap()).unwrap();
    assert_eq!(received, *filter);
    for payload in payloads {
        assert!(!filter.matches_payload(payload, 0) || Members::from_payload(payload).is_some());
    }
}

fn check_columns(text: &str, payloads: &[&[u8]]) {
    let Ok(Some(columns)) = Columns::parse(&[text.into()]) else {
        return;
    };
    let mut inference = TypeInference::default();
    for payload in payloads {
        let projected = columns.project_payload(payload, 0);
        let members = Members::from_payload(&projected).unwrap();
        assert_eq!(members.0.len(), columns.iter_declarations().count());
        for (_, value) in &members.0 {
            inference.add_text(&lumen_query::get_cell_text(value));
        }
    }
}

fn create_seeds() -> Vec<Vec<u8>> {
    let options = "sVanessa é\na170,-50,5,51.5\nwn|count=1\nrtaxon.ranks.0=1,250.5..\n";
    let filter = parse_options(options).build_filter().unwrap().unwrap();
    let columns = "@species:text,@latitude,n:integer,taxon.ranks.0:number,is_alive:boolean";
    let payloads = [
        r#"{"species":"Vanessa É x","lat":"50,75","Lng":-175,"N":"1,000","taxon":{"ranks":[2e3]}}"#,
        r#"{"geometry":{"coordinates":[4,"−5"]},"taxon":[{"name":"\u00e9"}],"Is Alive":"TRUE"}"#,
    ];
    let queries = [
        [&[0], options.as_bytes()].concat(),
        [vec![1], postcard::to_vec(&filter).unwrap()].concat(),
        [&[2], columns.as_bytes()].concat(),
    ];
    let append_payloads =
        |query: Vec<u8>| [&query, payloads[0].as_bytes(), payloads[1].as_bytes()].join(SEPARATOR);
    queries.map(append_payloads).into()
}
