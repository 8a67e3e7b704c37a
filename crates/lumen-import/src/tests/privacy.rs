//! Private columns, private rows and contact details.

use super::*;

#[test]
fn private_values_need_a_decision() {
    let cases = r#"privateer,private_x\n1,\n | | payloads {"privateer":"1","private_x":""}
        a private_x\n1 50.1\n | --header-line 1 | error is marked private
        {"lat": 1.10, "sites": [{"private_x": 5, "b": 1e3}]}
            | | error line 1: column "private_x" has a value
            | --private-columns drop | payloads {"lat":1.10,"sites":[{"b":1e3}]}
            | --private-columns include | payloads $"#;
    assert_texts(cases);
}

#[test]
fn private_columns_are_found_in_any_spelling() {
    let cases = r#"private_latitude ~ PRIVATE_LATITUDE ~ \u{20}Private Latitude ~ privateLatitude
        latitude_private ~ Longitude (private) ~ latPrivate ~ PRIVATELAT ~ GPS-priv. ~ Ｐｒｉｖａｔｅ lat
        Breite (vertraulich) ~ latitude privée ~ lat [do not publish] ~ hidden_location ~ secret site
        非公開の緯度 ~ 위도 (비공개) ~ широта (секретно) ~ szerokość (poufne)
        Breite (intern) ~ internal_lat ~ lat (not to be shared)
        observer_email ~ E-Mail ~ Phone number ~ Tel. ~ Telefoonnummer ~ home address ~ contact
        e-post ~ Handynummer ~ mailing address ~ ann@example.org
            | | error line 3: column "$"
            | --private-columns drop | payloads {"species":"Heron"} {"species":"Eagle"} | dropped $
            | --private-columns include | note Included"#;
    assert_template("species,{}\nHeron,\nEagle,50.1\n", cases);
}

#[test]
fn contact_details_are_found_in_any_spelling() {
    let cases = r#"Ann <ann@example.org> ~ ann(at)example.org ~ jürgen@müller.example
        ann [at] example [dot] org ~ ann＠example.org ~ lat_private=50.1
        call +32 470 12 34 56 ~ Ann (555) 123-4567 ~ tel. 0470123456 ~ Ann 0470 12 34 56
        Ann 06-12345678 ~ Ann 06.12.34.56.78 ~ Ann 555.123.4567 ~ Ann 310 250 4000
        Ann 0032 470 12 34 56 ~ Ann +32\u{a0}470\u{a0}12\u{a0}34\u{a0}56 ~ call 0470123456
            | | error line 3: column "observer" has contact details
            | --private-columns drop | payloads {"species":"Heron","observer":"Bob"} {"species":"Eagle"}"#;
    assert_template("species,observer\nHeron,Bob\nEagle,{}\n", cases);
}

#[test]
fn private_rows_need_their_own_decision() {
    let create_file = |input: &str| {
        let [name, public_text, private_text] = split_input(input);
        format!("species;lat;{name}\nHeron;10.1;{public_text}\nEagle;10.123456;{private_text}\n")
    };
    let cases = r#"geoprivacy &  & private ~ taxon_geoprivacy & open & obscured
        coordinates_obscured & false & true ~ Private? & no & Yes ~ is_sensitive & 0 & 1
        Embargo until &  & 2030-01-01 ~ sensitive location &  & x ~ private_location & 0 & 1
        public & TRUE & FALSE ~ visibility & public &  PRIVATE\u{20} ~ Status & offen & vertraulich
        remarks & on private land & nest - do not publish ~ remarks & secretive & [private] nest
        remarks & near a private road & PRIVATE nest site ~ remarks &  & the location is secret
        dynamicProperties &  & geoprivacy=private
        dynamicProperties & {"sensitive":false} & {"sex":"f","sensitive":true}
        status & Hidden Valley & PRIVÉ ~ status & unpublished data & Конфиденциально
        remarks & hidden in reeds & nest, private ~ remarks &  & please keep the location secret
        remarks &  & não publicar ~ remarks & sensitive location: no & secret location: the barn
        remarks & could not be released & must not be published
        remarks & not distributed evenly & not for distribution
        remarks & never seen & never publish this ~ remarks &  & confi\u{ad}dential
        visibility & poor & friends ~ share_location & yes & no ~ hideCoordinates & 0 & 1
        localitySecurity & 0 & 1 ~ recordSecurity & 0 & 5 ~ locationPrivate & false & true
        Embargo Release Date &  & 2030-01-01 ~ embargoReason &  & thesis ~ VisibilitySetByID &  & 7
        Visibility & World & Discipline ~ Visibility & 0 & 2
        informationWithheld &  & exact location not given ~ dataGeneralizations &  & Coordinates rounded
        accessRights & open access & restricted access ~ Publish (y/n) & y & n ~ protected & 0.0 & 1.0
        protected & no & yes ~ isProtected &  & TRUE ~ hide & Tower & yes ~ masked &  & 1
        visible & yes & no ~ remarks &  & protected=yes
        publicar & VERDADERO & FALSO ~ public & sant & falskt ~ public & PRAWDA & FAŁSZ
        protected & FALSO & VERO ~ hide & Sand & SAND ~ sensitive & EPÄTOSI & TOSI
            | ~ --private-columns drop ~ --private-columns include | error line 3 is marked private
            | --private-rows drop | locations line 2 | note Dropped: 1 private row.
            | --private-rows include --private-columns include | rows 2"#;
    assert_files(create_file, cases);
    let cases = r#"species,geoprivacy\nEagle,private\n | --drop-columns geoprivacy | error line 2 is marked private
        species,a,b\n,public,private\nEagle,1.1,1.123\n | --skip-lines 2 | error line 3: column "b"
        Private nest records 2024\n\nspecies,count\nEagle,1\nOwl,2\n
        Confidential\n\nspecies,count\nEagle,1\nOwl,2\n | ~ --header-line 3 | error a title is"#;
    assert_texts(cases);
}

