//! Reads dates with the month names of about 70 languages.

use std::sync::LazyLock;

use unicode_normalization::UnicodeNormalization;

use super::row_index::find_range;
use crate::dates::split_time;
use crate::vocabulary::is_listed;

/// Articles, ordinal suffixes, and the words for year, month and day.
const FILLER_WORDS: &str = "de del d den of the st nd rd th er m r g gada godine ko ren a ngày tháng thg năm \
    г года р року год године ж 년 월 일 年 月 日 dydd eko";
const ROMAN_MONTHS: &str = "i ii iii iv v vi vii viii ix x xi xii";
/// Without dots and spaces.
const MERIDIEM_WORDS: [(&str, &str); 2] = [
    (
        "AM",
        "am vorm dop πμ ap de fh fm el проб priešpiet sáng 오전 午前 上午 ص",
    ),
    (
        "PM",
        "pm nachm odp pop μμ ip du eh em pl слоб popiet chiều 오후 午後 下午 م",
    ),
];
const MAX_DATE_BYTES: usize = 128;
const MIN_ABBREVIATION_LENGTH: usize = 3;
/// A name of this length may have a case ending of two letters, as in Finnish.
const MIN_INFLECTED_LENGTH: usize = 6;

/// The lists of month names and of weekday names of each locale.
macro_rules! list_locale_names {
    ($($locale:ident)*) => {
        [$({
            use pure_rust_locales::$locale::LC_TIME::*;
            ([Some(MON), Some(ABMON), ALT_MON, AB_ALT_MON], [DAY, ABDAY])
        }),*]
    };
}

/// Results of [`normalize_name`].
#[derive(Default)]
struct CalendarNames {
    /// Sorted, with the number of the month.
    months: Vec<(String, i8)>,
    weekdays: foldhash::HashSet<String>,
}

static CALENDAR_NAMES: LazyLock<CalendarNames> = LazyLock::new(|| {
    let mut names = CalendarNames::default();
    for (month_lists, weekday_lists) in list_locale_names!(
        af_ZA am_ET ar_EG ar_MA ar_SY az_AZ be_BY bg_BG bn_BD bs_BA ca_ES cs_CZ cy_GB da_DK de_AT de_DE
        el_GR en_US es_ES et_EE eu_ES fa_IR fi_FI fil_PH fo_FO fr_FR ga_IE gl_ES gu_IN he_IL hi_IN hr_HR
        hu_HU hy_AM id_ID is_IS it_IT ja_JP ka_GE kk_KZ km_KH kn_IN ko_KR lb_LU lo_LA lt_LT lv_LV mk_MK ml_IN
        mr_IN ms_MY mt_MT nb_NO ne_NP nl_NL pa_IN pl_PL pt_PT ro_RO ru_RU si_LK sk_SK sl_SI sq_AL sr_RS
        sr_RS_latin sv_SE sw_KE ta_IN te_IN th_TH tr_TR uk_UA ur_PK uz_UZ vi_VN zh_CN zu_ZA
    ) {
        for list in month_lists.into_iter().flatten() {
            (names.months).extend(list.iter().copied().map(normalize_name).zip(1..));
        }
        (names.weekdays).extend(weekday_lists.concat().into_iter().map(normalize_name));
    }
    names.months.sort_unstable();
    names.months.dedup();
    names
});

/// Removes case, punctuation, spaces and [`FILLER_WORDS`].
fn normalize_name(text: &str) -> String {
    String::from_iter(text.nfkc())
        .to_lowercase()
        .split([' ', '-', '/', '.', ',', '(', ')', '\'', '’'])
        .filter(|word| !word.is_empty() && !is_listed(FILLER_WORDS, word))
        .collect()
}

