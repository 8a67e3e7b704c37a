//! Headers, and rows that are no observations.

use super::*;

#[test]
fn saved_forms_give_the_payloads_of_the_clean_file() {
    let cases = r#"species,count,note\nMöwe,007,"a, b"\nHeron,"1,50",\n
        \u{feff}species;count;note\r\nMöwe;007;a, b\r\nHeron;1,50
        species|count|note\rMöwe|007|a, b\rHeron|1,50|\r
        Survey, spring\n\nspecies;count;note\nMöwe;007;a, b\n\n  \n;;\nHeron;1,50;\n;;\n
        Survey;;\nspecies ;count;note;\nMöwe;007;a, b;\nHeron;1,50;;\n
        Exported;2024-01-31\n\nspecies;count;note\nMöwe;007;a, b\nHeron;1,50;\n
        # Exported by Ann, version 2, build 7\nspecies,count,note\nMöwe,007,"a, b"\nHeron,"1,50",\n
        sep=;\nspecies;count;note\nMöwe;007;a, b\nHeron;1,50;\n
        species, count, note\nMöwe, 007, "a, b"\nHeron, "1,50", \n
        "species"\t"count"\t"note"\n"Möwe"\t007\t"a, b"\n"Heron"\t1,50\n
        species\tcount\tnote\r\nMöwe\t007\t"a, b"\r\nHeron\t"1,50"\t\r\n
            | | payloads {"species":"Möwe","count":"007","note":"a, b"} {"species":"Heron","count":"1,50","note":""}"#;
    assert_texts(cases);
    let add_byte_order_mark = |text: &str| format!("\u{feff}{}", text.replace('\u{feff}', ""));
    assert_files(|text| encode_utf16(&add_byte_order_mark(text)), cases);
}

#[test]
fn ambiguous_files_name_the_cause_and_an_option_resolves_it() {
    let cases = r#"a,b\n-,-\nx,1\n | | error line 2: the row looks like a placeholder
            | --skip-lines 2 | rows 1
        a;b,c\n1;2,3\n | | error line 1: the separator could be
            | --separator ; | rows 1
        x,2019\ny,1\n | | error line 1 should name the columns
            | --header-line 1 | rows 1
        Survey,spring\na,b,c\n1,2,3\n | | error the header could be line 1
            | --header-line 2 | rows 1
        "Spring" survey\na,b\n1,2\n | | error line 1, column 1
            | --header-line 2 | rows 1
        Survey\n\na\nx\n | | error the header could be line 3
            | --header-line 3 | rows 1
        a,length\n,mm\nx,1\ny,2\n | | error line 2: the row looks like units
            | --skip-lines 2 | rows 2
        a,b\nx,1\nTotal,1\n | | error line 3: the row looks like a total
            | --keep-lines 3 | rows 2
        a,b\nx,1\na,b\ny,2\n | | error line 3: the row looks like a repeated header
            | --skip-lines 3 | rows 2
        a,b\nx,1\n",2\n",3\n | | error line 3: the row looks like two rows
            | --quotes literal | rows 3
        a,b\r\nx,1\r\ny,"2\r\nz,3\r\n | | error line 3, column 2
            | --quotes literal | rows 3
        a\tb\n"""x"""\t1\n5"\t2\n | | error plain text on line 3
            | --quotes enclosing | rows 2"#;
    assert_texts(cases);
}

#[test]
fn repeated_column_name_is_accepted_if_it_is_blank_or_dropped() {
    let cases = r#"species,with,n,with\nOwl,Ann,1,\n | | payloads {"species":"Owl","with":"Ann","n":"1"}
        species,with,n,with\nOwl,,1,Bob\n ~ species,with,n,with\nOwl,Ann,1,Bob\n
            | | error two columns are named "with" | choices drop_columns
            | --drop-columns with | payloads {"species":"Owl","n":"1"}
        species,publish,publish\nOwl,yes,no\n | --drop-columns publish | error is marked private"#;
    assert_texts(cases);
}

