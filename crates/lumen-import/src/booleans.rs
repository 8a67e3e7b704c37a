//! The words that spreadsheets write for booleans in their locales.

use std::sync::LazyLock;

use super::columns::hash_characters;

const TRUE_WORDS: &str = "WAAR صح САПРАЎДНА ВЯРНО VERITAT PRAVDA TRUE SAND WAHR ΣΩΣΤΌ VERDADERO TÕENE EGIAZKOA درست \
    TOSI VRAI FÍOR VERDADEIRO सही TOČNO IGAZ BENAR RÉTT VERO 참 TEISINGAI PATIESS ТОЧНО SANN \
    PRAWDA ADEVĂRAT ИСТИНА TAČNO ТАЧНО SANT KWELI จริง DOĞRU ІСТИНА ĐÚNG 真 ΑΛΗΘΕΣ CERT";
const FALSE_WORDS: &str = "VALS خطأ НЕСАПРАЎДНА НЕВЯРНО FALS NEPRAVDA FALSE FALSK FALSCH ΛΆΘΟΣ FALSO VÄÄR FALTSUA \
    نادرست EPÄTOSI FAUX FALSA गलत NETOČNO HAMIS SALAH RANGT 거짓 NETEISINGAI APLAMS НЕТОЧНО \
    USANN ONWAAR FAŁSZ ЛОЖЬ NETAČNO НЕТАЧНО FALSKT SIKWELI เท็จ YANLIŞ БРЕХНЯ SAI 假 ΨΕΥΔΕΣ \
    ХИБНІСТЬ";
const MAX_WORD_BYTES: usize = 32;

/// By the result of [`hash_characters`].
static BOOLEANS: LazyLock<foldhash::HashMap<u64, bool>> = LazyLock::new(|| {
    let hash_words = |list: &'static str| list.split(' ').map(|word| hash_characters(word.chars()));
    let true_entries = hash_words(TRUE_WORDS).map(|hash| (hash, true));
    let false_entries = hash_words(FALSE_WORDS).map(|hash| (hash, false));
    true_entries.chain(false_entries).collect()
});

/// Ignores case.
pub fn parse_boolean(text: &str) -> Option<bool> {
    let hash = (text.len() <= MAX_WORD_BYTES).then(|| hash_characters(text.chars()))?;
    BOOLEANS.get(&hash).copied()
}