/// The numbers of the months that `text` names. Languages can disagree, as on `listopad`.
pub fn find_months(text: &str) -> Vec<i8> {
    let (name, entries) = (normalize_name(text), &CALENDAR_NAMES.months);
    let find_entries = |prefix: &str| {
        let entries = &entries[entries.partition_point(|entry| *entry.0 < *prefix)..];
        let extensions = &entries[..entries.partition_point(|entry| entry.0.starts_with(prefix))];
        (
            find_range(extensions, false, false, |entry| entry.0 != prefix),
            extensions,
        )
    };
    let (mut matches, extensions) = find_entries(&name);
    let length = name.chars().count();
    if matches.is_empty() && length >= MIN_ABBREVIATION_LENGTH {
        matches = extensions;
    }
    if matches.is_empty() && length >= MIN_INFLECTED_LENGTH + 2 {
        (matches, _) = find_entries(&String::from_iter(name.chars().take(length - 2)));
    }
    let mut months = Vec::from_iter(matches.iter().map(|entry| entry.1));
    months.sort_unstable();
    months.dedup();
    months
}

/// Replaces a local word after the time in `text` by `AM` or `PM`.
pub fn translate_meridiem(text: &str) -> Option<String> {
    let time_text = text.trim_end_matches(|character: char| !character.is_ascii_digit());
    let suffix = Some(&text[time_text.len()..])
        .filter(|suffix| suffix.len() > 1 && time_text.contains(':'))?;
    let word = suffix.to_lowercase().replace([' ', '.'], "");
    let (meridiem, _) = MERIDIEM_WORDS
        .iter()
        .find(|(_, words)| is_listed(words, &word))?;
    Some(format!("{time_text} {meridiem}"))
}

/// Each date that `text` can state with words, in ISO 8601, followed by the text of its time.
pub fn list_local_dates(text: &str) -> Option<Vec<String>> {
    let is_digit = |character: char| character.is_ascii_digit();
    let (date_text, ..) = split_time(text).filter(|_| text.len() <= MAX_DATE_BYTES)?;
    let mut numbers = date_text
        .split(|character| !is_digit(character))
        .filter(|part| !part.is_empty());
    let [Some(first), Some(second), third, None] = std::array::from_fn(|_| numbers.next()) else {
        return None;
    };
    let last = third.unwrap_or(second);
    let (century, year, day) = match (first.len(), last.len()) {
        (4, 1..=2) => ("", first, last),
        (1..=2, 4) => ("", last, first),
        (1..=2, 2) if third.is_none() => ("20", last, first),
        _ => return None,
    };
    let (prefix, remainder) = date_text.split_once(is_digit)?;
    let (infix, suffix) = remainder.rsplit_once(is_digit)?;
    let infix = infix.replace(is_digit, " ");
    let is_redundant = |text: &str| {
        let name = normalize_name(text);
        name.is_empty() || CALENDAR_NAMES.weekdays.contains(&name)
    };
    let months = match (normalize_name(&infix).is_empty(), third) {
        (true, None) => find_months(prefix),
        (false, None) if is_redundant(prefix) => {
            let name = normalize_name(&infix);
            let numeral = ROMAN_MONTHS
                .split(' ')
                .zip(1..)
                .find(|entry| entry.0 == name);
            numeral.map_or_else(|| find_months(&infix), |(_, month)| vec![month])
        }
        (true, Some(_)) if is_redundant(prefix) && infix.contains(char::is_alphabetic) => {
            vec![second.parse().ok()?]
        }
        _ => return None,
    };
    let time_text = &text[date_text.len()..];
    let format_date = |month| format!("{century}{year}-{month:02}-{day:0>2}{time_text}");
    is_redundant(suffix).then(|| months.into_iter().map(format_date).collect())
}

#[test]
fn english_names_have_one_month() {
    use pure_rust_locales::en_US::LC_TIME::{ABMON, MON};
    for (name, month) in ABMON.iter().chain(MON).zip((1..=12).cycle()) {
        assert_eq!(find_months(name), [month], "{name}");
    }
}
