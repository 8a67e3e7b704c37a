//! Writes records as a Darwin Core Archive with an occurrence core, by the Darwin Core text guide.

use std::borrow::Cow;
use std::collections::HashMap;
use std::io::{BufRead, Write};

use indexmap::IndexSet;
use lumen_core::Record;
use lumen_query::{Members, ObservationFields, get_cell_text};
use zip::ZipWriter;
use zip::write::SimpleFileOptions;

use super::encoding::replace_separators;
use super::geojson::Properties;
use super::table::{ExportTable, expand_properties};

/// The terms after the `id` of every archive. They also get their values from other fields.
const DERIVED_TERMS: &str =
    "occurrenceID scientificName eventDate decimalLongitude decimalLatitude";
const DUBLIN_CORE_TERMS: &str =
    "type modified language license rightsHolder accessRights bibliographicCitation references";
/// Without the geological context, whose terms, such as `group`, usually mean something else in a header.
const OTHER_TERMS: &str = "institutionID collectionID datasetID institutionCode collectionCode datasetName ownerInstitutionCode \
    basisOfRecord informationWithheld dataGeneralizations catalogNumber recordNumber recordedBy recordedByID \
    individualCount organismQuantity organismQuantityType sex lifeStage reproductiveCondition caste behavior \
    vitality establishmentMeans degreeOfEstablishment pathway occurrenceStatus preparations disposition \
    associatedMedia associatedOccurrences associatedReferences associatedSequences associatedTaxa \
    otherCatalogNumbers occurrenceRemarks organismID organismName organismScope associatedOrganisms \
    previousIdentifications organismRemarks materialEntityID materialSampleID verbatimLabel eventID parentEventID \
    eventType fieldNumber eventTime startDayOfYear endDayOfYear year month day verbatimEventDate habitat \
    samplingProtocol sampleSizeValue sampleSizeUnit samplingEffort fieldNotes eventRemarks locationID \
    higherGeographyID higherGeography continent waterBody islandGroup island country countryCode stateProvince \
    county municipality locality verbatimLocality minimumElevationInMeters maximumElevationInMeters \
    verbatimElevation verticalDatum minimumDepthInMeters maximumDepthInMeters verbatimDepth \
    minimumDistanceAboveSurfaceInMeters maximumDistanceAboveSurfaceInMeters locationAccordingTo locationRemarks \
    geodeticDatum coordinateUncertaintyInMeters coordinatePrecision pointRadiusSpatialFit verbatimCoordinates \
    verbatimLatitude verbatimLongitude verbatimCoordinateSystem verbatimSRS footprintWKT footprintSRS \
    footprintSpatialFit georeferencedBy georeferencedDate georeferenceProtocol georeferenceSources \
    georeferenceVerificationStatus georeferenceRemarks identificationID verbatimIdentification \
    identificationQualifier typeStatus identifiedBy identifiedByID dateIdentified identificationReferences \
    identificationVerificationStatus identificationRemarks taxonID scientificNameID acceptedNameUsageID \
    parentNameUsageID originalNameUsageID nameAccordingToID namePublishedInID taxonConceptID acceptedNameUsage \
    parentNameUsage originalNameUsage nameAccordingTo namePublishedIn namePublishedInYear higherClassification \
    kingdom phylum class order superfamily family subfamily tribe subtribe genus genericName subgenus \
    infragenericEpithet specificEpithet infraspecificEpithet cultivarEpithet taxonRank verbatimTaxonRank \
    scientificNameAuthorship vernacularName nomenclaturalCode taxonomicStatus nomenclaturalStatus taxonRemarks";
/// The last column: a JSON object with the record's metadata, and each field that no term has unchanged.
const PROPERTIES_TERM: &str = "dynamicProperties";
/// The core has no quotes, because common readers split it into lines before they parse those.
const SEPARATORS: &[u8; 3] = b"\t\r\n";

