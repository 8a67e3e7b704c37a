//! Recognizes text that says that something must not be published.

use std::sync::LazyLock;

use aho_corasick::{AhoCorasick, AhoCorasickKind};
use itertools::iproduct;
use unicode_normalization::UnicodeNormalization;

use crate::vocabulary::{is_listed, separate_words};

/// These mark any name or cell that contains them. `_` joins the words of a phrase.
const EXPLICIT_MARKS: &str = "*confidential confidential* confidentiel* confidencia* vertraulich* \
    vertrouwelijk* poufn* duvern* fortrolig* konfiden* luottamukselli* bizalmas конфиденц* \
    donotpublish not_publish not_for_publi* not_to_be_published dont_publish don_t_publish no_publish* \
    not_share dont_share don_t_share not_for_shar* not_to_be_shared not_disclose* don_t_disclose \
    do_not_distribute do_not_release do_not_post don_t_post not_make_public not_public non_publi* \
    nonpublic* out_of_public internal_use* internal_only staff_only members_only is_private is_secret \
    is_sensitive marked_private marked_sensitive keep_private keep_secret sensitive_location* \
    sensitive_site* sensitive_record* niet_publ* niet_openbaar niet_delen nicht_offentlich* \
    nichtoffentlich* nicht_veroffentlich* geheim_halten ne_pas_publier ne_pas_diffuser no_publica* \
    nao_publica* non_pubbli* nie_publik* не_публик* *非公開* *不公开* *保密* *비공개*";
/// In each line, every prefix before the colon forms an explicit mark with every suffix after it.
const PROHIBITIONS: &str = "\
    do_not dont don_t never must_not cannot: publish share disclose distribute redistribute circulate \
        upload reveal make_public put_online
    not_be not_to_be never_be never_to_be cannot_be t_be: published shared disclosed distributed \
        circulated revealed made_public
    not_for: distribution circulation disclosure upload*
    nicht niet: weitergeben teilen publizieren doorgeven verspreiden";
/// These mark any name, but a cell only as a clause of their own, unlike in `private garden`.
const PRIVATE_WORDS: &str = "*private *privat privat privata privato privati privates privater privaten privad* priv prive privee prives privees prywatn* soukrom* \
    yksityi* riservat* secret secrete secreto secreta segret* geheim* hemlig* hemmelig* \
    salainen salattu tajne tajny gizli sensitive sensitiv sensitiva sensitivt sensible* sensibel gevoelig* hidden verborgen versteckt cachee \
    cachees oculto oculta dolj* skjul* skyddad gesperrt restricted embargo* withheld withhold redacted obscured \
    unobscured not_published vervaagd приватн* секрет* скрыт* ιδιωτικ* *私密* *秘密*";
/// A clause with a private word may also have these.
const CLAUSE_WORDS: &str = "a the this it is please keep under until record records row \
    observation observations sighting species taxon data donnee* list nest site location locality \
    coordinate* gps lat latitude lon lng longitude exact are these nests sites locations localities";
const CLAUSE_SEPARATORS: &str = "\n,;:.!|#=()[]";

static EXPLICIT_LIST: LazyLock<AhoCorasick> = LazyLock::new(|| build_matcher(""));
static COMBINED_LIST: LazyLock<AhoCorasick> = LazyLock::new(|| build_matcher(PRIVATE_WORDS));

/// Finds the explicit marks and `other_words` in the result of [`separate_words`], in one pass.
fn build_matcher(other_words: &str) -> AhoCorasick {
    let mut list = format!("{EXPLICIT_MARKS} {other_words}");
    for (prefixes, suffixes) in PROHIBITIONS
        .lines()
        .filter_map(|it| it.trim().split_once(": "))
    {
        for (prefix, suffix) in iproduct!(prefixes.split(' '), suffixes.split(' ')) {
            list += &format!(" {prefix}_{suffix}");
        }
    }
    let patterns = list.split_ascii_whitespace().map(|pattern| {
        let text = format!(" {} ", pattern.replace('_', " ").nfkd());
        text.replace(" *", "").replace("* ", "")
    });
    let mut builder = AhoCorasick::builder();
    // A DFA would take longer to build than a small file takes to import.
    builder.kind(Some(AhoCorasickKind::ContiguousNFA));
    builder.build(patterns).expect("the list is small")
}

/// `words` is a result of [`separate_words`].
pub fn has_private_word(words: &str) -> bool {
    COMBINED_LIST.is_match(words)
}

/// Whether `text` has a phrase such as `do not publish`. A lone `private` can be an item of a list.
pub fn has_explicit_mark(text: &str) -> bool {
    EXPLICIT_LIST.is_match(&separate_words(text))
}

/// Whether `text` says that something must not be published.
pub fn has_private_mark(text: &str) -> bool {
    if text.len() < 4 || text.bytes().all(|byte| byte < b'A') {
        return false;
    }
    let is_mark = |clause: &str| {
        let words = separate_words(clause);
        let is_allowed =
            |word| is_listed(CLAUSE_WORDS, word) || has_private_word(&format!(" {word} "));
        has_private_word(&words) && words.split_whitespace().all(is_allowed)
    };
    let is_separator = |character| CLAUSE_SEPARATORS.contains(character);
    let mut clauses = text.split(" - ").flat_map(|part| part.split(is_separator));
    let words = separate_words(text);
    has_private_word(&words)
        && (EXPLICIT_LIST.is_match(&words) || text.contains("PRIVATE") || clauses.any(is_mark))
}