#[test]
fn flag_makes_its_row_private_unless_it_is_a_known_permission() {
    let create_file = |input: &str| {
        let [name, public_text, private_text] = split_input(input);
        format!("species;lat;{name}\nHeron;10.1;{public_text}\nEagle;10.123456;{private_text}\n")
    };
    let cases = r#"Hide until &  & 2030-09-01 ~ Hide until &  & 09.2030 ~ Do not publish before &  & spring
        Skjul funn til dato &  & 01.09.2030 ~ Dölj fyndet t.o.m. &  & 2030-09-01 ~ Dölj fyndet &  & 20300901
        Dölj fyndet &  & 1.9.30 ~ Sensitive site & no & yes (roost) ~ Sensitive site & 0.0 & 2.0
        secret location & 50.1 4.2 & ask Ann ~ Sensitive (see notes) & no & yes
        publish & yes & no (nest) ~ OK to share? & Yes, I agree & No, landowner ~ consent & OK & pending
        publish & 1 & 2 ~ publish & NA & yes, but not the site ~ publish & ja & ? ~ publish &  & yes?
        May we publish this observation? & Yes & Not yet ~ not ok to publish & no & yes
        visit/publish & yes & no ~ visit-consent & yes & no ~ a.b.share & y & n ~ visit/publish (y/n) & y & n
        site/protected & no & yes ~ notes/sensitive & no & roost ~ visit/hide_location & 0 & 1
        publish & ✅ & can't publish ~ consent & Yes, you may publish & I can’t agree ~ publish & tak & May 2030
        publish & CC BY 4.0 & public > 2030 ~ publish & yes & May ~ publish or not & yes & no
        confidential_text &  & x ~ private details &  & 1 ~ sensitive (see notes) &  & Y
        protected & no & yes (annex I) ~ published & 1998 & no, thesis ~ visibility & public & friends (3)
            | ~ --private-columns drop | error line 3 is marked private
            | --private-rows drop --private-columns drop | locations line 2"#;
    assert_files(create_file, cases);
    let cases = r#"{"species":"Eagle","embargo":{"until":"2030-09-01"}}
        {"species":"Eagle","sensitive":{"reason":{"kind":"nest"}}} ~ {"species":"Eagle","publish":{"value":false}}
        {"species":"Eagle","sensitive":{"id":1,"text":"Yes"}}
            | --private-columns drop | error line 1 is marked private
        {"species":"Eagle","embargo":{"until":null},"publish":{"value":true}}
        species,bird-hide,nest-visible,date published\nEagle,yes,no,2020-01-31
        species,observer (private),private_gridref,private_locality,site (confidential)\nEagle,Jo,SU123456,farm,farm
        species,private_positional_accuracy,restricted_range,share,notes\nEagle,8,endemic,0.35,permission: farmer
        species,private_place_guess,Privat kommentar,secret site\nEagle,Ghent,at the barn,51°12' N
            | --private-columns drop | rows 1"#;
    assert_texts(cases);
}

#[test]
fn cell_that_repeats_a_withheld_position_is_private() {
    let cases = r#"{"_geolocation":[51.123451,-4.65432],"n":1.2345,"private_location":"51.123451 -4.654321 12 4"}
        {"_geolocation":[51.1235,-4.6543],"n":1.2345,"private":{"lat":51.123451,"lon":-4.654321}}
            | | error column "_geolocation" has contact details, a withheld position
            | --private-columns drop | payloads {"_geolocation":[],"n":1.2345} | note "_geolocation"
            | --private-columns include | payloads $
        n;private_lat;lat;map\n1;51,123451;51.12;https://example.org/?q=51.123451,4.2
            | --private-columns drop | payloads {"n":"1","lat":"51.12"}
        n,lat,geometry\n1,51.123451,POINT (4.2 51.123451)
            | --drop-columns lat | error column "geometry"
            | --drop-columns lat --private-columns drop | payloads {"n":"1"}
            | --drop-columns geometry | payloads {"n":"1","lat":"51.123451"}
        id,citation\nhttps://doi.org/10.15468/a,doi:10.15468/b
            | --drop-columns citation --private-columns drop | payloads {"id":"https://doi.org/10.15468/a"}
        lat,Y\n51.123451,51.123451 | --drop-columns lat --private-columns drop | payloads {"Y":"51.123451"}
        n,private_lat,lat\n1,51.123451,51.123452 | --private-columns drop | payloads {"n":"1","lat":"51.123452"}"#;
    assert_texts(cases);
}

