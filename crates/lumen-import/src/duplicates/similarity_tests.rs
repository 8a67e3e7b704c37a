//! Which tables count as other forms of a published table.

use lumen_core::Timestamp;

use super::comparable_row::ComparableRow;
use super::digest::{DateOrders, PublishedRow};
use super::similarity::RowMatcher;
use super::spelling::hash_value;

/// A table is a header and row templates. A template yields 10 rows, with `#` from 0 to 9.
fn encode_table(table: &[&str]) -> Vec<Vec<u8>> {
    let rows = table[1..]
        .iter()
        .flat_map(|template| (0..10).map(|digit| template.replace('#', &digit.to_string())));
    rows.map(|row| lumen_query::encode_object(table[0].split(';').zip(row.split(';'))))
        .collect()
}

fn count_similar_rows(published_tables: &[&[&str]], file_table: &[&str]) -> usize {
    let published_payloads =
        Vec::from_iter(published_tables.iter().copied().flat_map(encode_table));
    let file_payloads = encode_table(file_table);
    let (mut matcher, date_orders) = (RowMatcher::default(), DateOrders::default());
    for (index, payload) in file_payloads.iter().enumerate() {
        let row = ComparableRow::from_payload(payload, None).unwrap();
        matcher.add_file_row(index, &row, &date_orders);
    }
    matcher.finish_file(file_payloads.len());
    for (payload, time) in published_payloads.iter().zip(0..) {
        let row = ComparableRow::from_payload(payload, None).unwrap();
        let (digest, timestamp) = (row.exact_hash, Timestamp(time));
        matcher.add_published_row(&row, PublishedRow { digest, timestamp }, &date_orders);
    }
    matcher.into_similar_rows(&date_orders).len()
}

#[track_caller]
fn assert_similar_count(left: &[&str], right: &[&str], expected: usize) {
    let counts = [
        count_similar_rows(&[left], right),
        count_similar_rows(&[right], left),
    ];
    assert_eq!(counts, [expected; 2], "{left:?} and {right:?}");
}

#[test]
fn table_with_ambiguous_displays_is_similar() {
    for (stored_row, displayed_row) in [
        ("Tit;-#.25", "Tit;(#.25)"),
        ("Tit;1#.5", "Tit;1# 1/2"),
        ("Tit;2024-05-17 06:3#", "Tit;17/05/2024"),
        ("Tit;1985-05-2# 20:00", "Tit;1985-05-2# 19:59:59"),
        ("Tit;2024-11-2#", "Tit;2# listopada 2024"),
    ] {
        assert_similar_count(
            &["species;value", stored_row],
            &["species;value", displayed_row],
            10,
        );
    }
}

#[test]
fn later_samples_of_a_day_are_not_its_midnight_sample() {
    assert_similar_count(
        &[
            "time;count",
            "2024-05-2#;0",
            "2024-05-2# 04:00;0",
            "2024-05-2# 08:00;0",
        ],
        &[
            "time;count",
            "2024-05-2# 12:00;0",
            "2024-05-2# 16:00;0",
            "2024-05-2# 20:00;0",
        ],
        0,
    );
}

#[test]
fn table_with_renamed_columns_and_respelled_values_is_similar() {
    let table = ["species;date;lat;lon", "Tit;2024-05-2#;51.#234;4.#678"];
    for edited_table in [
        ["taxon;day;y;x", "Tit;2#/05/2024;51,#234;4,#678"],
        ["x;taxon;date;y", "4.#6780;Tit;2# May 2024;51.#2340"],
    ] {
        assert_similar_count(&table, &edited_table, 10);
    }
    assert_similar_count(
        &table,
        &["taxon;date;y;x", "Tit;2#/06/2024;51,#234;4,#678"],
        0,
    );
}

#[test]
fn renamed_and_moved_count_columns_are_similar() {
    // The cells beside the counts, the number of count columns, and the inverse share of nonzero counts.
    for (key_cells, column_count, sparsity) in [
        (["Tit #", "Day "], 5, 1),
        (["Tit #", "Day "], 30, 5),
        (["#", "Day "], 8, 2),
    ] {
        let [published_table, file_table] = ["old", "new"].map(|prefix| {
            let header =
                Vec::from_iter((0..column_count + 2).map(|index| format!("{prefix}{index}")));
            let rows = (0..20).map(|day| {
                let counts = (0..column_count).map(|index| {
                    (hash_value((day, index)) % (10 * sparsity))
                        .saturating_sub(10 * (sparsity - 1))
                        .to_string()
                });
                Vec::from_iter(
                    [key_cells[0].into(), format!("{}{day}", key_cells[1])]
                        .into_iter()
                        .chain(counts),
                )
            });
            Vec::from_iter([header].into_iter().chain(rows).map(|mut cells| {
                cells.rotate_left(usize::from(prefix == "new"));
                cells.join(";")
            }))
        });
        let [left, right] = [&published_table, &file_table]
            .map(|table| Vec::from_iter(table.iter().map(String::as_str)));
        assert_similar_count(&left, &right, 200);
    }
}

