//! Recognizes private columns and rows by their names and values.

use lumen_query::dates::{has_date_shape, is_date};
use lumen_query::{Members, parse_finite_number};

use super::contacts::{has_contact_details, is_dialable_number};
use super::phrases::{has_private_mark, has_private_word};
use super::positions::is_position;
use crate::booleans::parse_boolean;
use crate::columns::get_column_role;
use crate::json_filter::MAX_NESTING_DEPTH;
use crate::vocabulary::{
    has_listed_word, has_only_listed_words, is_listed, is_missing_value, is_numeric, separate_words,
};

/// Matched against the concatenated words of a name.
const PRIVATE_COMPOUNDS: &str = "*privat* *confidential* *donotpublish* *dontpublish* *donotshare* \
    *notpublic* *nonpublic* *notforpubli* *nopublish* *sigilos*";
/// These mark a name only in brackets, or beside [`ROW_WORDS`] and [`VALUE_WORDS`], unlike in
/// `internal temperature`.
const AMBIGUOUS_PRIVATE_WORDS: &str =
    "internal intern interne interno personal unpublished masked hide dnp";
/// These are matched against the concatenated words of a name, before any other list. Specify has a
/// precision for each date, also for an absent one.
const ORDINARY_COLUMNS: &str = "*privateer* *privation* *dateprecision";
/// Those of Symbiota, before and from version 3.3, and of Specify.
const SECURITY_COLUMNS: &str = "*localitysecurity *recordsecurity *visibilitysetby*";
/// Those of Darwin Core.
const WITHHOLDING_COLUMNS: &str = "*informationwithheld *datageneralizations";
/// In a column of [`ColumnRole::Withholding`], these say that the location needs protection.
const PROTECTION_WORDS: &str = "location* localit* coordinate* *latitude* georef* sensitiv* protect* \
    threatened endangered obscured";
const PRIVACY_LEVEL_WORDS: &str = "*privacy* *obscured obscur* confidentiality confidentialite \
    privacidad vervaag* vervaging floutage";
const CONSENT_WORDS: &str = "public publish publishable share shareable openbaar publiceren \
    offentlich veroffentlichen publier publicar publico consent permission diffusion publiczn* publikus";
/// A column with such a name can also hold other values, such as a year or the parts of a plant.
const AMBIGUOUS_CONSENT_WORDS: &str = "published visible";
/// A form asks for a consent with these further words, as in `May we publish this?`.
const QUESTION_WORDS: &str = "we i you your my our this the it be a of agree agreed allow allowed given \
    granted okay happy want make made online publicly show owner landowner observer informed";
/// A column with such a name can also hold other values, such as the name of a bird hide.
const AMBIGUOUS_FLAG_WORDS: &str = "protected protect hide masked mask";
const ACCESS_WORDS: &str = "access visibility sharing";
/// In a column of [`ACCESS_WORDS`], which can also describe a path or the weather.
const RESTRICTED_VALUES: &str = "internal friends members only* denied user group discipline institution \
    restricted* */restrictedaccess *embargo* *closedaccess";
/// With only such further words, a name is about the whole row.
const ROW_WORDS: &str = "is may can ok to do not for flag status record row observation sighting \
    species taxon data donnee* until date collection object";
const LOCATION_WORDS: &str = "location locality coordinates";
/// Unlike a compound such as `privatelatitude`, these can name a flag.
const FLAG_WORDS: &str =
    "private privat prive confidential secret sensitive hidden restricted geheim";
/// With one of these, a private name is that of an embargo.
const DEADLINE_WORDS: &str = "until till before til tot bis jusqu* hasta";
/// With only these further words, a name such as `sensitive site` is a flag rather than a value.
const SITE_WORDS: &str = "site nest";
/// A private column with one of these words is no flag.
const VALUE_WORDS: &str =
    "*lat *latitude *lon *longitude lng x y count number id note* comment* remark*";
const CONTACT_WORDS: &str = "*email email* *emailaddress mail mailadres* courriel correo epost \
    phone phones phonenumber cellphone telephon* telefo* fax whatsapp password iban cellnumber dateofbirth apikey accesstoken \
    sahkoposti correio postaelettronica telnr rufnummer handynummer mobilnummer celular cellulare puhelin* tlf \
    wohnadresse kontaktdaten contactgegevens *手机* *電話* *电话* *メール* \
    *邮箱* телефон* почта";
