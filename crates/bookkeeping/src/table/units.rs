//! Words for currencies and scales.

use crate::money::CODES;
use crate::settings::key;
use crate::words::WordList;

/// Units that nobody is called by.
pub(super) static UNMISTAKABLE: WordList = WordList::new(
    "EUR USD GBP CHF HUF PLN CZK DKK BGN RSD HRK MKD UAH AUD NZD SGD HKD MXN JPY CNY INR ZAR BRL TSD TAUSEND",
);
/// How words for a currency begin.
static CURRENCY_STEMS: WordList = WordList::new(
    "DOLLAR DOLAR EURO POUND PFUND STERLING FRANC FRANK FORINT ZLOT ZŁOT KORUN KRON KROON CROWN COURONNE \
     CORONA CORONE DINAR DENAR HRYVN RUBLE ROUBLE RUBEL RUPEE RUPIA YUAN RENMINBI PESO DIRHAM RIYAL \
     SHEKEL RINGGIT NAIRA SHILLING REAIS LIVRE LIBRA CURRENC WAHRUNG VALUTA DEVISE",
);
static SCALE_STEMS: WordList = WordList::new(
    "THOUSAND MILLION BILLION HUNDRED TAUSEND HUNDERT MILLIER MILIAR MILHAR MIGLIAIA MILION MILJO MILLON \
     MILHO DUIZEND TUSEN TUSIND TUHAN TYSI TISIC TISOC TISUC HILJAD LAKH CRORE CENTIME",
);
const LONGEST_STEM: usize = 8;
/// What may follow a stem in a word with a capital. With more, it is a name such as Frankfurt.
static ENDINGS: WordList =
    WordList::new(" S E ES EN ER A I Y IES OR OS AH IH OV ICH YCH ACACH AMA BAN NER NEN EM UR AL");
/// They end as a currency or a nationality does.
static NAMES: WordList = WordList::new(
    "FRANCE FRANCES FRANCA FRANK FRANKE FRANKA EUROPA ADRIAN BRIAN CHRISTIAN FABIAN FLORIAN IAN JULIAN SEBASTIAN",
);
/// Those that no stem gives. With the stems and [`NAMESAKES`], they are the currencies of ISO 4217.
static CURRENCY_WORDS: WordList = WordList::new(
    "AFGHANI ARIARY BAHT BIRR BOLIVIANO CEDI DALASI ESCUDO GOURDE GUARANI GUILDER GULDEN KUNA KUNE KWACHA \
     KWANZA KYAT LEI LEK LEKE LEMPIRA LEU LEV LEVA LILANGENI LIRA LIRE LOTI MANAT METICAL NAKFA NGULTRUM OUGUIYA \
     PAANGA PATACA QUETZAL RAND RIAL RIEL RUFIYAA SOMONI TAKA TENGE TOGROG TUGRIK VATU WON YEN \
     SFR RMB DKR NKR SKR STG KRUUNU KRUUNUA FRANCHI STERLINA STERLINE DOLLARI GRIWNA HRYWNJA FUNT FUNTY \
     ЛВ ЛЕВ ЛЕВА РУБ РУБЛЬ РУБЛИ РУБЛЯХ ГРН ГРИВНЯ ГРИВНІ ДИН ДИНАР ДИНАРА ДЕН ДЕНАР ДЕНАРИ ТЕНГЕ ДОЛАР ДОЛАРИ \
     ДОЛЛАР ДОЛЛАРЫ ΔΟΛΑΡΙΑ ΛΙΡΕΣ 円 元 人民币 美元 日元 港元",
);
/// Currencies that towns or people are called by, or that are common words. They count after a nationality, or
/// as a whole heading.
pub(super) static NAMESAKES: WordList = WordList::new(
    "BALBOA BOLIVAR COLON CORDOBA DOBRA \
     DONG DRAM FLORIN KINA KIP LARI LEONE MARK MARKA PULA REAL SOL SOM SUM TALA",
);
static SCALE_WORDS: WordList = WordList::new(
    "CENT CENTS PENCE RAPPEN CENTESIMI CENTIMOS CENTAVOS GROSZE K M MN BN MIO MRD MLN MLD TSD TYS TIS MIL MILES \
     EZER THS THOU MILLIO MII MILIOANE TUKST TUH TKR KKR MKR MFT MGL ТЫС ТИС ХИЛ ХИЉ МЛН МЛРД ΧΙΛ ΧΙΛΙΑΔΕΣ \
     ΕΚΑΤ 千円 万円 百万円 千元 万元",
);
/// How a nationality ends, in English, German and the Nordic and Slavic languages.
const NATIONAL_ENDINGS: [&str; 11] =
    ["IAN", "ISH", "ESE", "CAN", "EAN", "ISCHE", "ISCHER", "SKA", "SKE", "SKI", "SKY"];