#[test]
fn day_with_many_times_is_paired_by_its_other_cells() {
    let [timed_table, dated_table] = [" HOUR:3#", ""].map(|time| {
        let rows = (10..20)
            .map(|hour| format!("2024-05-17{time};HOUR.#").replace("HOUR", &hour.to_string()));
        Vec::from_iter(["time;temperature".to_string()].into_iter().chain(rows))
    });
    let [left, right] =
        [&timed_table, &dated_table].map(|table| Vec::from_iter(table.iter().map(String::as_str)));
    assert_similar_count(&left, &right, 100);
}

#[test]
fn chance_match_of_another_table_does_not_hide_a_repeat() {
    let published_tables: [&[&str]; 2] = [
        &["species;date;males;females", "Tit;2024-05-2#;1;2"],
        &[
            "trap;day;moths;beetles",
            "North;2024-05-2#;1;2",
            "North;2023-05-2#;1;2",
            "North;2022-05-2#;1;2",
        ],
    ];
    let file_table = [
        "species;date;males;females",
        "Tit;2#/05/2024;1;2",
        "Tit;2#/06/2024;1;2",
        "Tit;2#/07/2024;1;2",
    ];
    assert_eq!(count_similar_rows(&published_tables, &file_table), 10);
}

#[test]
#[should_panic(expected = "renamed rows count as new")]
fn known_issue_renamed_and_moved_columns_that_all_share_their_values_are_new() {
    let [published_table, file_table] = ["old", "new"].map(|prefix| {
        let header = Vec::from_iter((0..10).map(|index| format!("{prefix}{index}")));
        let rows = (0..30).map(|row_index| {
            (0..10)
                .map(|index| (hash_value((row_index, index)) % 10).to_string())
                .collect()
        });
        Vec::from_iter([header].into_iter().chain(rows).map(|mut cells| {
            cells.rotate_left(usize::from(prefix == "new"));
            cells.join(";")
        }))
    });
    let [left, right] = [&published_table, &file_table]
        .map(|table| Vec::from_iter(table.iter().map(String::as_str)));
    assert_eq!(
        count_similar_rows(&[&left], &right),
        300,
        "renamed rows count as new"
    );
}

#[test]
fn daily_table_is_not_similar_to_the_readings_of_a_logger() {
    let readings = [
        "date;site;temperature",
        "2024-05-2# 06:30;Pond;12.87",
        "2024-05-2# 12:30;Pond;13.00",
    ];
    for daily_table in [
        ["date;site;frog_count", "2024-05-2#;Pond;13"],
        ["date;site;species;count", "2024-05-2#;Pond;Frog;13"],
        ["date;site;min_temperature", "2024-05-2#;Pond;12.87"],
        ["date;site", "2024-05-2#;Pond"],
    ] {
        assert_similar_count(&readings, &daily_table, 0);
    }
}

#[test]
fn counts_are_not_renamed_and_rounded_measurements() {
    assert_similar_count(
        &["site;males;females", "Pond;#;1#"],
        &["site;wind;depth", "Pond;#.125;1#.25"],
        0,
    );
}

#[track_caller]
fn assert_repeat_is_recognized(published_table: &[&str], file_table: &[&str]) {
    let similar_count = count_similar_rows(&[published_table], file_table);
    assert_eq!(similar_count, 10, "repeated rows count as new");
}

#[test]
fn renamed_and_rounded_columns_are_similar() {
    assert_similar_count(
        &["species;date;lat;lon", "Tit;2024-05-2#;51.#234;4.#678"],
        &["taxon;day;y;x", "Tit;2024-05-2#;51.#2;4.#7"],
        10,
    );
    assert_repeat_is_recognized(
        &["species;date;lat;lon", "Tit;2024-05-2#;51.#234;4.#678"],
        &["x;taxon;date;y", "4.#7;Tit;2# May 2024;51.#2"],
    );
}