#[test]
fn explicit_mark_in_the_name_of_the_file_makes_every_row_private() {
    let validate_named_file = |name: &str, arguments| {
        let mut options = parse_options(arguments);
        options.file_name = Some(name.into());
        validate_with_options(b"species,count\nEagle,1\n", &options).is_ok()
    };
    for name in ["nests_CONFIDENTIAL.csv", "nests (do not publish).csv"] {
        assert!(!validate_named_file(name, "--private-rows drop"));
        assert!(validate_named_file(name, "--private-rows include"));
    }
    assert!(validate_named_file("confidential/private garden.csv", ""));
}

#[test]
fn marks_are_found_at_any_depth_of_json() {
    let cases = r#"{"species":"Eagle","private":{"latitude":10.123456},"user":{"name":"Ann","links":["a@example.org","x"]}}
            | | error column "private"
            | --private-columns drop | payloads {"species":"Eagle","user":{"name":"Ann","links":["x"]}}
        [{"species":"Eagle","location":{"latitude":1,"private":true}}]
        [{"species":"Eagle","tags":["nest","sensitive"]}]
        [{"species":"Eagle","geopriv\u0061cy":"obscured"}] | --private-columns drop | error item 1 is marked private
        {"tags":["do not publish"],"results":[{"species":"Eagle"}]}
        {"results":[{"species":"Eagle"}],"private":true} | --table results | error is marked private"#;
    assert_texts(cases);
}

#[test]
fn ordinary_values_are_not_private() {
    let cases = "confidence & high ~ microphone & A ~ contact call & yes ~ land ownership & private
        embargoStartDatePrecision & 1 ~ localitySecurityReason & locked ~ locality & Private garden
        informationWithheld & see the publisher ~ public_positional_accuracy & 0
        latitude & +51.123456789 ~ date & 2024-01-31 06:30:00 +0200 ~ date & 01 02 2024
        id & 0123-456789 ~ photo & https://example.org/a@2x.png ~ species & Secretarybird
        private & false ~ date & 01 02 2024 10 30 ~ date & 01.02.2024 10.30
        coordinates & 05.123 04.567 ~ grid & 0512345 5612345 ~ internal temperature & 38
        internal_id & 7 ~ mobile & yes ~ protected area & yes ~ sensor_sensitivity & 12
        visibility (km) & 2 ~ visibility,wind & 2,3 ~ source & pers. comm. - not published
        remarks & alarm call 120 240 360 480 ~ remarks & contact: calling male ~ remarks & 2 @ 10.30
        locality & Cache (Utah) ~ distances & 100 200 3000
        cell & 1234567 ~ cell & 10kmE392N310 ~ grid cell & 512345612 | | rows 1";
    assert_files(
        |input| format!("n,{}\n", input.replace(" & ", "\n1,")),
        cases,
    );
}

#[test]
fn bare_number_is_private_under_or_beside_a_telephone_label() {
    let cases = r#"n,cell\n1,0470123456\n ~ n,Observer cell #\n1,5551234567.0\n | | error has contact details
            | --private-columns drop | payloads {"n":"1"}
        type,value\nphone,5551234567\n | | error has contact details
            | --private-columns drop | payloads {"type":"phone"}
        value,n,type\n20123456,1,Tel.\n | | error has contact details
            | --private-columns drop | payloads {"n":"1","type":"Tel."}
        {"n":1,"species":"Pica","a":{"kind":"Mobile phone","v":5551234567}} | | error has contact details
            | --private-columns drop | payloads {"n":1,"species":"Pica","a":{"kind":"Mobile phone"}}
        type,value\nring,5551234567\nphone,5551234567\n | | error line 3: column "value"
        gbifID,device,seen,latitude\n1058581247,phone,2024-01-31,51.12345678\n | | rows 1"#;
    assert_texts(cases);
}

#[test]
#[should_panic(expected = "every private row is published")]
fn known_issue_private_row_without_a_known_mark_is_published() {
    let create_file = |note| format!("species,lat,note\nTit,50.1,song\nEagle,50.2,{note}\n");
    let results = ["", "*", "nest"].map(|note| validate_content(create_file(note), ""));
    let is_questioned = results.iter().any(Result::is_err);
    assert!(is_questioned, "every private row is published");
}

#[test]
#[should_panic(expected = "the copy of the position is published")]
fn known_issue_copy_of_a_dropped_position_in_another_notation_is_published() {
    let file = "species,lat,site\nEagle,51.123451,51°07′24.42″N\n";
    let result = validate_content(file, "--drop-columns lat");
    assert!(result.is_err(), "the copy of the position is published");
}

#[test]
#[should_panic(expected = "the row is withheld")]
fn known_issue_column_that_only_looks_like_a_flag_withholds_its_rows() {
    let result = validate_content("species,permission\nHeron,yes\nStork,verbal\n", "");
    assert!(result.is_ok(), "the row is withheld");
}