#[test]
fn last_row_with_the_label_of_a_statistic_is_a_total() {
    let cases = r"Max ~ Maximum: ~ Min. ~ St.dev. ~ Mediaan ~ Yhteensä | | error line 5: the row looks like a total
        Glycine max | | rows 4";
    assert_template("species,count\nOwl,3\nTit,8\nJay,4\n{},8\n", cases);
}

#[test]
fn footers_totals_and_further_tables_name_their_line() {
    let cases = r"\nExported by ExampleApp on 2024-05-17 ~ ,,\nExported on,2024-05-17, ~ \nThanks
        \nExportiert von App, Version 3, am 17.05.2024
        \nsite,habitat\nNorth pond,water ~ \nplot,cover,soil\nA,reed,clay
            | | error line 5: the row looks like
            | --last-line 4 | rows 2
        Exported by ExampleApp on 2024-05-17,, ~ (2 rows) ~ # end
        Total birds,3, ~ Gesamt,3, ~ ИТОГО,3, ~ ,3, ~ South wood\nOwl,1,South wood
        site,habitat,observer\nNorth pond,water,Ann ~ site,area,soil\nPond,3,clay
        Species,Count,Site\nCrane,3,South wood ~ Crane,3\nfour,South wood
            | | error line 4: the row looks like
            | --last-line 3 | rows 2";
    let template = "species,count,site\nHeron,1,North pond\nStork,2,North pond\n{}\n";
    assert_template(template, cases);
}

#[test]
fn second_table_is_neither_merged_with_the_first_nor_taken_for_the_only_one() {
    let cases = r#"species,count\nHeron,1\n\nsite,habitat\nNorth pond,water\n | | choices keep_lines last_line header_line
            | --skip-lines 4 | error line 5
            | --header-line 4 | payloads {"site":"North pond","habitat":"water"}
        species,stage\nHeron,adult\n\nsite,habitat\nPond,water\n | | error line 4
        species,count,,site,soil\nHeron,1,,Pond,clay\nStork,2,,,\n | | error side by side
        species,count\nHeron,1\n\nsite,soil,area\nA,clay,1\nB,sand,2\nC,peat,3\n | | error the header could be line 1"#;
    assert_texts(cases);
}

#[test]
fn sparse_and_spaced_observations_are_not_suspicious() {
    let cases = r"species,count,note\nHeron,1,\nStork\nCrane,3,two flying\nSwan,,\n | | rows 4
        species,count\nHeron,1\nStork,many\nCrane,X\n ~ species,count\n\nHeron,1\n\nStork,2\n\nCrane,3\n
        parameter,value\nTotal nitrogen,5\nTotal phosphorus,2\npH,7\n | | rows 3
        species,site\nHeron,North pond\n\nStork,South wood\n ~ species,count\nHeron,1\n\nStork,2\n
        note,a,b,c,d,e\nsource: x,1,2,3,4,5\nsource: y,1,2,3,4,\n
        species,count\nParus major subsp. major,1\nGreat blue heron chick,2\n | | rows 2";
    assert_texts(cases);
}

#[test]
fn header_that_may_be_an_observation_is_shown_and_needs_confirmation() {
    let cases = r#"Heron,North pond,adult\nStork,South wood,juvenile\nCrane,North pond,adult\n
            | --dry-run | note may have no header
            | --dry-run | note line 1. It names the columns and is not published as a row: "Heron"
            | | error pass --header-line 1
            | --header-line 1 | rows 2
        Ardea cinerea,pond\nParus major,wood\n | | error pass --header-line 1"#;
    assert_texts(cases);
}

#[test]
fn incomplete_header_is_not_dropped_as_a_title() {
    let cases = r"species,site,,\nHeron,Ghent,,seen twice\nStork,Bruges,,calling\nOwl,Mons,,heard\n
        laji,paikka,,\nHeron,Ghent,adult,seen\nStork,Bruges,chick,calling\nOwl,Mons,egg,heard\n
        #,species,site\nA,Bird cherry,Plot A\nB,Oak,Plot B\nC,Elm,Plot C\n
        species\nHeron, adult\nStork, chick\nOwl, egg\n | | error the header could be line 1";
    assert_texts(cases);
}

