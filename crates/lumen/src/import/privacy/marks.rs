//! Recognizes private columns, private rows and contact details.
//!
//! The import cache omits private cells, so a change here needs a new `HASH_CONTEXT` there.

use std::sync::LazyLock;

use regex::bytes::Regex;

use crate::import::vocabulary::{is_listed, is_missing_value, split_words};

const PRIVATE_WORDS: &str = "*privat* privad* priv prive privee prives privees prywatn* soukrom* \
    *confidential confidential* confidentiel* confidencia* riservat* vertraulich* vertrouwelijk* \
    secret secrete secreto secreta geheim* hemlig* sensitive gevoelig* hidden verborgen versteckt cachee cachees oculto oculta dolj* skjul* \
    restricted \
    embargo* withheld unobscured приватн* конфиденц* *非公開* *私密* *保密*";
/// Matched against the concatenated words.
const PRIVATE_PHRASES: &str = "*donotpublish* *dontpublish* *donotshare* *notpublic* *nonpublic* \
    *notforpubli* *nopublish* *internalnote* *internalcomment* *internaluse* *internalonly* \
    *nietpubl* *nietopenbaar* *nichtoffentlich* *nichtveroffentlich* *nepaspublier* *nopublicar*";
/// These resemble private names. `informationWithheld` describes what the row does not contain.
const PUBLIC_NAMES: &str = "*privateer* *privation* informationwithheld";
const PRIVACY_LEVEL_WORDS: &str = "*privacy* *obscured obscur* confidentiality confidentialite \
    privacidad vervaag* vervaging floutage";
const CONSENT_WORDS: &str = "public publish publishable share shareable openbaar publiceren \
    offentlich veroffentlichen publier publicar publico";
/// With only such further words, a name is about the whole row.
const ROW_WORDS: &str = "is may can ok to do not for flag status record row observation sighting \
    species taxon data until date";
/// A private column with one of these words is no flag.
const VALUE_WORDS: &str =
    "*lat *latitude *lon *longitude lng x y count number id note* comment* remark*";
const CONTACT_WORDS: &str = "*email email* *emailaddress mail mailadres* courriel correo epost \
    phone phones phonenumber cellphone telephon* telefo* fax whatsapp password *電話* *电话* *メール* \
    *邮箱* телефон* почта";
/// These name contact details only beside [`PERSON_WORDS`], unlike in `contact call`.
const AMBIGUOUS_CONTACT_WORDS: &str = "contact contacts kontakt contacto tel mobile mobiel mobil \
    gsm handy address adres adresse anschrift direccion";
const PERSON_WORDS: &str = "observer recorder collector volunteer user owner landowner person name \
    home postal street work number no nr details info information ip of";
const TRUE_VALUES: &str = "true t 1 yes y x ja j oui si sim waar wahr vrai checked on ✓ ✔";
const FALSE_VALUES: &str = "false f no n 0 nee nein non nej não onwaar falsch faux unchecked off";
const OPEN_VALUES: &str = "open public none visible openbaar öffentlich";
/// In these columns, the value `private` describes the land.
const LAND_WORDS: &str = "land* owner* ownership property tenure habitat";

const MARK_PATTERN: &str = concat!(
    // The whole cell, or a label at its start.
    r"^\W*(priv(ate?|é|ée|e|ad[oa]|at[oa])|obscured|sensitive|restricted|secret|hidden|embargo(ed)?|geheim|vervaagd|",
    r"no[nt].?public)( (record|observation|location|species))?(\W*$| *[:!\])]| +- )|",
    // A phrase anywhere.
    r"[(\[]private[)\]]|confiden[tc]i[ae]l|vertraulich|vertrouwelijk|(do not|don't|don’t) (publish|share|disclose)|",
    r"not (for publi|to be published)|keep (this |it |location )?(private|secret)|niet publiceren|",
    r"nicht veröffentlichen|ne pas (publier|diffuser)|no publicar|非公開|",
    r"(?-i:\bPRIVATE\b)|\b(is|marked) (private|secret|sensitive)\b|sensitive (location|site|record)|",
    // A name and value inside a cell, as in `dynamicProperties`.
    r#"privacy"? *[:=] *"?(private|obscured)|private"? *[:=] *"?(true|yes|\{)|private[_ ]?(lat|lon|lng|coord)"#,
);
const CONTACT_PATTERN: &str = concat!(
    r"(^|[^a-z0-9._+/-])[a-z0-9._+-]+(@|[(\[]at[)\]] ?)[a-z0-9-]+(\.[a-z0-9-]+)*\.[a-z]{2,}|",
    r"(^|[\s(:])\+[1-9]([ ()/-]{0,2}\d){9,14}($|[\s),;]|\.( |$))|",
    r"(^|\s)(\(\d{3}\) ?|\d{3}-)\d{3}-\d{4}($|[\s,;.])|",
    r"(^|\s)0[1-9](\d{1,2}( \d\d){3}|( \d\d){4}|\d{1,3} \d{3,4} ?\d{3,4})($|[\s,;.])|",
    r"\b(tel|phone|telephone|telefoon|telefon|mobile|gsm)\W{1,3}\d([ ()./-]{0,2}\d){8,}",
);

