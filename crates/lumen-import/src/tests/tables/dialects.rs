//! A file gives its exact rows or a refusal, whichever other reading it resembles.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

const WEIGHTS: &str = "Heron;17,5;ring A\nStork;18,5;ring B\nCrane;19,5;ring C\n";

#[test]
fn decimal_commas_do_not_become_the_separator() {
    for content in [
        format!("Ringing, Ghent;;\nRingers: Ann, Bo;;\nspecies;weight;notes\n{WEIGHTS}"),
        format!("species;weight;notes\n{WEIGHTS}Owl;1,5;\"a\nb, c\nd, e\"\n"),
    ] {
        assert_eq!(
            get_preview(content, "").columns,
            ["species", "weight", "notes"]
        );
    }
    let stray_quote = format!("species;weight;notes\nOwl;1,5;\"Old oak\" path\n{WEIGHTS}");
    assert_error(stray_quote, "", "line 2, column 3");
    for title in ["", "Ringing, Ghent\n"] {
        let content = format!("{title}laji;paino, g;muuta\n{WEIGHTS}");
        assert_eq!(
            get_preview(&content, "").columns,
            ["laji", "paino, g", "muuta"]
        );
        assert_error(
            content.replace(", g", ",g"),
            "",
            "pass --separator semicolon",
        );
    }
}

#[test]
fn ambiguous_quotes_between_tabs_cause_a_question() {
    for rows in [
        "\"Heron\"\t\"Pond\"\t\"1\"\n\"Stork\"\t\"Wood\"\t\"2\"\n",
        "\"Heron\"\t\"Pond\"\t1\n\"Stork\"\t\"Wood\"\t2\n\"Owl\"\t\"5\" oak\"\t3\n",
        "Heron\tPond\t1\n\"\t\"\t2\n",
        "Heron\tPond\t1\nStork\t\"Wood, north\"\t2\n",
        "Heron\tPond\t1\nStork\t\"North wood\"\t2\n",
    ] {
        assert_error(
            format!("species\tsite\tcount\n{rows}"),
            "",
            "pass --quotes enclosing",
        );
    }
}

#[test]
fn row_with_other_cells_than_the_rest_names_its_line() {
    for row in ["Stork,Ghent, north,", "Stork;Ghent;1,5"] {
        let content = format!("species,site,notes\nHeron,Pond,\n{row}\nOwl,Wood,\n");
        assert_error(&content, "", "line 3: the row looks like one with");
        assert_eq!(get_preview(content, "--keep-lines 3").row_count, 3);
    }
    let short_header = "species,count,notes\nHeron,Pond,1,\nOwl,Wood,2,\n";
    for arguments in ["", "--header-line 1", "--skip-lines 2"] {
        assert_error(short_header, arguments, "If the header lacks a name");
    }
    assert_eq!(get_preview(short_header, "--keep-lines 2").row_count, 2);
    for rows in ["a\tx\t\nb\tx\ty\t\n", "b\tx\ty\t2024\na\tx\t2024\n"] {
        assert_error(
            create_occurrence_archive("", rows, "", &[]),
            "",
            "more cells",
        );
    }
}

#[test]
fn trailing_separator_is_accepted_if_no_value_can_have_shifted() {
    let table = "species,lat,count,notes\nHeron,50.1,1,seen\nOwl,50.2,2,\n";
    let preview = get_preview(format!("{table}Stork,50.3,3,heard,\nCrane,50.4,4,,\n"), "");
    assert_eq!(
        preview.first_rows[2..],
        [["Stork", "50.3", "3", "heard"], ["Crane", "50.4", "4", ""]]
    );
    for row in [
        "Stork,50,3,3,",
        "Stork,50,3,,",
        "Stork,50.3,3, or more,",
        "Stork,,50.3,,",
    ] {
        assert_error(format!("{table}{row}\nCrane,50.4,4,\n"), "", "more cells");
    }
}

#[test]
fn license_beside_a_table_causes_no_question() {
    let table = b"species,count\nHeron,1\n";
    let archive = create_archive(&[("birds.csv", table), ("LICENSE-CC-BY.txt", b"Terms")]);
    assert_eq!(get_preview(&archive, "").row_count, 1);
    let archive = create_archive(&[("birds.csv", table), ("more.zip", &archive)]);
    assert_error(archive, "", "pass --table more.zip");
}

#[test]
fn incomplete_header_is_not_dropped_as_a_title() {
    for content in [
        "species,site,,\nHeron,Ghent,,seen twice\nStork,Bruges,,calling\nOwl,Mons,,heard\n",
        "laji,paikka,,\nHeron,Ghent,adult,seen\nStork,Bruges,chick,calling\nOwl,Mons,egg,heard\n",
        "#,species,site\nA,Bird cherry,Plot A\nB,Oak,Plot B\nC,Elm,Plot C\n",
        "species\nHeron, adult\nStork, chick\nOwl, egg\n",
    ] {
        assert_error(content, "", "the header could be line 1");
    }
}