pub(super) fn write_archive(
    table: &ExportTable,
    records: impl BufRead,
    output: &mut impl Write,
) -> anyhow::Result<()> {
    let get_key = |name: &str| name.replace([' ', '_'], "").to_ascii_lowercase();
    let known_terms = [DERIVED_TERMS, DUBLIN_CORE_TERMS, OTHER_TERMS].map(|list| list.split(' '));
    let known_terms: HashMap<_, _> = (known_terms.into_iter().flatten())
        .map(|term| (get_key(term), term))
        .collect();
    let mut terms = IndexSet::<_>::from_iter(DERIVED_TERMS.split(' '));
    let term_indexes = Vec::from_iter(
        table
            .iter_field_names()
            .map(|name| Some(terms.insert_full(*known_terms.get(&get_key(name))?).0)),
    );
    let term_count = terms.len();
    let terms = Vec::from_iter(terms.into_iter().chain([PROPERTIES_TERM]));

    let mut archive = ZipWriter::new_stream(output);
    // A higher level would take several times as long as the rest of the export.
    let options = SimpleFileOptions::default().compression_level(Some(1));
    archive.start_file("meta.xml", options)?;
    archive.write_all(format_descriptor(&terms).as_bytes())?;
    archive.start_file("occurrence.txt", options.large_file(true))?;
    writeln!(archive, "id\t{}", terms.join("\t"))?;
    let encode_job = |entries: Vec<_>| {
        let mut content = Vec::new();
        for entry in entries {
            write_row(
                table,
                &term_indexes,
                term_count,
                &Record::decode(entry)?,
                &mut content,
            )?;
        }
        Ok(content)
    };
    table.encode_in_parallel(records, encode_job, |content| archive.write_all(&content))?;
    Ok(archive.finish().map(drop)?)
}

fn format_descriptor(terms: &[&str]) -> String {
    let fields = String::from_iter((1..).zip(terms).map(|(index, term)| {
        let namespace = match DUBLIN_CORE_TERMS.split(' ').any(|other| other == *term) {
            true => "http://purl.org/dc/terms/",
            false => "http://rs.tdwg.org/dwc/terms/",
        };
        format!("    <field index=\"{index}\" term=\"{namespace}{term}\"/>\n")
    }));
    format!(
        r#"<?xml version="1.0" encoding="UTF-8"?>
<archive xmlns="http://rs.tdwg.org/dwc/text/">
  <core rowType="http://rs.tdwg.org/dwc/terms/Occurrence" encoding="UTF-8" ignoreHeaderLines="1"
        fieldsTerminatedBy="\t" linesTerminatedBy="\n" fieldsEnclosedBy="">
    <files><location>occurrence.txt</location></files>
    <id index="0"/>
{fields}  </core>
</archive>
"#
    )
}

/// `term_indexes` has the index of the term of each field of `table`.
fn write_row(
    table: &ExportTable,
    term_indexes: &[Option<usize>],
    term_count: usize,
    record: &Record,
    output: &mut Vec<u8>,
) -> serde_json::Result<()> {
    let (payload, id) = (table.project_payload(record), record.id().to_string());
    let members = Members::from_payload(&payload);
    let mut properties = Properties::from_record(record, &payload, members.is_some());
    let members = members.unwrap_or_default();
    let mut cells: Vec<Option<Cow<str>>> = vec![None; term_count];
    let fields = ObservationFields::new(&members, record.timestamp().0);
    let date = fields.find_date().map(|days| days.to_string());
    let position = fields.find_position();
    let mut is_unchanged = true;
    for (field_index, (name, value)) in expand_properties(members.clone()).0.into_iter().enumerate()
    {
        let text = get_cell_text(value);
        if text.is_empty() {
            continue;
        }
        let is_valid = |&term_index: &usize| match term_index {
            2 => date.as_ref().is_some_and(|date| text.starts_with(date)),
            3 | 4 => position.is_some_and(|it| text.parse() == Ok(it[term_index - 3])),
            _ => true,
        };
        let term_index = (table.find_column(&name, field_index))
            .and_then(|index| term_indexes[index])
            .filter(|&index| cells[index].is_none() && is_valid(&index));
        if term_index.is_none() || text.bytes().any(|byte| SEPARATORS.contains(&byte)) {
            is_unchanged &= properties.append_value(name, value);
        }
        if let Some(index) = term_index {
            cells[index] = Some(text);
        }
    }
    table.count_row(is_unchanged);
    let format_degrees = |index: usize| Some(position?[index].to_string().into());
    let derived_cells = [
        Some(id.as_str().into()),
        fields.find_species(),
        date.map(Cow::Owned),
        format_degrees(0),
        format_degrees(1),
    ];
    let mut derived_cells = derived_cells.into_iter();
    output.extend(id.as_bytes());
    for cell in cells {
        output.push(b'\t');
        let start = output.len();
        output.extend(
            cell.or(derived_cells.next().flatten())
                .unwrap_or_default()
                .as_bytes(),
        );
        replace_separators(&mut output[start..], SEPARATORS);
    }
    output.push(b'\t');
    let start = output.len();
    serde_json::to_writer(&mut *output, &properties)?;
    replace_separators(&mut output[start..], SEPARATORS);
    output.push(b'\n');
    Ok(())
}