/// These name contact details only beside [`PERSON_WORDS`], unlike in `contact call`.
const AMBIGUOUS_CONTACT_WORDS: &str = "contact contacts kontakt contacto tel mobile mobiel mobil \
    movil portable gsm handy address adres adresse anschrift direccion";
/// These name a telephone as often as a cell of a grid.
const CELL_WORDS: &str = "cell cel";
const PERSON_WORDS: &str = "observer recorder collector volunteer user owner landowner person name \
    home postal street work number no nr details info information ip of mailing billing \
    emergency des de du beobachter* observateur waarnemer";
const TRUE_VALUES: &str =
    "true t 1 1.0 -1 yes y x ja j oui si sim waar wahr vrai checked on ✓ ✔ ✅ tak igen";
const FALSE_VALUES: &str =
    "false f no n 0 0.0 nee nein non nej nie nem não denied onwaar falsch faux unchecked off";
/// A consent has one of these words, and otherwise only [`FILLER_WORDS`], as in `Yes, I agree`.
const PERMISSION_WORDS: &str = "yes ja oui si sim ok okay agree* accept* allow* approved granted given permitted \
    consent* publish* share* public open everyone all visible openbaar offentlich";
const FILLER_WORDS: &str = "i you it please may can to";
/// These end the answer in a value such as `no (nest)`.
const REMARK_SEPARATORS: [char; 8] = [',', ';', ':', '(', '[', '-', '–', '!'];
/// Form servers and flattened JSON put the name of a group and one of these before a name.
const GROUP_SEPARATORS: [char; 4] = ['/', '-', '.', ':'];
const MAX_GROUP_DEPTH: usize = 4;
const OPEN_VALUES: &str = "open public none visible openbaar öffentlich";
/// In these columns, the value `private` describes the land.
const LAND_WORDS: &str = "land* owner* ownership property tenure habitat";

const WEATHER_WORDS: &str = "weather wind* cloud* rain* precipitation temp temperature fog beaufort \
    sea swell glare tide secchi turbidity";

const PAIR_SEPARATORS: [char; 6] = [',', ';', '|', '&', '{', '}'];
/// A longer text before a colon is a sentence.
const MAX_EMBEDDED_NAME_BYTES: usize = 40;

/// What the name of a column says about privacy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnRole {
    Ordinary,
    /// As in `landOwnership`.
    Land,
    /// Its values are private, as in `latitude (private)`.
    Private,
    /// The same, but a yes or a date makes the row private, as in `private locality`.
    PrivateValueOrFlag,
    /// Like [`Self::PrivateFlag`], but a position is only a private value, as in `sensitive location`.
    LocationFlag,
    /// Its values are contact details.
    Contact,
    /// Its long numbers are telephone numbers, as in `cell`.
    TelephoneOrGrid,
    /// Any value but a negation makes the row private, as in `is_private` or `embargo`.
    PrivateFlag,
    /// The same, but the column itself is public, as in `geoprivacy`.
    PrivacyLevel,
    /// Only an affirmation makes the row private, as in `protected`.
    AmbiguousFlag,
    /// Any value but a permission makes the row private, as in `public`.
    Consent,
    /// Only a negation makes the row private, as in `published`.
    AmbiguousConsent,
    /// Some values make the row private, as in `accessRights`.
    Access,
    /// The same, and so does a code other than 0 in a table without [`Self::Weather`].
    Visibility,
    /// As in `wind`. It shows that a `visibility` is a distance.
    Weather,
    /// It describes what was withheld from the row, as in `informationWithheld`.
    Withholding,
}

impl ColumnRole {
    /// A flag counts under any group, as in `visit/publish`.
    pub fn from_name(name: &str) -> Self {
        let role = Self::from_words(name);
        let is_neutral = matches!(
            role,
            Self::Ordinary | Self::Land | Self::Weather | Self::Access
        );
        let is_grouped = is_neutral || matches!(role, Self::Private | Self::PrivateValueOrFlag);
        let separators = name.rmatch_indices(GROUP_SEPARATORS).take(MAX_GROUP_DEPTH);
        let mut flag_roles = separators.filter_map(|(offset, separator)| {
            // Other separators also join the words of one name, as in `bird-hide` and `lat-private`.
            let is_path = separator == "/";
            match Self::from_words(&name[offset + 1..]) {
                flag @ (Self::Consent | Self::PrivacyLevel) if is_neutral => Some(flag),
                flag @ (Self::AmbiguousFlag | Self::AmbiguousConsent) if is_neutral && is_path => {
                    Some(flag)
                }
                Self::PrivateFlag | Self::LocationFlag if is_path && is_grouped => {
                    Some(Self::LocationFlag)
                }
                flag @ Self::PrivateValueOrFlag if is_path && is_grouped => Some(flag),
                _ => None,
            }
        });
        flag_roles.next().unwrap_or(role)
    }

