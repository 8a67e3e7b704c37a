//! Private columns, private rows and contact details.

use super::*;

#[test]
fn private_values_need_a_decision() {
    for name in [
        "private_latitude",
        "PRIVATE_LATITUDE",
        " Private Latitude",
        "privateLatitude",
    ] {
        let content = format!("a,{name}\n1,\n2,50.1\n");
        assert_error(&content, "", "line 3: column");
        assert_payloads(
            &content,
            "--private-columns drop",
            &[r#"{"a":"1"}"#, r#"{"a":"2"}"#],
        );
    }
    assert_payloads(
        "privateer,private_x\n1,\n",
        "",
        &[r#"{"privateer":"1","private_x":""}"#],
    );
    assert_error(
        "a private_x\n1 50.1\n",
        "--header-line 1",
        "is marked private",
    );
    let line = r#"{"lat": 1.10, "sites": [{"private_x": 5, "b": 1e3}]}"#;
    assert_error(line, "", "line 1: column \"private_x\" has a value");
    assert_payloads(
        line,
        "--private-columns drop",
        &[r#"{"lat":1.10,"sites":[{"b":1e3}]}"#],
    );
    assert_payloads(line, "--private-columns include", &[line]);
}

#[test]
fn private_columns_and_contact_details_are_found_in_any_spelling() {
    let private_names = [
        "latitude_private",
        "Longitude (private)",
        "latPrivate",
        "PRIVATELAT",
        "GPS-priv.",
        "Ｐｒｉｖａｔｅ lat",
        "Breite (vertraulich)",
        "latitude privée",
        "lat [do not publish]",
        "hidden_location",
        "secret site",
        "非公開の緯度",
        "위도 (비공개)",
        "широта (секретно)",
        "szerokość (poufne)",
        "Breite (intern)",
        "internal_lat",
        "lat (not to be shared)",
    ];
    let contact_names = [
        "observer_email",
        "E-Mail",
        "Phone number",
        "Tel.",
        "Telefoonnummer",
        "home address",
        "contact",
        "e-post",
        "Handynummer",
        "mailing address",
        "ann@example.org",
    ];
    for name in private_names.into_iter().chain(contact_names) {
        let content = format!("species,{name}\nHeron,\nEagle,50.1\n");
        assert_error(&content, "", &format!("line 3: column {name:?}"));
        assert_payloads(
            &content,
            "--private-columns drop",
            &[r#"{"species":"Heron"}"#, r#"{"species":"Eagle"}"#],
        );
        assert_eq!(
            get_preview(&content, "--private-columns drop").dropped_columns,
            [name]
        );
        assert_note(
            &get_preview(&content, "--private-columns include"),
            "Included",
        );
    }
    for text in [
        "Ann <ann@example.org>",
        "ann(at)example.org",
        "call +32 470 12 34 56",
        "Ann (555) 123-4567",
        "tel. 0470123456",
        "Ann 0470 12 34 56",
        "jürgen@müller.example",
        "ann [at] example [dot] org",
        "ann＠example.org",
        "Ann 06-12345678",
        "Ann 06.12.34.56.78",
        "Ann 555.123.4567",
        "Ann 310 250 4000",
        "Ann 0032 470 12 34 56",
        "Ann +32\u{a0}470\u{a0}12\u{a0}34\u{a0}56",
        "call 0470123456",
        "lat_private=50.1",
    ] {
        let content = format!("species,observer\nHeron,Bob\nEagle,{text}\n");
        assert_error(
            &content,
            "",
            "line 3: column \"observer\" has contact details",
        );
        assert_payloads(
            &content,
            "--private-columns drop",
            &[
                r#"{"species":"Heron","observer":"Bob"}"#,
                r#"{"species":"Eagle"}"#,
            ],
        );
    }
}

#[test]
fn private_rows_need_their_own_decision() {
    for (name, public_text, private_text) in [
        ("geoprivacy", "", "private"),
        ("taxon_geoprivacy", "open", "obscured"),
        ("coordinates_obscured", "false", "true"),
        ("Private?", "no", "Yes"),
        ("is_sensitive", "0", "1"),
        ("Embargo until", "", "2030-01-01"),
        ("sensitive location", "", "x"),
        ("private_location", "0", "1"),
        ("public", "TRUE", "FALSE"),
        ("visibility", "public", " PRIVATE "),
        ("Status", "offen", "vertraulich"),
        ("remarks", "on private land", "nest - do not publish"),
        ("remarks", "secretive", "[private] nest"),
        ("remarks", "near a private road", "PRIVATE nest site"),
        ("remarks", "", "the location is secret"),
        ("dynamicProperties", "", "geoprivacy=private"),
        (
            "dynamicProperties",
            r#"{"sensitive":false}"#,
            r#"{"sex":"f","sensitive":true}"#,
        ),
        ("status", "Hidden Valley", "PRIVÉ"),
        ("status", "unpublished data", "Конфиденциально"),
        ("remarks", "hidden in reeds", "nest, private"),
        ("remarks", "", "please keep the location secret"),
        ("remarks", "", "não publicar"),
        (
            "remarks",
            "sensitive location: no",
            "secret location: the barn",
        ),
        ("visibility", "poor", "friends"),
        ("share_location", "yes", "no"),
        ("hideCoordinates", "0", "1"),
        ("localitySecurity", "0", "1"),
        ("recordSecurity", "0", "5"),
        ("Embargo Release Date", "", "2030-01-01"),
        ("embargoReason", "", "thesis"),
        ("VisibilitySetByID", "", "7"),
        ("Visibility", "World", "Discipline"),
        ("Visibility", "0", "2"),
        ("locationPrivate", "false", "true"),
        ("informationWithheld", "", "exact location not given"),
        ("dataGeneralizations", "", "Coordinates rounded"),
        ("accessRights", "open access", "restricted access"),
    ] {
        let content = format!(
            "species;latitude;{name}\nHeron;10.1;{public_text}\nEagle;10.123456;{private_text}\n"
        );
        for arguments in ["", "--private-columns drop", "--private-columns include"] {
            assert_error(&content, arguments, "line 3 is marked private");
        }
        let preview = get_preview(&content, "--private-rows drop");
        assert_eq!(
            (preview.row_count, &*preview.first_rows[0][0]),
            (1, "Heron")
        );
        assert_note(&preview, "Dropped: 1 private row.");
        assert_eq!(
            get_preview(&content, "--private-rows include --private-columns include").row_count,
            2
        );
    }
    assert_error(
        "species,geoprivacy\nEagle,private\n",
        "--drop-columns geoprivacy",
        "line 2 is marked private",
    );
    assert_error(
        "species,a,b\n,public,private\nEagle,1.1,1.123\n",
        "--skip-lines 2",
        "line 3: column \"b\"",
    );
    assert_error(
        "Private nest records 2024\n\nspecies,count\nEagle,1\nOwl,2\n",
        "",
        "a title is",
    );
    for arguments in ["", "--header-line 3"] {
        assert_error(
            "Confidential\n\nspecies,count\nEagle,1\nOwl,2\n",
            arguments,
            "a title is",
        );
    }
}

#[test]
fn marks_are_found_at_any_depth_of_json() {
    let line = r#"{"species":"Eagle","private":{"latitude":10.123456},"user":{"name":"Ann","links":["a@example.org","x"]}}"#;
    assert_error(line, "", "column \"private\"");
    assert_payloads(
        line,
        "--private-columns drop",
        &[r#"{"species":"Eagle","user":{"name":"Ann","links":["x"]}}"#],
    );
    for content in [
        r#"[{"species":"Eagle","location":{"latitude":1,"private":true}}]"#,
        r#"[{"species":"Eagle","tags":["nest","sensitive"]}]"#,
        r#"[{"species":"Eagle","geopriv\u0061cy":"obscured"}]"#,
    ] {
        assert_error(
            content,
            "--private-columns drop",
            "item 1 is marked private",
        );
    }
    assert_error(
        r#"{"results":[{"species":"Eagle"}],"private":true}"#,
        "--table results",
        "is marked private",
    );
}

#[test]
fn ambiguous_names_mark_a_row_by_their_value() {
    for (name, text) in [
        ("protected", "yes"),
        ("isProtected", "TRUE"),
        ("hide", "yes"),
        ("masked", "1"),
        ("visible", "no"),
        ("remarks", "protected=yes"),
    ] {
        assert_error(format!("n,{name}\n1,{text}\n"), "", "--private-rows");
    }
}

#[test]
fn ordinary_values_are_not_private() {
    for (name, text) in [
        ("confidence", "high"),
        ("microphone", "A"),
        ("embargoStartDatePrecision", "1"),
        ("localitySecurityReason", "locked"),
        ("contact call", "yes"),
        ("land ownership", "private"),
        ("locality", "Private garden"),
        ("informationWithheld", "see the publisher"),
        ("public_positional_accuracy", "0"),
        ("latitude", "+51.123456789"),
        ("date", "2024-01-31 06:30:00 +0200"),
        ("date", "01 02 2024"),
        ("id", "0123-456789"),
        ("photo", "https://example.org/a@2x.png"),
        ("species", "Secretarybird"),
        ("private", "false"),
        ("date", "01 02 2024 10 30"),
        ("date", "01.02.2024 10.30"),
        ("coordinates", "05.123 04.567"),
        ("grid", "0512345 5612345"),
        ("internal temperature", "38"),
        ("internal_id", "7"),
        ("mobile", "yes"),
        ("hide", "Tower"),
        ("protected", "no"),
        ("protected area", "yes"),
        ("visible", "yes"),
        ("sensor_sensitivity", "12"),
        ("visibility (km)", "2"),
        ("visibility,wind", "2,3"),
        ("source", "pers. comm. - not published"),
        ("remarks", "alarm call 120 240 360 480"),
        ("remarks", "contact: calling male"),
        ("remarks", "2 @ 10.30"),
        ("locality", "Cache (Utah)"),
        ("distances", "100 200 3000"),
        ("cell", "1234567"),
        ("cell", "10kmE392N310"),
        ("grid cell", "512345612"),
    ] {
        assert_eq!(
            get_preview(format!("n,{name}\n1,{text}\n"), "").row_count,
            1,
            "{name}"
        );
    }
}

#[test]
fn mark_in_an_extension_makes_its_core_row_private() {
    for location in ["m.txt", "verbatim.txt"] {
        let extension = format!(
            r#"<extension><files><location>{location}</location></files><coreid index="0"/>
            <field index="1" term="x/geoprivacy"/></extension>"#
        );
        let rows = "1\tEagle\t2024-01-31\n2\tHeron\t2024-01-31\n";
        let archive =
            create_occurrence_archive("", rows, &extension, &[(location, b"1,obscured\n")]);
        for arguments in ["", "--core-only"] {
            assert_error(&archive, arguments, "extension rows is private");
            assert_payloads(
                &archive,
                &format!("{arguments} --private-rows drop"),
                &[r#"{"id":"2","name":"Heron","date":"2024-01-31"}"#],
            );
        }
    }
}

#[test]
fn bare_number_is_private_under_or_beside_a_telephone_label() {
    for (content, expected) in [
        ("n,cell\n1,0470123456\n", r#"{"n":"1"}"#),
        ("n,Observer cell #\n1,5551234567.0\n", r#"{"n":"1"}"#),
        ("type,value\nphone,5551234567\n", r#"{"type":"phone"}"#),
        (
            "value,n,type\n20123456,1,Tel.\n",
            r#"{"n":"1","type":"Tel."}"#,
        ),
        (
            r#"{"n":1,"species":"Pica","a":{"kind":"Mobile phone","v":5551234567}}"#,
            r#"{"n":1,"species":"Pica","a":{"kind":"Mobile phone"}}"#,
        ),
    ] {
        assert_error(content, "", "has contact details");
        assert_payloads(content, "--private-columns drop", &[expected]);
    }
    let repeated_number = "type,value\nring,5551234567\nphone,5551234567\n";
    assert_error(repeated_number, "", "line 3: column \"value\"");
    let ordinary = "gbifID,device,seen,latitude\n1058581247,phone,2024-01-31,51.12345678\n";
    assert_eq!(get_preview(ordinary, "").row_count, 1);
}

#[test]
fn localized_boolean_is_a_flag() {
    for (name, public_value, private_value) in [
        ("publicar", "VERDADERO", "FALSO"),
        ("public", "sant", "falskt"),
        ("public", "PRAWDA", "FAŁSZ"),
        ("protected", "FALSO", "VERO"),
        ("hide", "Sand", "SAND"),
        ("sensitive", "EPÄTOSI", "TOSI"),
    ] {
        let table = format!("species,count,{name}\nTit,1,{public_value}\n");
        assert_eq!(get_preview(&table, "").row_count, 1);
        assert_error(
            format!("{table}Eagle,1,{private_value}\n"),
            "",
            "line 3 is marked private",
        );
    }
}

#[test]
#[should_panic(expected = "every private row is published")]
fn known_issue_private_row_without_a_known_mark_is_published() {
    let is_questioned = |note| {
        validate_content(
            format!("species,lat,note\nTit,50.1,song\nEagle,50.2,{note}\n"),
            "",
        )
        .is_err()
    };
    assert!(
        ["", "*", "nest"].into_iter().any(is_questioned),
        "every private row is published"
    );
}