/// Without Unicode classes, the patterns compile in under a millisecond.
fn compile_pattern(pattern: &str) -> Regex {
    Regex::new(&format!("(?i-u){pattern}")).expect("the pattern is valid")
}

/// What the name of a column says about privacy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ColumnRole {
    Ordinary,
    /// As in `landOwnership`.
    Land,
    /// Its values are private, as in `latitude (private)`.
    Private,
    /// The same, but its value can also be a flag for the row, as in `sensitive location`.
    PrivateValueOrFlag,
    /// Its values are contact details.
    Contact,
    /// Any value but a negation makes the row private, as in `is_private` or `embargo`.
    PrivateFlag,
    /// The same, but the column itself is public, as in `geoprivacy`.
    PrivacyLevel,
    /// A negation makes the row private, as in `public`.
    Consent,
}

impl ColumnRole {
    pub fn from_name(name: &str) -> Self {
        let words = split_words(name);
        let has_word = |list| words.iter().any(|word| is_listed(list, word));
        let has_only = |lists: &[&str]| {
            words
                .iter()
                .all(|word| lists.iter().any(|list| is_listed(list, word)))
        };
        // Also finds a word that irregular case has split.
        let joined_words = words.concat();
        let is_private = has_word(PRIVATE_WORDS)
            || is_listed(PRIVATE_WORDS, &joined_words)
            || is_listed(PRIVATE_PHRASES, &joined_words);
        if is_listed(PUBLIC_NAMES, &joined_words) {
            Self::Ordinary
        } else if has_word(PRIVACY_LEVEL_WORDS)
            && !joined_words.contains("unobscured")
            && !joined_words.contains("privat")
        {
            Self::PrivacyLevel
        } else if is_private {
            // A compound such as `privatelatitude` names a value.
            let is_flag = has_only(&[
                "private privat prive confidential secret sensitive hidden restricted embargo* geheim",
                CONSENT_WORDS,
                ROW_WORDS,
            ]);
            if is_flag {
                Self::PrivateFlag
            } else if has_word(VALUE_WORDS) {
                Self::Private
            } else {
                Self::PrivateValueOrFlag
            }
        } else if has_word(CONTACT_WORDS)
            || has_word(AMBIGUOUS_CONTACT_WORDS)
                && has_only(&[AMBIGUOUS_CONTACT_WORDS, PERSON_WORDS])
        {
            Self::Contact
        } else if has_word(CONSENT_WORDS) && has_only(&[CONSENT_WORDS, ROW_WORDS]) {
            Self::Consent
        } else if has_word(LAND_WORDS) {
            Self::Land
        } else {
            Self::Ordinary
        }
    }

    /// Whether `--private-columns drop` removes the whole column.
    pub fn is_private(self) -> bool {
        matches!(
            self,
            Self::Private | Self::PrivateValueOrFlag | Self::Contact | Self::PrivateFlag
        )
    }

    /// Whether a cell with `text` makes its whole row private.
    pub fn marks_row(self, text: &str) -> bool {
        let text = text.trim();
        match self {
            _ if text.is_empty() => false,
            Self::PrivateFlag | Self::PrivacyLevel => !is_negation(text),
            Self::PrivateValueOrFlag if is_value_listed(TRUE_VALUES, text) => true,
            Self::Consent if is_value_listed(FALSE_VALUES, text) => true,
            Self::Land if text.eq_ignore_ascii_case("private") => false,
            _ => has_private_mark(text),
        }
    }

    /// Whether a cell with `text` is private itself. A flag is not.
    pub fn has_private_value(self, text: &str) -> bool {
        let text = text.trim();
        match self {
            Self::PrivateValueOrFlag | Self::PrivateFlag => {
                !is_negation(text) && !is_value_listed(TRUE_VALUES, text)
            }
            Self::Private | Self::Contact => !is_missing_value(text),
            _ => has_contact_details(text),
        }
    }
}

fn is_value_listed(list: &str, text: &str) -> bool {
    is_listed(list, &text.to_lowercase())
}

fn is_negation(text: &str) -> bool {
    is_missing_value(text) && text != "?"
        || is_value_listed(FALSE_VALUES, text)
        || is_value_listed(OPEN_VALUES, text)
}

/// Whether `text` says that something must not be published.
pub fn has_private_mark(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern(MARK_PATTERN));
    text.len() >= 5 && text.bytes().any(|byte| byte >= b'A') && PATTERN.is_match(text.as_bytes())
}

/// Whether `text` contains an email address or a telephone number.
fn has_contact_details(text: &str) -> bool {
    static PATTERN: LazyLock<Regex> = LazyLock::new(|| compile_pattern(CONTACT_PATTERN));
    let digit_count = text.bytes().filter(u8::is_ascii_digit).count();
    let may_have_number = digit_count >= 9
        && !text
            .bytes()
            .all(|byte| byte.is_ascii_digit() || byte == b'.');
    (may_have_number || memchr::memchr3(b'@', b'(', b'[', text.as_bytes()).is_some())
        && PATTERN.is_match(text.as_bytes())
}
