//! On generated payloads, a holder's filter, the reader's filter, the counts and the output agree.

use lumen_query::{Columns, Filter, FilterOptions, Members, MissingCounts, ObservationFields};
use rand::SeedableRng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;
use serde_json::{Map, Value, json};

const PAYLOAD_COUNT: usize = 20_000;

fn generate_object(rng: &mut ChaCha8Rng) -> Map<String, Value> {
    let degrees = json!([
        4.35,
        "50,85",
        92,
        5_650_000,
        "NA",
        "",
        "50°45'N",
        [4, 50],
        null
    ]);
    let dates = json!([
        "2024-05-20",
        "03/05/2024",
        "13.05.2024",
        "2024",
        "4326",
        "2024-05-30/06-02",
        "2024-05-20 to 2024-06-30",
        "2023-01-01T10:00Z",
        "NA"
    ]);
    let names = json!(["Vanessa io", "Vanessa", "Pica pica", "NA", " "]);
    let fields = [
        ("decimalLatitude Lat decimal_longitude lon long", degrees),
        ("eventDate Datum date", dates),
        ("year month day", json!([2024, 5, -9, "May"])),
        ("species scientificName", names),
    ];
    let mut object = Map::new();
    for (names, values) in &fields {
        for name in names.split(' ') {
            if rand::RngExt::random_bool(rng, 0.5) {
                let value = values.as_array().unwrap().choose(rng).unwrap();
                object.insert(name.into(), value.clone());
            }
        }
    }
    object
}

fn generate_payload(rng: &mut ChaCha8Rng) -> Vec<u8> {
    let coordinates = json!([[4.35, 50.85], [92, 4], [[4.1, 50.8], [4.2, 50.9]], null]);
    let geometry = json!({"coordinates": coordinates.as_array().unwrap().choose(rng)});
    let object = generate_object(rng);
    let feature = json!({"type": "Feature", "geometry": geometry, "properties": object});
    serde_json::to_vec([Value::from(object), feature].choose(rng).unwrap()).unwrap()
}

/// The filter as a holder receives it decides, and must agree with the reader's. `None` if it counts
/// the payload as unusable.
fn evaluate_filter(filter: &Filter, payload: &[u8]) -> Option<bool> {
    let message = postbag::to_slim_vec(filter).unwrap();
    let holder_filter: Filter = postbag::from_slim_slice(&message).unwrap();
    let mut counts = MissingCounts::default();
    let matches = holder_filter.match_and_count(payload, 0, &mut counts);
    assert_eq!(filter.matches_payload(payload, 0), matches);
    counts.0.is_empty().then_some(matches)
}

#[test]
fn record_is_exported_at_the_place_and_date_at_which_it_was_selected() {
    let build_filter = |change: fn(&mut FilterOptions)| {
        let mut options = FilterOptions::default();
        change(&mut options);
        options.build_filter().unwrap().unwrap()
    };
    let area = build_filter(|it| it.area = Some("2.5,49.5,6.4,51.5".into()));
    let may = build_filter(|it| it.ranges.push("@date=2024-05..2024-05".into()));
    let genus = build_filter(|it| it.species.push("Vanessa".into()));
    let list = "@longitude,@latitude,@date,@species:text".into();
    let columns = Columns::parse(&[list]).unwrap().unwrap();
    let (mut rng, mut match_counts) = (ChaCha8Rng::seed_from_u64(1), [0; 3]);
    for _ in 0..PAYLOAD_COUNT {
        let payload = generate_payload(&mut rng);
        let text = String::from_utf8_lossy(&payload);
        let row: Value = serde_json::from_slice(&columns.project_payload(&payload, 0)).unwrap();
        let members = Members::from_payload(&payload).unwrap();
        let fields = ObservationFields::new(&members, 0);
        let results = [&area, &may, &genus].map(|filter| evaluate_filter(filter, &payload));

        let position = row["longitude"].as_f64().zip(row["latitude"].as_f64());
        let is_inside = |(x, y)| (2.5..=6.4).contains(&x) && (49.5..=51.5).contains(&y);
        assert_eq!(results[0], position.map(is_inside), "{text}");
        let valid_position = position.filter(|(x, y)| x.abs() <= 180.0 && y.abs() <= 90.0);
        assert_eq!(
            fields.find_position(),
            valid_position.map(Into::into),
            "{text}"
        );

        let date = row["date"].as_str();
        let is_in_may = date.is_some_and(|it| it.split('/').all(|it| it.starts_with("2024-05")));
        assert_eq!(results[1] == Some(true), is_in_may, "{text}");
        assert!(date.is_some() || results[1].is_none(), "{text}");
        assert_eq!(fields.find_date().map(|it| it.to_string()).as_deref(), date);

        let species = row["species"].as_str();
        assert_eq!(results[2].is_some(), species.is_some(), "{text}");
        assert!(results[2] == Some(true) || !species.is_some_and(|it| it.starts_with("Vanessa")));
        assert_eq!(fields.find_species().as_deref(), species);
        for (count, result) in match_counts.iter_mut().zip(results) {
            *count += usize::from(result == Some(true));
        }
    }
    assert!(match_counts.iter().all(|count| *count > PAYLOAD_COUNT / 50));
}

#[test]
fn holders_receive_every_value_of_a_filter_at_the_limit() {
    let options = FilterOptions {
        equalities: (0..128).map(|key| format!("taxonKey={key}")).collect(),
        species: (0..128).map(|it| format!("Vanessa n{it}")).collect(),
        ..Default::default()
    };
    let filter = options.build_filter().unwrap().unwrap();
    for (payload, expected) in [
        (r#"{"taxonKey":127,"species":"Vanessa n127"}"#, true),
        (r#"{"taxonKey":128,"species":"Vanessa n127"}"#, false),
        (r#"{"taxonKey":127,"species":"Ardea cinerea"}"#, false),
    ] {
        assert_eq!(evaluate_filter(&filter, payload.as_bytes()), Some(expected));
    }
}