static NATIONALITIES: WordList = WordList::new(
    "US UK SWISS SCHWEIZER CZECH THAI ISRAELI SAUDI PAKISTANI QATARI KUWAITI ICELANDIC ARGENTINE PHILIPPINE \
     KENYAN VENEZUELAN NICARAGUAN SINGAPORE KONG ZEALAND TAIWAN UAE BOTSWANA CONVERTIBLE KONVERTIBILNA",
);
/// In the Romance languages they follow the currency.
static NATIONALITIES_AFTER: WordList = WordList::new(
    "SUISSE SVIZZERO SVIZZERI SUIZO STERLING ESTERLINA AMERICAIN AMERICANO CANADIEN US USA TURQUE TURCA SUEDOISE \
     SVEDESE SUECA DANOISE DANESE DANESA TCHEQUE CECA CHECA CESKA POLSKI POLONAIS POLACCO POLACO",
);

/// A word for a currency or a scale, or a code such as `TRY`.
pub(super) fn is_unit(word: &str) -> bool {
    let is_plural = word.strip_suffix('s').is_some_and(|it| it.len() > 3 && CURRENCY_WORDS.has(it));
    let is_code = CODES.has_exactly(word) || (!word.contains(char::is_uppercase) && UNMISTAKABLE.has(word));
    is_code || CURRENCY_WORDS.has(word) || is_plural || has_stem(word, &CURRENCY_STEMS) || is_scale(word)
}

pub(super) fn is_scale(word: &str) -> bool {
    // In capitals, `EFT` is a bank transfer.
    let is_of_forints = ["eFt", "EFt"].contains(&word);
    is_of_forints || is_scaled_code(word) || SCALE_WORDS.has(word) || has_stem(word, &SCALE_STEMS)
}

/// Such as `TEUR`, for thousands of euros.
pub(super) fn is_scaled_code(word: &str) -> bool {
    let is_code = |code: &str| UNMISTAKABLE.has_exactly(code) || ["SEK", "NOK", "CAD", "RON"].contains(&code);
    let is_euro = |name: &str| ["EUR", "EURO", "EUROS"].contains(&key(name).as_str());
    word.strip_prefix(['T', 't', 'k', 'K', 'm', 'M']).is_some_and(|it| is_code(it) || is_euro(it))
}

fn has_stem(word: &str, stems: &WordList) -> bool {
    let plain = key(word);
    let mut splits = (1..=plain.len().min(LONGEST_STEM)).filter_map(|end| plain.split_at_checked(end));
    let takes_any_ending = word.starts_with(char::is_lowercase);
    !NAMES.has_exactly(&plain)
        && splits.any(|(stem, ending)| {
            stems.has_exactly(stem) && (takes_any_ending || ENDINGS.has_exactly(ending))
        })
}

/// Whether the words end as `Turkish Lira` and `Franc Suisse` do.
pub(super) fn end_in_a_nations_currency(words: &[String]) -> bool {
    let [.., first, second] = words else { return false };
    let is_national = NATIONALITIES.has(first)
        || (NATIONAL_ENDINGS.iter().any(|it| key(first).ends_with(it)) && !NAMES.has(first));
    (is_national && ((is_unit(second) && !is_scale(second)) || NAMESAKES.has(second)))
        || (is_unit(first) && NATIONALITIES_AFTER.has(second))
}