#[test]
fn content_is_not_judged_by_its_start() {
    let characters = "\u{feff}species,count\nHeron,1".chars();
    let utf32 = Vec::from_iter(characters.flat_map(|character| u32::from(character).to_le_bytes()));
    assert_error(utf32, "", "UTF-32");
    let pages = [
        r#"{"page":1,"results":[]}"#,
        r#"{"page":2,"results":[{"species":"Heron"}]}"#,
    ];
    assert_error(pages.join("\n"), "", "wrapper");
    assert_error(format!("[{}]", pages.join(",")), "", "wrapper");
    assert_eq!(get_preview(pages.join("\n"), "--format jsonl").row_count, 2);
    let table = b"species,count\nHeron,1\n";
    let archive = create_archive(&[("birds.csv", table), ("rights_of_way.csv", table)]);
    assert_error(archive, "", "pass --table rights_of_way.csv");
}

#[test]
fn table_is_found_in_a_nested_archive_and_beside_a_map() {
    let archive = create_archive(&[
        ("birds.csv", b"species,count\nHeron,1\n"),
        ("sites.kml", b"<kml/>"),
    ]);
    assert_eq!(get_preview(&archive, "").row_count, 1);
    assert_eq!(
        get_preview(create_archive(&[("birds.zip", &archive)]), "").row_count,
        1
    );
    assert_error(create_archive(&[("sites.kml", b"<kml/>")]), "", "KMZ");
}

/// The names that a column can have, its ordinary values, and values that resemble another dialect.
const COLUMNS: [[&[&str]; 3]; 5] = [
    [
        &["species", "laji", "name; author"],
        &["Parus major", "Pica pica", "Sitta"],
        &["Bubo bubo (L., 1758)", "\"Parus\""],
    ],
    [
        &["weight", "paino", "weight, g"],
        &["17,5", "8,25", "120,0"],
        &["1,5;2,5"],
    ],
    [
        &["date", "pvm", "day|month"],
        &["11.05.2024", "2024-05-12"],
        &["May 12, 2024"],
    ],
    [
        &["observer", "havainnoija", "Ann, Bo or Cy"],
        &["Ann|Bo", "Bo|Cy", "Ann; Cy"],
        &["Ann|Bo|Cy, Di", "\""],
    ],
    [
        &["notes", "muuta", "\"other\" notes"],
        &["", "calling", "nest, empty", "worn\nreplaced, left"],
        &[
            "a\tb",
            "\"Old oak\" path",
            "5\" long",
            "a;b;c\nd,e,f\ng|h",
            "a\tb\nc\td",
        ],
    ],
];

/// Returns a valid RFC 4180 file in a random dialect, and its payloads.
fn generate_table(random: &mut ChaCha8Rng, is_ordinary: bool) -> (String, Vec<Vec<u8>>) {
    let separator = *[",", ";", "\t", "|"].choose(random).unwrap();
    let terminator = *["\n", "\r\n", "\r"].choose(random).unwrap();
    let quoting_style = random.random_range(0..4);
    let mut columns = COLUMNS.to_vec();
    columns.shuffle(random);
    columns.truncate(random.random_range(2..=COLUMNS.len()));
    let language_index = random.random_range(0..2);
    let names = Vec::from_iter(columns.iter().map(|[names, ..]| {
        names[if !is_ordinary && random.random_bool(0.2) {
            2
        } else {
            language_index
        }]
    }));
    let encode_row = |cells: &[&str]| {
        let encode_cell = |text: &&str| {
            let is_quoted = text.contains(separator)
                || text.contains(['"', '\n'])
                || quoting_style == 0 && !text.is_empty()
                || quoting_style == 1 && text.contains(',');
            match is_quoted {
                true => format!("\"{}\"", text.replace('"', "\"\"")),
                false => text.to_string(),
            }
        };
        Vec::from_iter(cells.iter().map(encode_cell)).join(separator) + terminator
    };
    let mut content = String::new();
    let title_width = *[1, names.len()].choose(random).unwrap();
    for _ in 0..*[0, 0, 1, 2].choose(random).unwrap() {
        let titles = ["Spring survey", "Bird ringing, Ghent", "Ringers: Ann; Bo"];
        let mut cells = vec![*titles.choose(random).unwrap()];
        cells.resize(title_width, "");
        content += &encode_row(&cells);
    }
    content += &encode_row(&names);
    let mut payloads = Vec::new();
    let row_counts = if is_ordinary {
        [5, 10, 20, 110]
    } else {
        [1, 2, 4, 20]
    };
    for _ in 0..*row_counts.choose(random).unwrap() {
        let cells = Vec::from_iter(columns.iter().map(|column| {
            let is_unusual = !is_ordinary && random.random_bool(0.2);
            *column[1 + usize::from(is_unusual)].choose(random).unwrap()
        }));
        content += &encode_row(&cells);
        payloads.push(lumen_query::encode_object(names.iter().copied().zip(cells)));
    }
    (content, payloads)
}

#[test]
fn random_valid_tables_give_their_exact_rows_or_a_refusal() {
    for (is_ordinary, table_count, max_refusal_percent) in [(true, 1000, 5), (false, 2000, 20)] {
        let mut refusal_count = 0;
        for seed in 0..table_count {
            let (content, expected) =
                generate_table(&mut ChaCha8Rng::seed_from_u64(seed), is_ordinary);
            let Ok(file) = validate_content(&content, "") else {
                refusal_count += 1;
                continue;
            };
            let mut entries = BufReader::new(file.entries);
            let payloads = Vec::from_iter(std::iter::from_fn(|| read_entry(&mut entries).unwrap()));
            assert_eq!(payloads, expected, "seed {seed}: {content:?}");
        }
        assert!(
            100 * refusal_count <= max_refusal_percent * table_count,
            "{refusal_count} of {table_count} tables are refused"
        );
    }
}
