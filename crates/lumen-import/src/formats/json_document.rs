//! Streams the items of the arrays in a JSON document, with memory for one item.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fmt;
use std::io::{self, BufReader, Read};

use anyhow::Context;
use lumen_query::Members;
use serde::Deserializer;
use serde::de::{DeserializeSeed, Error, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;

use super::lines::MAX_ROW_BYTES;
use crate::columns::{MAX_COLUMN_COUNT, get_column_role};
use crate::privacy::has_private_mark;
use crate::stable_hash::hash_value;
use crate::vocabulary::{has_listed_word, has_only_listed_words, is_listed, is_observation_column};

const BUFFER_BYTES: usize = 16 << 10;
/// Indentation can take several times the bytes of the values.
const MAX_ITEM_BYTES: usize = 4 * MAX_ROW_BYTES;

/// Column names that also describe a whole response or collection, as in `total_count`.
const RESPONSE_WORDS: &str =
    "count id name time date number total page result results export request";

/// An array with one of these names has the rows, whatever else its object has.
const WRAPPER_WORDS: &str =
    "results result features data items records rows observations occurrences sightings entries";

/// Members of a manifest, a configuration, an error response or a bare geometry.
const DOCUMENT_NAMES: &str = "version dependencies devdependencies scripts main extends $schema \
    compileroptions settings config error errors message detail token access_token coordinates";
const TAXON_WORDS: &str = "species taxon scientific* vernacular* soort* espece especie";

pub fn is_wrapper_name(path: &str) -> bool {
    has_listed_word(WRAPPER_WORDS, path)
}

/// What [`Walker`] reports, with the names of the enclosing members, joined by periods.
enum WalkerEvent<'a> {
    /// The path and the JSON of an item of an array.
    Item(&'a str, &'a str),
    /// The path, the name and the text of a member.
    Scalar(&'a str, &'a str, &'a str),
}

type EventHandler<'a> = dyn FnMut(WalkerEvent) -> anyhow::Result<()> + 'a;

/// The shape of a document.
#[derive(Default)]
pub struct DocumentOutline {
    /// The members that are arrays of objects.
    pub array_paths: Vec<String>,
    /// By path, the hash of the content of each member that may have rows: an array of objects, also a nested
    /// one, or an object of objects.
    pub collection_hashes: BTreeMap<String, u64>,
    /// Whether the file is one object and nothing else.
    pub is_single_object: bool,
    /// Whether the outer object has a member that is no object or array.
    pub has_scalar_member: bool,
    /// Whether such a member has a usual column name.
    pub has_observation_member: bool,
    /// Whether it has a list that is no array of objects, or a member that refers to one.
    pub has_other_list: bool,
    /// Whether it has one of [`DOCUMENT_NAMES`].
    pub has_document_member: bool,
    /// Whether a member outside the arrays names a taxon, and whether one of an item does.
    pub has_taxon: bool,
    pub has_taxon_in_item: bool,
    /// A member outside the arrays that marks the document as private.
    pub private_mark: Option<String>,
}

impl DocumentOutline {
    /// Reads only the first value, unless `reads_all_values` is set. Does not read an outer array.
    pub fn from_text(source: impl Read, reads_all_values: bool) -> anyhow::Result<Self> {
        let mut outline = Self::default();
        let mut source = BufReader::new(source);
        if !starts_with_object(&mut source)? {
            return Ok(outline);
        }
        outline.is_single_object = walk_values(source, reads_all_values, &mut |event| {
            outline.add_event(event);
            Ok(())
        })?;
        Ok(outline)
    }

    fn add_event(&mut self, event: WalkerEvent) {
        let (WalkerEvent::Item(path, _) | WalkerEvent::Scalar(path, ..)) = event;
        let outer_name = path.split('.').next().unwrap_or(path);
        self.has_document_member |= is_listed(DOCUMENT_NAMES, &outer_name.to_lowercase());
        let (collection_path, text) = match event {
            WalkerEvent::Item(_, json) => {
                let has_object = json.starts_with(['[', '{']) && json.contains('{');
                (has_object.then_some(path), json)
            }
            WalkerEvent::Scalar(.., text) => (path.rsplitn(3, '.').nth(2), text),
        };
        let hashes = &mut self.collection_hashes;
        if let Some(name) = collection_path
            && (hashes.len() < MAX_COLUMN_COUNT || hashes.contains_key(name))
        {
            let hash = hashes.entry(name.into()).or_default();
            *hash = hash.wrapping_add(hash_value((path, text)));
        }
        let is_taxon = |name: &str| has_listed_word(TAXON_WORDS, name);
        match event {
            WalkerEvent::Item(path, json) => {
                self.has_other_list |= json.starts_with('[');
                if json.starts_with('"')
                    && let Ok(text) = serde_json::from_str::<String>(json)
                    && has_private_mark(&text)
                {
                    self.private_mark = Some(format!("the member {path:?} around it has {text:?}"));
                }
                let paths = &mut self.array_paths;
                if json.starts_with('{')
                    && paths.len() < MAX_COLUMN_COUNT
                    && !paths.iter().any(|known_path| known_path == path)
                {
                    paths.push(path.into());
                    let members = Members::from_payload(json.as_bytes()).map(|it| it.0);
                    self.has_taxon_in_item |= members.iter().flatten().any(|it| is_taxon(&it.0));
                }
            }
            WalkerEvent::Scalar(path, name, text) => {
                self.has_taxon |= is_taxon(path);
                self.has_scalar_member |= path == name;
                self.has_other_list |= is_wrapper_name(path);
                self.has_observation_member |= (path, text) == ("type", "Feature");
                let is_about_response = has_only_listed_words(RESPONSE_WORDS, name);
                self.has_observation_member |=
                    path == name && is_observation_column(name) && !is_about_response;
                if get_column_role(name).marks_row(text) {
                    self.private_mark = Some(format!("the member {path:?} around it is {text:?}"));
                }
            }
        }
    }
}

fn starts_with_object(source: &mut impl io::BufRead) -> io::Result<bool> {
    Ok(source.fill_buf()?.trim_ascii_start().starts_with(b"{"))
}

/// Passes the text of each row to `add_row`: the items of the array at `array_path`, or else those of
/// the outer array, or else the outer objects.
pub fn read_document(
    source: impl Read,
    array_path: Option<&str>,
    add_row: &mut dyn FnMut(&str) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut source = BufReader::new(source);
    if array_path.is_none() && starts_with_object(&mut source)? {
        let remaining_bytes = Cell::new(MAX_ITEM_BYTES);
        for json in create_deserializer(source, &remaining_bytes).into_iter::<Box<RawValue>>() {
            add_row(json.context("invalid JSON")?.get())?;
            remaining_bytes.set(MAX_ITEM_BYTES);
        }
        return Ok(());
    }
    let mut handle_event = |event: WalkerEvent| match event {
        WalkerEvent::Item(path, json) if path == array_path.unwrap_or_default() => add_row(json),
        WalkerEvent::Scalar(path, ..) | WalkerEvent::Item(path, _) if array_path.is_none() => {
            anyhow::bail!("the array is followed by another value, with the member {path:?}")
        }
        _ => Ok(()),
    };
    walk_values(source, true, &mut handle_event).map(drop)
}

/// Returns whether the text ends after the first value.
fn walk_values(
    source: impl Read,
    reads_all_values: bool,
    handle_event: &mut EventHandler,
) -> anyhow::Result<bool> {
    let remaining_bytes = Cell::new(MAX_ITEM_BYTES);
    let mut deserializer = create_deserializer(source, &remaining_bytes);
    let mut walker = Walker {
        path: String::new(),
        name_offset: 0,
        remaining_bytes: &remaining_bytes,
        handle_event,
        handler_error: None,
    };
    let mut is_first_value = true;
    loop {
        if let Err(error) = (&mut walker).deserialize(&mut deserializer) {
            let error = anyhow::Error::new(error).context("invalid JSON");
            return Err(walker.handler_error.unwrap_or(error));
        }
        match deserializer.end() {
            Ok(()) => return Ok(is_first_value),
            Err(error) if error.is_io() => return Err(error.into()),
            Err(_) if !reads_all_values => return Ok(false),
            Err(_) => is_first_value = false,
        }
    }
}

/// Fails once `remaining_bytes` are read, so that no single value can exhaust the memory.
fn create_deserializer(
    source: impl Read,
    remaining_bytes: &Cell<usize>,
) -> serde_json::Deserializer<serde_json::de::IoRead<impl Read>> {
    struct BoundedReader<'a, R>(R, &'a Cell<usize>);
    impl<R: Read> Read for BoundedReader<'_, R> {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let length = self.0.read(buffer)?;
            let message = || format!("a value exceeds the maximum of {MAX_ITEM_BYTES} bytes");
            let remainder = self.1.get().checked_sub(length);
            self.1
                .set(remainder.ok_or_else(|| io::Error::other(message()))?);
            Ok(length)
        }
    }
    let source = BufReader::with_capacity(BUFFER_BYTES, BoundedReader(source, remaining_bytes));
    serde_json::Deserializer::from_reader(source)
}

