//! The attachments of a graph's nodes. Gates that have the same selection share it.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};

use crate::Selection;
use crate::gates::Attachment;
use crate::span::scattered;

pub(crate) struct Attachments {
    places: Vec<Shared>,
    vacant: Vec<u32>,
    /// The place of each selection, by its address.
    selections: HashMap<usize, u32, BuildHasherDefault<OfAddress>>,
}

#[derive(Default)]
struct OfAddress(u64);

impl Hasher for OfAddress {
    fn write_usize(&mut self, address: usize) {
        self.0 = scattered(address);
    }

    fn write(&mut self, _: &[u8]) {
        unreachable!("keys are addresses")
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

#[derive(Default)]
struct Shared {
    attachment: Option<Attachment>,
    users: u32,
    /// Where it was last listed, which may have been in another list.
    listed_as: u32,
}

impl Attachments {
    pub const fn new() -> Self {
        Self {
            places: Vec::new(),
            vacant: Vec::new(),
            selections: HashMap::with_hasher(BuildHasherDefault::new()),
        }
    }

    /// Returns its place.
    pub fn add(&mut self, attachment: Attachment) -> u32 {
        let place = self.vacant.pop().unwrap_or_else(|| {
            self.places.push(Shared::default());
            self.places.len() as u32 - 1
        });
        self.places[place as usize] = Shared { attachment: Some(attachment), users: 1, listed_as: 0 };
        place
    }

    #[inline]
    pub fn add_selection(&mut self, selection: &Selection) -> u32 {
        if let Some(&place) = self.selections.get(&selection.address()) {
            self.places[place as usize].users += 1;
            return place;
        }
        let place = self.add(Attachment::Selection(selection.clone()));
        self.selections.insert(selection.address(), place);
        place
    }

    pub fn get(&mut self, place: u32) -> &mut Attachment {
        self.places[place as usize].attachment.as_mut().expect("it lives as long as its users")
    }

    /// Takes one user off.
    #[inline]
    pub fn release(&mut self, place: u32) {
        let shared = &mut self.places[place as usize];
        shared.users -= 1;
        if shared.users == 0 {
            if let Some(Attachment::Selection(selection)) = shared.attachment.take() {
                self.selections.remove(&selection.address());
            }
            self.vacant.push(place);
        }
    }

    /// Adds a place to `list` unless it is there, and says where it is.
    #[inline]
    pub fn list(&mut self, place: u32, list: &mut Vec<u32>) -> u32 {
        let listed_as = &mut self.places[place as usize].listed_as;
        if list.get(*listed_as as usize) != Some(&place) {
            *listed_as = list.len() as u32;
            list.push(place);
        }
        *listed_as
    }

    #[cfg(test)]
    pub fn is_empty(&self) -> bool {
        self.vacant.len() == self.places.len() && self.selections.is_empty()
    }
}
