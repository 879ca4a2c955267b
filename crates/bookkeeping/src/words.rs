//! The words of a title or a name, and lists to look them up in.

use std::collections::HashSet;
use std::sync::OnceLock;

use crate::settings::key;

/// Words by [`key`], parted by spaces.
pub(crate) struct WordList {
    list: &'static str,
    set: OnceLock<HashSet<&'static str>>,
}

impl WordList {
    pub const fn new(list: &'static str) -> Self {
        Self { list, set: OnceLock::new() }
    }

    /// In any case, with or without accents and punctuation.
    pub fn has(&self, word: &str) -> bool {
        self.has_exactly(&key(word))
    }

    pub fn has_exactly(&self, word: &str) -> bool {
        self.set.get_or_init(|| self.iter().collect()).contains(word)
    }

    /// Whether a word of this text begins or ends with one of them, has a long one, or begins to spell one with the next.
    /// That is a guess.
    pub fn is_in(&self, text: &str) -> bool {
        let letters = Vec::from_iter(text.chars());
        let is_one_word = |a: &char, b: &char| {
            a.is_alphabetic() && (b.is_lowercase() || a.is_uppercase() && b.is_alphabetic())
        };
        let words = Vec::from_iter(letters.chunk_by(is_one_word).map(|it| key(&String::from_iter(it))));
        let whole = words.concat();
        let mut rest = &*whole;
        words.iter().any(|word| {
            let is_found = self.iter().any(|it| {
                rest.starts_with(it)
                    || (it.len() > 3 && word.ends_with(it))
                    || (it.len() > 5 && word.contains(it))
            });
            rest = &rest[word.len()..];
            is_found
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = &'static str> + use<> {
        self.list.split(' ')
    }
}

pub(crate) static LEGAL_FORMS: WordList = WordList::new(
    "LTD LIMITED PLC LLP LLC LP INC CORP CO PTY GMBH MBH AG KG KGAA OHG UG GBR EK EKFM EKFR EG EV EU OG \
     SA SAS SASU SARL EURL SNC SRL SRLS SPA SL SLU LDA BV NV VOF BVBA AB HB KB OY OYJ KY APS AS ASA KS \
     DOO DD SP OO ZOO SRO KFT ZRT NYRT BT KKT OU SIA UAB OOD EOOD SE \
     KFM KFR GGMBH PARTG MBB HAFTUNGSBESCHRANKT RL SPK SPJ",
);

/// Its runs of letters. Initials such as `e.K.`, `a.m.` and `A/S` are one word, and the `st` of `1st` is none.
pub(crate) fn words(text: &str) -> Vec<String> {
    let mut words = Vec::<String>::new();
    let mut is_after_initial = false;
    let mut rest = text;
    while let Some(start) = rest.find(char::is_alphabetic) {
        let (gap, from_word) = rest.split_at(start);
        let end = from_word.find(|c: char| !c.is_alphabetic()).unwrap_or(from_word.len());
        let word = &from_word[..end];
        rest = &from_word[end..];
        let is_initial = word.chars().count() == 1;
        let is_suffix = gap.ends_with(|c: char| c.is_ascii_digit())
            && ["st", "nd", "rd", "th", "er", "h", "T", "Z"].contains(&word);
        // The Polish `sp. k.`
        let ends_a_form =
            ["k", "j"].contains(&word) && words.last().is_some_and(|it| it.eq_ignore_ascii_case("sp"));
        let is_joined =
            is_initial && (is_after_initial || ends_a_form) && [".", ". ", "/", "&", "+"].contains(&gap);
        match words.last_mut() {
            _ if is_suffix => {}
            Some(initials) if is_joined => initials.push_str(word),
            _ => words.push(word.to_owned()),
        }
        is_after_initial = is_initial && !is_suffix;
    }
    words
}

/// Whether it begins with a capital, or is one of the small words within names.
pub(crate) fn may_be_in_a_name(word: &str) -> bool {
    static SMALL: WordList = WordList::new("AND UND ET E Y OF THE DE DEL DI DA LA LE VAN VON DER AM AN IM Z");
    word.starts_with(char::is_uppercase) || SMALL.has(word) || LEGAL_FORMS.has(word)
}

/// How many of the first words are a firm's name. Only one that ends in a legal form can be told.
pub(crate) fn firm_name_length(words: &[String]) -> usize {
    let name = 1 + words.iter().skip(1).take_while(|word| may_be_in_a_name(word)).count();
    // `As` is English too.
    let is_form =
        |&at: &usize| LEGAL_FORMS.has(&words[at]) && (at + 1 == words.len() || key(&words[at]) != "AS");
    (1..name.min(words.len())).rfind(is_form).map_or(0, |at| at + 1)
}

/// Whether two names are one, although one of them may lack the legal form.
pub(crate) fn is_same_name(one: &str, other: &str) -> bool {
    let adds_a_form = |long: &str, short: &str| {
        let ends = long.match_indices([' ', ',']).map(|(at, _)| long.split_at(at));
        ends.filter(|(name, _)| key(name) == key(short)).any(|(_, rest)| {
            words(rest).iter().all(|it| LEGAL_FORMS.has(it)) && !rest.contains(char::is_numeric)
        })
    };
    !key(one).is_empty() && (key(one) == key(other) || adds_a_form(one, other) || adds_a_form(other, one))
}

/// The same, for a person whose surname may come first.
pub(crate) fn is_same_name_in_any_order(one: &str, other: &str) -> bool {
    let sorted = |name: &str| {
        let mut words = Vec::from_iter(name.split([' ', ',']).map(key).filter(|it| !it.is_empty()));
        words.sort();
        words
    };
    is_same_name(one, other) || (!key(one).is_empty() && sorted(one) == sorted(other))
}

/// What stands in a field that has nothing to say.
pub(crate) fn is_filler(text: &str) -> bool {
    static FILLERS: WordList =
        WordList::new("NA NONE NULL NIL KEINE UNKNOWN NOTAPPLICABLE NOTPROVIDED NONREF");
    FILLERS.has(text) || key(text).chars().all(|c| c == 'X' || c == '0')
}