    fn from_words(name: &str) -> Self {
        let spaced_words = separate_words(name);
        let mut words = Vec::from_iter(spaced_words.split_whitespace());
        // A name can end with its possible values, as in `publish (y/n)`, or with `(see notes)`.
        if let [_, .., first, second] = words[..]
            && (is_listed(TRUE_VALUES, first) && is_listed(FALSE_VALUES, second)
                || (first, second) == ("or", "not")
                || first == "see")
        {
            words.truncate(words.len() - 2);
        }
        let has_word = |list| words.iter().any(|word| is_listed(list, word));
        let has_only = |lists: &[&str]| {
            let is_known = |word: &&str| lists.iter().any(|list| is_listed(list, word));
            words.iter().all(is_known)
        };
        // Also finds a word that irregular case has split.
        let joined_words = words.concat();
        let is_in_brackets = name.ends_with([')', ']'])
            && words
                .last()
                .is_some_and(|it| is_listed(AMBIGUOUS_PRIVATE_WORDS, it));
        let has_ambiguous_mark = has_word(AMBIGUOUS_PRIVATE_WORDS)
            && !is_listed("*id hide masked", &joined_words)
            && (is_in_brackets
                || has_only(&[
                    AMBIGUOUS_PRIVATE_WORDS,
                    ROW_WORDS,
                    LOCATION_WORDS,
                    VALUE_WORDS,
                ]));
        // Whether the name has a word of `list`, and is about the whole row or its location.
        let describes_row = |list| has_word(list) && has_only(&[list, ROW_WORDS, LOCATION_WORDS]);
        let is_private = has_private_word(&spaced_words)
            || has_private_word(&format!(" {joined_words} "))
            || is_listed(PRIVATE_COMPOUNDS, &joined_words)
            || has_ambiguous_mark
            || name.contains('🔒');
        let is_level = has_word(PRIVACY_LEVEL_WORDS)
            || has_word("sensitivity")
                && has_only(&["sensitivity level", ROW_WORDS, LOCATION_WORDS]);
        if is_listed(ORDINARY_COLUMNS, &joined_words) {
            Self::Ordinary
        } else if is_listed(SECURITY_COLUMNS, &joined_words) {
            Self::PrivacyLevel
        } else if joined_words.contains("embargo") {
            Self::PrivateFlag
        } else if is_listed(WITHHOLDING_COLUMNS, &joined_words) {
            Self::Withholding
        } else if is_level && !is_listed("*unobscured* *privat*", &joined_words) {
            Self::PrivacyLevel
        } else if is_private
            && (has_word(DEADLINE_WORDS)
                || has_only(&[
                    FLAG_WORDS,
                    CONSENT_WORDS,
                    AMBIGUOUS_CONSENT_WORDS,
                    ROW_WORDS,
                ]))
        {
            Self::PrivateFlag
        } else if is_private && has_word(VALUE_WORDS) {
            Self::Private
        } else if is_private
            // `private locality` and `site (confidential)` have the value that they withhold.
            && !has_word("privat*")
            && !name.ends_with([')', ']'])
            && has_only(&[FLAG_WORDS, AMBIGUOUS_PRIVATE_WORDS, ROW_WORDS, LOCATION_WORDS, SITE_WORDS])
        {
            Self::LocationFlag
        } else if is_private {
            Self::PrivateValueOrFlag
        } else if has_word(CONTACT_WORDS)
            || is_listed(CONTACT_WORDS, &joined_words)
            || has_contact_details(name)
            || has_word(AMBIGUOUS_CONTACT_WORDS)
                && has_only(&[AMBIGUOUS_CONTACT_WORDS, PERSON_WORDS])
        {
            Self::Contact
        } else if has_word(CELL_WORDS)
            && has_only(&[CELL_WORDS, AMBIGUOUS_CONTACT_WORDS, PERSON_WORDS])
        {
            Self::TelephoneOrGrid
        } else if has_word(CONSENT_WORDS)
            && has_only(&[
                CONSENT_WORDS,
                AMBIGUOUS_CONSENT_WORDS,
                QUESTION_WORDS,
                ROW_WORDS,
                LOCATION_WORDS,
            ])
        {
            match has_word("not") {
                true => Self::PrivacyLevel,
                false => Self::Consent,
            }
        } else if describes_row(AMBIGUOUS_CONSENT_WORDS) {
            Self::AmbiguousConsent
        } else if describes_row(AMBIGUOUS_FLAG_WORDS) {
            Self::AmbiguousFlag
        } else if has_word("visibility") && has_only(&["visibility locality", ROW_WORDS]) {
            Self::Visibility
        } else if has_word(ACCESS_WORDS) {
            Self::Access
        } else if has_word(LAND_WORDS) {
            Self::Land
        } else if has_word(WEATHER_WORDS) {
            Self::Weather
        } else {
            Self::Ordinary
        }
    }

