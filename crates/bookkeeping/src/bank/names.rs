//! A firm's name as a bank spells it: cut short, in another order, without its legal form, or with `UE` for `ü`.

use crate::settings::key;
use crate::words::{LEGAL_FORMS, WordList};

/// So many first letters make two names alike.
const STEM_LETTERS: usize = 8;
/// A shorter word alone tells nothing.
const TELLING_LETTERS: usize = 4;
/// Of a name that is looked for in a text.
const MAX_WORDS: usize = 6;

/// How well two names agree, the worst first.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Likeness {
    /// They begin alike, or one is a word of the other. They may well be two firms.
    Alike,
    /// One is the other cut short, or two or more of its words.
    Shortened,
    Same,
}

/// The words of a name or a text that tell something.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Name {
    words: Vec<String>,
    joined: String,
}

impl Name {
    pub fn new(name: &str) -> Self {
        static SMALL: WordList = WordList::new("THE AND UND ET U FA FIRMA");
        let telling = name.split([' ', ',', '&', '+']).filter(|it| !SMALL.has(it) && !LEGAL_FORMS.has(it));
        let fold = |word: &str| key(word).replace("AE", "A").replace("OE", "O").replace("UE", "U");
        let parts = telling.flat_map(|it| it.split(['-', '/', '.', ':', ';', '*', '(', ')']));
        let mut words = Vec::from_iter(parts.map(fold).filter(|it| !it.is_empty()));
        if words.is_empty() {
            words.extend(Some(fold(name)).filter(|it| !it.is_empty()));
        }
        Self::of_words(&words)
    }

    fn of_words(words: &[String]) -> Self {
        Self { words: words.to_vec(), joined: words.concat() }
    }

    /// A name that is like this one shares one of these.
    pub fn keys(&self) -> impl Iterator<Item = &str> {
        self.long_words().chain([self.stem()]).filter(|it| !it.is_empty())
    }

    pub fn likeness(&self, other: &Self) -> Option<Likeness> {
        let (short, long) =
            if self.joined.len() <= other.joined.len() { (self, other) } else { (other, self) };
        let is_among = short.long_words().all(|word| long.words.iter().any(|it| it == word));
        let is_cut = long.joined.starts_with(&short.joined) && short.joined.len() >= STEM_LETTERS;
        if short.joined == long.joined || short.sorted() == long.sorted() {
            Some(Likeness::Same)
        } else if (is_cut && short.words.len() > 1) || (is_among && short.long_words().count() > 1) {
            Some(Likeness::Shortened)
        } else {
            let is_a_word = is_among && short.long_words().any(|it| it.len() >= TELLING_LETTERS);
            (is_a_word || short.stem() == long.stem()).then_some(Likeness::Alike)
        }
    }

    /// The forms in which a text may have it, and how much that says. One word may be there by chance.
    pub fn forms_in_a_text(&self) -> Vec<(String, Likeness)> {
        match self.words.len() {
            _ if self.joined.len() < TELLING_LETTERS => Vec::new(),
            1 => vec![(self.joined.clone(), Likeness::Alike)],
            _ => {
                let reversed = String::from_iter(self.words.iter().rev().map(String::as_str));
                [self.joined.clone(), reversed].map(|form| (form, Likeness::Shortened)).into()
            }
        }
    }

    /// Of a text: each run of its words that may be one of those forms.
    pub fn runs(&self) -> impl Iterator<Item = String> {
        (1..=MAX_WORDS).flat_map(|length| self.words.windows(length)).map(<[String]>::concat)
    }

    /// Without initials.
    fn long_words(&self) -> impl Iterator<Item = &str> {
        self.words.iter().map(String::as_str).filter(|it| it.chars().count() > 1)
    }

    fn sorted(&self) -> Vec<&String> {
        let mut words = Vec::from_iter(&self.words);
        words.sort();
        words
    }

    fn stem(&self) -> &str {
        &self.joined[..self.joined.char_indices().nth(STEM_LETTERS).map_or(self.joined.len(), |(at, _)| at)]
    }
}
