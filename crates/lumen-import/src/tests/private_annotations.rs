//! Marks outside the rows that they concern.

use super::*;

const HEADER: &str = "species,lat,lon,count\n";
const ROWS: &str = "Heron,50.1,4.1,1\nEagle,50.2,4.2,2\n";

#[test]
fn mark_in_any_header_row_applies_to_its_columns() {
    let cases = r"publish?,no,no,yes ~ ,secret northing,secret easting,n
            | --skip-lines 2 | error --private-columns
            | --skip-lines 2 --private-columns drop | columns species,count
        ,deg,deg,n\n,private,private, | --skip-lines 2,3 | error --private-columns
            | --skip-lines 2,3 --private-columns drop | columns species,count";
    assert_template(&format!("{HEADER}{{}}\n{ROWS}"), cases);
}

#[test]
fn mark_above_the_header_applies_to_its_group_of_columns_or_to_all_rows() {
    let cases = r#",Private position,,Result | --header-line 2 | error --private-columns
            | --header-line 2 --private-columns drop | columns species,count
        "Survey, Oak wood",Private position,,"Result\ntotal"
            | --header-line 3 --private-columns drop | columns species,count
        "Survey,\nOak wood",Private position,,"Result\ntotal"
        "Unclosed title\n"Survey, Oak wood",Private position,,"Result\ntotal"
            | --header-line 4 --private-columns drop | columns species,count
        Public,no\n ~ publish: no\n ~ Do not\npublish this list\n ~ Embargo until,2030-01-01\n | | error 2 private rows
        Birds of private gardens ~ Site,Hidden Valley | | rows 2"#;
    assert_template(&format!("{{}}\n{HEADER}{ROWS}"), cases);
}

#[test]
fn mark_in_a_heading_applies_to_the_rows_below_it() {
    let cases = "Sensitive records - do not publish | --skip-lines 4 | error line 5 is marked private
            | --skip-lines 4 --private-rows drop ~ --last-line 3 | rows 2
        These records are confidential, do not publish ~ These records are confidential, do not publish,,
        Status,confidential ~ Confidential - do not publish,Ann Smith,2024-06-01
            | --private-rows drop | error line 4: the row looks like
            | --skip-lines 4 --private-rows drop | rows 2
            | --keep-lines 4 --private-rows drop | rows 3";
    assert_template(&format!("{HEADER}{ROWS}{{}}\nOwl,50.3,4.3,3\n"), cases);
}

#[test]
fn mark_in_a_footer_applies_to_all_rows() {
    let cases = r"\nConfidential - do not publish
            | --skip-lines 5 ~ --skip-lines 5 --private-rows drop | error line 5 has the note
            | --last-line 4 ~ --last-line 4 --private-rows drop | error line 5 has the note
            | --last-line 2 ~ --last-line 2 --private-rows drop | error line 5 has the note
            | --skip-lines 5 --private-rows include | note Included
            | --last-line 4 --private-rows include ~ --last-line 2 --private-rows include | note Included
        Publish,no ~ Confidential,2024-05-01 | --private-rows drop | error line 4 has the note
        These records are confidential, do not publish ~ These records are confidential, do not publish,,
        Status,confidential ~ Confidential - do not publish,Ann Smith,2024-06-01
            | --skip-lines 4 ~ --last-line 3 ~ --private-rows drop | error line 4 has the note";
    assert_template(&format!("{HEADER}{ROWS}{{}}\n"), cases);
}

#[test]
fn line_after_a_footer_does_not_cancel_its_mark() {
    let cases = r"Confidential\nCompiled by,Ann Smith ~ Confidential\nDate,2024-06-01
        Confidential\n\nsite,visits\nOak,3\nPond,4
        Confidential\nsite,lat,lon,visits\nOak,50.1,4.1,3\nPond,50.2,4.2,4
        Confidential\n\nOwl,50.3,4.3,3 ~ The records above are confidential\nOwl,50.3,4.3,3
        Publish,no\nCompiled by,Ann Smith | --last-line 3 | error line 4 has the note";
    assert_template(&format!("{HEADER}{ROWS}{{}}\n"), cases);
}

#[test]
fn marks_of_a_later_table_do_not_apply_to_the_first() {
    let cases = r"Confidential sites\nsite,count\nOak,3\nPond,4 ~ site,count,private\nOak,3,yes\nPond,4,no
        site,count,notes\nOak,3,private\nPond,4,do not publish | --last-line 3 | rows 2";
    assert_template(&format!("{HEADER}{ROWS}\n{{}}\n"), cases);
}

#[test]
fn mark_in_an_omitted_line_counts_in_formats_without_a_header() {
    let cases = "| --skip-lines 2 ~ --last-line 1 | error line 2 has the note";
    let archive = create_core_archive("1\tEagle\t2024-01-31\nConfidential\n");
    assert_file(archive, cases);
    assert_file("{\"species\":\"Eagle\"}\n# do not publish\n", cases);
}

#[test]
fn private_observation_marks_no_other_row() {
    let rows = "Heron,50.1,1,adult\nEagle,50.2,2,chick\n";
    let cases = "Owl,50.3,3,private, ~ Owl,50,3,private, ~ Owl;50.3;3;private | --skip-lines 4 --private-rows drop | rows 4
        Owl,,,private ~ Owl,withheld,3, ~ Eagle,withheld,, | --private-rows drop | rows 4";
    let template = format!("species,lat,count,notes\n{rows}{{}}\n{rows}");
    assert_template(&template, cases);
    let cases = r"lat,species\n50.1,Owl\nnest - do not publish,Owl\n50.2,Heron\nwithheld,Heron\n | --private-rows drop | rows 2
        species,lat,count,notes\nOwl,50.3,3,private\nHeron,50.1,1,adult\nEagle,50.2,2,chick\n
            | --skip-lines 2 | columns species,lat,count,notes
        species,count,remarks\nHeron,1,adult\nEagle,2,do not publish\n | --skip-lines 3 ~ --last-line 2 | rows 1";
    assert_texts(cases);
}