    /// Whether `--private-columns drop` removes the whole column.
    pub fn is_private(self) -> bool {
        use ColumnRole::{Contact, LocationFlag, Private, PrivateFlag, PrivateValueOrFlag};
        matches!(
            self,
            LocationFlag | Private | PrivateValueOrFlag | Contact | PrivateFlag
        )
    }

    /// Whether the name alone shows that the column can make a row private.
    pub fn is_flag(self) -> bool {
        use ColumnRole::{Consent, LocationFlag, PrivacyLevel, PrivateFlag, PrivateValueOrFlag};
        matches!(
            self,
            PrivateFlag | PrivateValueOrFlag | LocationFlag | PrivacyLevel | Consent
        )
    }

    /// Whether a cell with `text` makes its whole row private. Under the name of a flag, it does unless
    /// it is known to permit the publication. Under a name with other meanings, it needs a known answer.
    pub fn marks_row(self, text: &str) -> bool {
        self.has_clear_mark(text) || self.has_unclear_mark(text)
    }

    /// Whether `text` is under the name of a flag, and no known permission. That withholds its row, but is
    /// no evidence for a withdrawal: the column can mean something else, as `permission` with `verbal`.
    pub fn has_unclear_mark(self, text: &str) -> bool {
        let text = text.trim();
        match self {
            Self::LocationFlag => !is_negation(text) && !is_position(text),
            // The end of an embargo, under a name that is not known as one.
            Self::PrivateValueOrFlag => {
                !is_position(text) && (is_date(text) || has_date_shape(text))
            }
            // A share of a whole is no answer.
            Self::Consent => {
                !is_permission(text)
                    && !parse_finite_number(text).is_some_and(|it| it.fract() != 0.0)
            }
            _ => false,
        }
    }

    /// Whether `text` says that its whole row is private.
    pub fn has_clear_mark(self, text: &str) -> bool {
        let text = text.trim();
        let get_answer = || match text.split_once(REMARK_SEPARATORS) {
            Some((answer, _)) if answer.contains(char::is_alphabetic) => answer.trim_end(),
            _ => text,
        };
        let has_answer = |list, value| {
            is_value_listed(list, get_answer()) || parse_boolean(get_answer()) == Some(value)
        };
        match self {
            _ if text.is_empty() => false,
            Self::PrivateFlag | Self::PrivacyLevel => !is_negation(text),
            Self::PrivateValueOrFlag | Self::LocationFlag if has_answer(TRUE_VALUES, true) => true,
            Self::Consent if has_answer(FALSE_VALUES, false) => true,
            // As in `sensitive (comment)`. A count can be 1, and a note can start with `on`.
            Self::Private if is_value_listed("yes true ja oui", text) => true,
            // A habitat or the name of a bird hide. A Danish spreadsheet writes `SAND` for true.
            Self::AmbiguousFlag if matches!(text, "Sand" | "sand") => false,
            Self::AmbiguousFlag if has_answer(TRUE_VALUES, true) => true,
            Self::AmbiguousConsent if has_answer(FALSE_VALUES, false) => true,
            Self::Land if text.eq_ignore_ascii_case("private") => false,
            Self::Withholding if has_listed_word(PROTECTION_WORDS, text) => true,
            Self::Access | Self::Visibility if is_value_listed(RESTRICTED_VALUES, get_answer()) => {
                true
            }
            _ if iter_embedded_cells(text).next().is_none() => has_private_mark(text),
            _ => text.split(PAIR_SEPARATORS).any(is_marked_part),
        }
    }