#[test]
fn date_without_its_time_beside_an_added_column_is_similar() {
    for dated_table in [
        ["species;date;count;sex;site", "Tit;2#/05/2024;2;;Pond"],
        ["species;date;sex", "Tit;2#/05/2024;"],
    ] {
        let timed_table = ["species;date;count;sex", "Tit;2024-05-2# 06:30;2;"];
        assert_similar_count(&timed_table, &dated_table, 10);
    }
    assert_repeat_is_recognized(
        &["species;date", "Tit;2024-05-2# 06:30"],
        &["species;date;site", "Tit;2024-05-2#;Pond"],
    );
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_time_displayed_one_second_early_is_new() {
    assert_repeat_is_recognized(
        &["species;date", "Tit;1985-05-2# 20:00:30"],
        &["species;date", "Tit;1985-05-2# 20:00:29"],
    );
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_renamed_columns_that_are_rounded_to_one_decimal_are_new() {
    assert_repeat_is_recognized(
        &["species;date;mass", "Tit;2024-05-2#;1#.234"],
        &["taxon;day;weight", "Tit;2024-05-2#;1#.2"],
    );
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_date_in_another_calendar_is_new() {
    assert_repeat_is_recognized(
        &["species;date", "Tit #;2024-05-20"],
        &["species;date", "Tit #;1403/02/31"],
    );
}

#[test]
fn date_in_the_buddhist_calendar_is_similar() {
    assert_similar_count(
        &["species;date", "Tit #;2024-02-29 06:30"],
        &["species;date", "Tit #;29/2/2567 6:30"],
        10,
    );
    assert_repeat_is_recognized(
        &["species;date", "Tit;2024-05-2#"],
        &["species;date", "Tit;2#/05/2567"],
    );
}

#[test]
fn daily_means_in_the_columns_of_a_logger_are_new() {
    let readings = [
        "date;temperature",
        "2024-05-2# 06:30;12.1",
        "2024-05-2# 09:30;13.1",
        "2024-05-2# 12:30;14.1",
    ];
    assert_similar_count(&readings, &["date;temperature", "2024-05-2#;13.1"], 0);
    assert_similar_count(&readings, &["date;temperature;n", "2024-05-2#;13.1;3"], 0);
    let dated_readings = [
        "date;temperature",
        "2024-05-2#;12.1",
        "2024-05-2#;13.1",
        "2024-05-2#;14.1",
    ];
    assert_similar_count(&readings, &dated_readings, 30);
}

#[test]
fn daily_row_is_not_the_reading_at_midnight() {
    let mut readings = [
        "date;site;temperature",
        "2024-05-2# 00:00;Pond;13.1",
        "2024-05-2# 08:00;Pond;12.1",
        "2024-05-2# 16:00;Pond;14.1",
    ];
    for daily_table in [
        ["date;site;temperature", "2024-05-2#;Pond;13.1"],
        ["date;site;temperature;n", "2024-05-2#;Pond;13.1;3"],
        ["date;site", "2024-05-2#;Pond"],
    ] {
        assert_similar_count(&readings, &daily_table, 0);
    }
    let csv_readings = readings;
    readings[1] = "2024-05-2#;Pond;13.1";
    assert_similar_count(&readings, &csv_readings, 30);
}

#[test]
fn one_rounded_measurement_is_no_renamed_column() {
    assert_similar_count(
        &[
            "site;observer;length",
            "Pond;Ann;1.#200",
            "Pond;Ann;2.#234",
            "Pond;Ann;3.#234",
            "Pond;Ann;4.#234",
        ],
        &[
            "site;recorder;mass",
            "Pond;Ann;1.#2",
            "Pond;Ann;2.#2",
            "Pond;Ann;3.#2",
            "Pond;Ann;4.#2",
        ],
        0,
    );
    assert_similar_count(
        &["species;date;site;mass", "Tit;2024-05-2#;Pond;1.#234"],
        &["taxon;day;locality;weight", "Tit;2024-05-2#;Pond;1.#2"],
        10,
    );
}

#[test]
fn rows_of_one_site_without_their_times_are_no_daily_values() {
    for (header, sites) in [
        ("date;plot", ["1", "2", "3"]),
        ("date;plot;cover", ["1;0.5", "2;0.7", "3;0.9"]),
        ("date;lat;lon", ["51.1;4.1", "51.2;4.2", "51.3;4.3"]),
    ] {
        let [first, second, third] =
            sites.map(|site| format!("2024-05-2# 06:3{};{site}", &site[site.len() - 1..]));
        let dated_row = format!("2024-05-2#;{}", sites[1]);
        assert_similar_count(
            &[header, &first, &second, &third],
            &[header, &dated_row],
            10,
        );
    }
}

#[test]
#[should_panic(expected = "daily means count as similar")]
fn known_issue_daily_means_of_integer_readings_are_similar() {
    let readings = [
        "date;humidity",
        "2024-05-2# 06:30;61",
        "2024-05-2# 09:30;62",
        "2024-05-2# 12:30;63",
    ];
    let similar_count = count_similar_rows(&[&readings], &["date;humidity", "2024-05-2#;62"]);
    assert_eq!(similar_count, 0, "daily means count as similar");
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_part_of_each_day_without_times_beside_an_added_column_is_new() {
    assert_repeat_is_recognized(
        &[
            "species;date",
            "Tit;2024-05-2# 06:30",
            "Owl;2024-05-2# 22:30",
        ],
        &["species;date;site", "Tit;2024-05-2#;Pond"],
    );
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_time_that_is_displayed_without_its_date_is_new() {
    assert_repeat_is_recognized(
        &["species;time", "Tit;2024-05-17 06:0#"],
        &["species;time", "Tit;06:0#"],
    );
}

#[test]
#[should_panic(expected = "repeated rows count as new")]
fn known_issue_row_that_an_earlier_release_split_is_new() {
    assert_repeat_is_recognized(
        &["text;tail", "Tit 1#;5 first line", "second line;"],
        &["species;mass;note", "Tit;1#,5;first line\nsecond line"],
    );
}
