//! Evidence is news once. Two pieces that look alike are one only if nothing tells them apart.

use std::collections::{BTreeMap, HashMap, HashSet};

use serde::{Deserialize, Serialize};

use super::{Evidence, Sighting};

/// So many are remembered beyond those that the files have.
const MOST_SEEN: usize = 4096;

/// The evidence that has been taken and its files, oldest first. What is forgotten is news again, and then does not fit.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Seen {
    all: Vec<Taken>,
    /// So many at its end were in the last files that had any.
    present: usize,
}

impl From<Vec<Taken>> for Seen {
    fn from(all: Vec<Taken>) -> Self {
        Self { present: all.len(), all }
    }
}

/// One payment, note or file.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    /// Those that look alike share it.
    id: u32,
    /// How many of its parties were known. An entry is news again once its party is.
    parties: u32,
    /// At most one from each source.
    sightings: Vec<Sighting>,
}

impl Seen {
    /// Says of each whether it is news, and remembers them all.
    pub(super) fn note(&mut self, all: &[Evidence]) -> Vec<bool> {
        let parties_before = Vec::from_iter(self.all.iter().map(|it| it.parties));
        let mut places = HashMap::<u32, Vec<usize>>::new();
        self.all.iter().enumerate().for_each(|(place, it)| places.entry(it.id).or_default().push(place));
        let mut files = BTreeMap::<u64, u32>::new();
        all.iter().for_each(|it| *files.entry(it.file).or_default() += u32::from(it.partner.is_some()));

        // The files come last, since each stands for all its entries.
        let mut ranks = HashMap::new();
        let mut known_files = HashSet::new();
        for (&file, &parties) in &files {
            let id = !(file as u32);
            let place = self.place_of(places.entry(id).or_default(), id, Sighting::default());
            self.all[place].parties = parties.max(self.all[place].parties);
            known_files.extend((parties_before.get(place) >= Some(&parties)).then_some(file));
            ranks.insert(place, 2);
        }
        // One entry may stop several firms, and two files may have it.
        let mut taken = HashSet::new();
        let is_news = Vec::from_iter(all.iter().map(|it| {
            // One entry may be given for both sides.
            let id = it.id as u32 ^ it.side as u32;
            let place = self.place_of(places.entry(id).or_default(), id, it.sighting);
            ranks.entry(place).or_insert(1);
            let parties = u32::from(it.partner.is_some());
            self.all[place].parties = parties.max(self.all[place].parties);
            if known_files.contains(&it.file) || parties_before.get(place) >= Some(&parties) {
                return false;
            }
            taken.insert((place, it.partner))
        }));

        let mut ranked = Vec::from_iter(std::mem::take(&mut self.all).into_iter().enumerate());
        ranked.sort_by_cached_key(|(place, _)| ranks.get(place));
        let excess = ranked.len().saturating_sub(MOST_SEEN + ranks.len());
        self.present = if all.is_empty() { self.present } else { ranks.len() };
        self.all.extend(ranked.into_iter().skip(excess).map(|it| it.1));
        is_news
    }

    /// Which of those that look `alike` it is: the one with this sighting, else one that its source has not yet told of,
    /// else a new one.
    fn place_of(&mut self, alike: &mut Vec<usize>, id: u32, sighting: Sighting) -> usize {
        if let Some(&place) = alike.iter().find(|&&it| self.all[it].sightings.contains(&sighting)) {
            return place;
        }
        let is_untold = |&it: &usize| self.all[it].sightings.iter().all(|own| own.source != sighting.source);
        let place = alike.iter().copied().find(is_untold).unwrap_or(self.all.len());
        if place == self.all.len() {
            self.all.push(Taken { id, parties: 0, sightings: Vec::new() });
            alike.push(place);
        }
        self.all[place].sightings.push(sighting);
        place
    }

    /// Of that which the files no longer have. Says whether there was any.
    pub(crate) fn forget_half_of_what_has_gone(&mut self) -> bool {
        self.all.drain(..self.all.len().saturating_sub(self.present).div_ceil(2)).count() > 0
    }

    /// Says whether there was any.
    pub(super) fn forget_the_older_half(&mut self) -> bool {
        self.all.drain(..self.all.len().div_ceil(2)).count() > 0
    }
}