    /// Whether the JSON object `json` makes its whole row private, as in `"embargo": {"until": 2030}`.
    pub fn has_marked_member(self, json: &str, depth: usize) -> bool {
        if !self.is_flag() || depth > MAX_NESTING_DEPTH {
            return false;
        }
        let Some(members) = Members::from_payload(json.as_bytes()) else {
            return false;
        };
        members.iter_cells().any(|(name, text)| {
            let is_value = self != Self::Consent
                && (has_listed_word(VALUE_WORDS, name)
                    || has_listed_word("name address text description", name)
                    || is_position(text.trim_matches(['[', ']'])));
            match text.starts_with('{') {
                true => self.has_marked_member(&text, depth + 1),
                false if is_value => Self::Private.has_clear_mark(&text),
                false => self.marks_row(&text),
            }
        })
    }

    /// Whether a cell with `text` is private itself. A flag is not.
    pub fn has_private_value(self, text: &str) -> bool {
        let text = text.trim();
        match self {
            Self::Contact if is_numeric(text) => true,
            Self::TelephoneOrGrid if is_dialable_number(text) => true,
            Self::PrivateValueOrFlag | Self::LocationFlag | Self::PrivateFlag | Self::Contact => {
                !is_negation(text)
                    && !is_value_listed(TRUE_VALUES, text)
                    && !is_uppercase_boolean(text, true)
            }
            Self::Private => !is_missing_value(text),
            _ if has_contact_details(text) => true,
            _ => iter_embedded_cells(text).any(|(role, value)| {
                role.is_private()
                    && value.contains(char::is_numeric)
                    && role.has_private_value(value)
            }),
        }
    }
}

/// `part` is a pair of a name and a value, or other text beside such pairs.
fn is_marked_part(part: &str) -> bool {
    match iter_embedded_cells(part).next() {
        // A label such as `secret location:` is about the row. A number is a private value.
        Some((ColumnRole::PrivateValueOrFlag | ColumnRole::LocationFlag, value))
            if !is_numeric(value) =>
        {
            !is_negation(value)
        }
        // A note such as `permission: farmer` is no flag.
        Some((role, value)) => role.has_clear_mark(value),
        None => has_private_mark(part),
    }
}

fn is_value_listed(list: &str, text: &str) -> bool {
    is_listed(list, &text.to_lowercase())
}

/// In lowercase, such a word can be a private name, as `Salah` or `Sand` is.
fn is_uppercase_boolean(text: &str, value: bool) -> bool {
    parse_boolean(text) == Some(value) && !text.contains(char::is_lowercase)
}

fn is_permission(text: &str) -> bool {
    is_missing_value(text) && text != "?"
        || is_value_listed(TRUE_VALUES, text)
        || parse_boolean(text) == Some(true)
        || is_permission_phrase(text)
        || has_only_listed_words("cc by nc sa", text) && has_listed_word("cc", text)
}

/// A digit, a symbol or an apostrophe can reverse it, as in `public > 2030` and `can't share`.
fn is_permission_phrase(text: &str) -> bool {
    text.chars()
        .all(|it| it.is_alphabetic() || " ,.!".contains(it))
        && has_listed_word(PERMISSION_WORDS, text)
        && has_only_listed_words(&format!("{PERMISSION_WORDS} {FILLER_WORDS}"), text)
}

fn is_negation(text: &str) -> bool {
    is_missing_value(text) && text != "?"
        || is_value_listed(FALSE_VALUES, text)
        || is_uppercase_boolean(text, false)
        || is_value_listed(OPEN_VALUES, text)
}

/// The role and value of each pair such as `sensitive=yes` in `text`, as in `dynamicProperties`, whose
/// name concerns privacy. No value has a further pair.
fn iter_embedded_cells(text: &str) -> impl Iterator<Item = (ColumnRole, &str)> {
    let has_pairs = memchr::memchr2(b':', b'=', text.as_bytes()).is_some();
    let parts = has_pairs.then(|| text.split(PAIR_SEPARATORS));
    parts.into_iter().flatten().filter_map(|part| {
        let (name, value) = part.split_once([':', '='])?;
        let is_name = name.len() <= MAX_EMBEDDED_NAME_BYTES
            && !name.contains(char::is_numeric)
            && !value.contains([':', '='])
            && name.split_whitespace().count() <= 2;
        let role = is_name.then(|| get_column_role(name))?;
        let value = value.trim_matches([' ', '"', '\'']);
        let is_relevant =
            ![ColumnRole::Ordinary, ColumnRole::Land, ColumnRole::Weather].contains(&role);
        (is_relevant && !value.is_empty()).then_some((role, value))
    })
}