#[test]
fn table_of_two_columns_is_no_title() {
    let cases = r"Laji,Määrä\nTiainen,2 ~ Laji,Ikä\nTiainen,nuori
        Ruutu,Määrä\nPlot A,2\nPlot B,3 ~ Ruutu,Määrä\nSite 1,2 | | error two tables
        Project,Spring\nSite,North pond\nDate,2024-01-31\nWind,3 | | rows 40";
    let rows = "Varis,3,Lampi\n".repeat(40);
    assert_template(&format!("{{}}\n\nLaji,Määrä,Paikka\n{rows}"), cases);
}

#[test]
fn summary_row_is_recognized_by_its_label_its_sum_or_its_mean() {
    let cases = r"Art,Anzahl\nMeise,2\nAmsel,3\nErgebnis,5\n
        laji;paino\nA;1,5\nB;2\nC;0\nD;3\nE;4\nYhteensä;10,5\n
        laji,paikka,määrä\nA,Lampi,2\nB,Suo,3\nYhteensä,,5\n
        laji,määrä\nA,12\nB,5\nYhteensä,17\n
        laji,määrä\nA,1\nB,2\nC,4\nKeskiarvo,2.33\n
        laji,vuosi,paino\nA,2024,11\nB,2024,19\nC,2024,12\nKeskiarvo,2024,14\n
        laji,paikka,määrä\nA,Lampi,2\nB,Suo,6\nKeskiarvo,,4\n | | error a total";
    assert_texts(cases);
}

#[test]
fn coordinate_out_of_range_needs_a_decision() {
    let cases = r#"species;decimalLatitude\nHeron;-90\nOwl;950.1 | | error line 3: column "decimalLatitude" is 950.1,
        species;Lat (WGS84)\nHeron;89,5\nOwl;-90,5 | | error line 3: column "Lat (WGS84)" is -90,5,
        species;longitude\nHeron;179.9\nOwl;181 | | error line 3: column "longitude" is 181,
            | --invalid-coordinates skip | rows 1 | note 1 row with an invalid coordinate
            | --invalid-coordinates publish | rows 2 | note 1 row with an invalid coordinate
        [{"lat":1,"long":950}] | | error item 1: column "long"
        [{"n":1,"place":{"lat":950.1}}] ~ [{"n":1,"places":[{"gps":{"lon":-181}}]}]
        [{"n":1,"place":{"type":"LineString","coordinates":[[4,50,950],[4,95]]}}] | | error an invalid coordinate
        [{"n":1,"geometry":{"type":"Point","coordinates":[120,50,950]}}]
        species,verbatimLatitude,lat_utm,longitud\nOwl,5012,5612345,350\n | | rows 1"#;
    assert_texts(cases);
}

#[test]
#[should_panic(expected = "the median is published")]
fn known_issue_summary_under_an_unknown_label_is_published() {
    let result = validate_content("laji,määrä\nA,1\nB,4\nC,9\nKeskiluku,4\n", "");
    assert!(result.is_err(), "the median is published");
}

#[test]
#[should_panic(expected = "the cut latitude is published")]
fn known_issue_table_that_is_cut_within_its_last_cell_is_published() {
    let result = validate_content("species,lat\nOwl,51.25\nTit,51.75\nJay,5", "");
    assert!(result.is_err(), "the cut latitude is published");
}

#[test]
fn value_of_earlier_rows_is_no_label_of_a_summary() {
    let cases = "Jo,7\\nMax,1\\nEva,4\\nMax,2 ~ Jo,7\\nEva,4\\nAl,1\\nMedellín,2 | | rows 4
        Jo,7\\nEva,4\\nAl,1\\nMax,7 | | error a total";
    assert_template("name,count\n{}\n", cases);
}
