//! A file gives its exact rows or a refusal, whichever other reading it resembles.

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use super::*;

#[test]
fn decimal_commas_do_not_become_the_separator() {
    let cases = r#"Ringing, Ghent;;\nRingers: Ann, Bo;;\nspecies;weight;notes\n@
        species;weight;notes\n@Owl;1,5;"a\nb, c\nd, e"\n | | columns species,weight,notes
        species;weight;notes\nOwl;1,5;"Old oak" path\n@ | | error line 2, column 3
        laji;paino, g;muuta\n@ ~ Ringing, Ghent\nlaji;paino, g;muuta\n@ | | columns laji,paino, g,muuta
        laji;paino,g;muuta\n@ ~ Ringing, Ghent\nlaji;paino,g;muuta\n@ | | error pass --separator semicolon"#;
    let rows = "Heron;17,5;ring A\nStork;18,5;ring B\nCrane;19,5;ring C\n";
    assert_files(|input| input.replace('@', rows), cases);
}

#[test]
fn quotes_in_an_unquoted_tab_separated_file_stay_text() {
    let cases = r#""open\t1\nclose"\t1 | | error pass --quotes literal
            | --quotes literal | cells "open,1 / close",1
        "big" bird\t1\n5"\t1 | | cells "big" bird,1 / 5",1
        "big"\t1\nsmall\t1 | --quotes literal | cells "big",1 / small,1
        "\t1\n"\t1 | | cells ",1 / ",1
        "x ""y""\nz"\t1 | | payloads {"a":"x \"y\"\nz","b":"1"}"#;
    assert_template("a\tb\n{}\n", cases);
}

#[test]
fn ambiguous_quotes_between_tabs_cause_a_question() {
    let cases = r#""Heron"\t"Pond"\t"1"\n"Stork"\t"Wood"\t"2"
        "Heron"\t"Pond"\t1\n"Stork"\t"Wood"\t2\n"Owl"\t"5" oak"\t3
        Heron\tPond\t1\n"\t"\t2 ~ Heron\tPond\t1\nStork\t"Wood, north"\t2
        Heron\tPond\t1\nStork\t"North wood"\t2 | | error pass --quotes enclosing"#;
    assert_template("species\tsite\tcount\n{}\n", cases);
}

#[test]
fn row_with_other_cells_than_the_rest_names_its_line() {
    let cases = r#"species,site,notes\nHeron,Pond,\nStork,Ghent, north,\nOwl,Wood,\n
        species,site,notes\nHeron,Pond,\nStork;Ghent;1,5\nOwl,Wood,\n | | error line 3: the row looks like one with
            | --keep-lines 3 | rows 3
        species,count,notes\nHeron,Pond,1,\nOwl,Wood,2,\n
            | ~ --header-line 1 ~ --skip-lines 2 | error If the header lacks a name
            | --keep-lines 2 | rows 2
        a,b,c\n1,x\ry,2\n | | payloads {"a":"1","b":"x\ry","c":"2"}"#;
    assert_texts(cases);
}