/// Descends into objects, but not into the items of arrays.
struct Walker<'a, 'handler> {
    path: String,
    /// The start of the last name in `path`.
    name_offset: usize,
    remaining_bytes: &'a Cell<usize>,
    handle_event: &'a mut EventHandler<'handler>,
    /// Serde's errors cannot carry it.
    handler_error: Option<anyhow::Error>,
}

impl Walker<'_, '_> {
    fn finish_event<E: Error>(&mut self, result: anyhow::Result<()>) -> Result<(), E> {
        self.remaining_bytes.set(MAX_ITEM_BYTES);
        self.handler_error = result.err();
        (self.handler_error.as_ref()).map_or(Ok(()), |_| Err(E::custom("stopped")))
    }
}

impl<'de> DeserializeSeed<'de> for &mut Walker<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, deserializer: D) -> Result<(), D::Error> {
        deserializer.deserialize_any(self)
    }
}

macro_rules! visit_as_text {
    ($($method:ident: $type:ty),*) => {$(
        fn $method<E: Error>(self, value: $type) -> Result<(), E> {
            self.visit_str(&value.to_string())
        }
    )*};
}

impl<'de> Visitor<'de> for &mut Walker<'_, '_> {
    type Value = ();

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a JSON value")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<(), A::Error> {
        let parent_length = self.path.len();
        while let Some(name) = map.next_key::<String>()? {
            if parent_length > 0 {
                self.path.push('.');
            }
            self.name_offset = self.path.len();
            self.path.push_str(&name);
            map.next_value_seed(&mut *self)?;
            self.path.truncate(parent_length);
        }
        Ok(())
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<(), A::Error> {
        while let Some(item) = items.next_element::<Box<RawValue>>()? {
            let result = (self.handle_event)(WalkerEvent::Item(&self.path, item.get()));
            self.finish_event(result)?;
        }
        Ok(())
    }

    fn visit_str<E: Error>(self, text: &str) -> Result<(), E> {
        let name = self.path.get(self.name_offset..).unwrap_or_default();
        let result = (self.handle_event)(WalkerEvent::Scalar(&self.path, name, text));
        self.finish_event(result)
    }

    visit_as_text!(visit_bool: bool, visit_i64: i64, visit_u64: u64, visit_f64: f64);

    fn visit_unit<E: Error>(self) -> Result<(), E> {
        self.visit_str("")
    }
}