#[test]
fn quotes_around_lines_that_are_rows_cause_a_question() {
    let cases = r#"Owl;"Oak wood;1\nJay;Ghent;2\nTit;depth 5";3 ~ Owl;"Oak wood;1\r\n\r\nTit;depth 5";3\r\nJay;x;1
            | | error line 2: the quotes in column 2 enclose several lines
            | --quotes literal | rows 3
        Owl;"Oak wood;1\nTit;depth 5";3 | --quotes enclosing | rows 1
        Owl;"wet; cold; windy\nlater dry; warm; calm; sunny";3 | | rows 1"#;
    assert_template("species;site;count\n{}\n", cases);
    let cases = r#"a\t"\t2024\nb\tx\t2024\nc\t"\t2024\n | | error enclose several lines
        | --quotes literal | rows 3"#;
    let create_file =
        |rows: &str| replace_xml(&create_core_archive(rows), r#"fieldsEnclosedBy="""#, "");
    assert_files(create_file, cases);
}

#[test]
fn short_row_among_complete_ones_needs_a_decision() {
    let cases = r"n\n@Owl,5 | | error line 6: the row looks like the end of a truncated file
            | --keep-lines 6 | rows 5
        private\n@Owl,yes\n ~ n\nTit,51.2,\n@Owl,3\n | | error fewer cells than other rows
        private\nOwl,51.1\n@@Jay,51.2\n | --keep-lines 2 | rows 10
        n\n@Owl,51.3\n ~ n\n@Owl,51.3,1 | | rows 5";
    let rows = "Heron,51.1,0\nStork,51.5,0\nCrane,51.2,0\nSwan,51.7,0\n";
    assert_files(
        |input| format!("species,lat,{}", input.replace('@', rows)),
        cases,
    );
}

#[test]
fn trailing_separator_is_accepted_if_no_value_can_have_shifted() {
    let cases = r"Stork,50.3,3,heard,\nCrane,50.4,4,,
            | | cells Heron,50.1,1,seen / Owl,50.2,2, / Stork,50.3,3,heard / Crane,50.4,4,
        Stork,50,3,3,\nCrane,50.4,4, ~ Stork,50,3,,\nCrane,50.4,4,
        Stork,50.3,3, or more,\nCrane,50.4,4, ~ Stork,,50.3,,\nCrane,50.4,4, | | error more cells";
    let template = "species,lat,count,notes\nHeron,50.1,1,seen\nOwl,50.2,2,\n{}\n";
    assert_template(template, cases);
}

/// The names that a column can have, its ordinary values, and values that resemble another dialect.
const COLUMNS: [&str; 5] = [
    "species~laji~name; author & Parus major~Pica pica~Sitta & Bubo bubo (L., 1758)~\"Parus\"",
    "weight~paino~weight, g & 17,5~8,25~120,0 & 1,5;2,5",
    "date~pvm~day|month & 11.05.2024~2024-05-12 & May 12, 2024",
    "observer~havainnoija~Ann, Bo or Cy & Ann|Bo~Bo|Cy~Ann; Cy & Ann|Bo|Cy, Di~\"",
    "notes~muuta~\"other\" notes & ~calling~nest, empty~worn\nreplaced, left & \
     a\tb~\"Old oak\" path~5\" long~a;b;c\nd,e,f\ng|h~a\tb\nc\td",
];

/// Returns a valid RFC 4180 file in a random dialect, and its payloads.
fn generate_table(random: &mut ChaCha8Rng, is_ordinary: bool) -> (String, Vec<String>) {
    let separator = *[",", ";", "\t", "|"].choose(random).unwrap();
    let terminator = *["\n", "\r\n", "\r"].choose(random).unwrap();
    let quoting_style = random.random_range(0..4);
    let parse_column = |text| split_input::<3>(text).map(|list| Vec::from_iter(list.split('~')));
    let mut columns = COLUMNS.map(parse_column).to_vec();
    columns.shuffle(random);
    columns.truncate(random.random_range(2..=COLUMNS.len()));
    let language_index = random.random_range(0..2);
    let names = Vec::from_iter(columns.iter().map(|[names, ..]| {
        let is_unusual = !is_ordinary && random.random_bool(0.2);
        names[if is_unusual { 2 } else { language_index }]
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
    let (mut content, mut payloads) = (String::new(), Vec::new());
    let title_width = *[1, names.len()].choose(random).unwrap();
    for _ in 0..*[0, 0, 1, 2].choose(random).unwrap() {
        let titles = ["Spring survey", "Bird ringing, Ghent", "Ringers: Ann; Bo"];
        let mut cells = vec![*titles.choose(random).unwrap()];
        cells.resize(title_width, "");
        content += &encode_row(&cells);
    }
    content += &encode_row(&names);
    let row_counts = [[1, 2, 4, 20], [5, 10, 20, 110]][usize::from(is_ordinary)];
    for _ in 0..*row_counts.choose(random).unwrap() {
        let cells = Vec::from_iter(columns.iter().map(|column| {
            let is_unusual = !is_ordinary && random.random_bool(0.2);
            *column[1 + usize::from(is_unusual)].choose(random).unwrap()
        }));
        content += &encode_row(&cells);
        let payload = lumen_query::encode_object(names.iter().copied().zip(cells));
        payloads.push(String::from_utf8(payload).unwrap());
    }
    (content, payloads)
}

#[test]
fn random_valid_tables_give_their_exact_rows_or_a_refusal() {
    for (is_ordinary, table_count, max_refusal_percent) in [(true, 1000, 5), (false, 2000, 20)] {
        let mut refusal_count = 0;
        for seed in 0..table_count {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            let (content, expected) = generate_table(random, is_ordinary);
            match validate_content(&content, "") {
                Ok(file) => assert_eq!(read_payloads(&file), expected, "seed {seed}: {content:?}"),
                Err(_) => refusal_count += 1,
            }
        }
        let max_count = max_refusal_percent * table_count / 100;
        assert!(refusal_count <= max_count, "{refusal_count} are refused");
    }
}
