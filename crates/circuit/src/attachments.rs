//! The attachments of a graph's nodes. Gates that are recorded one after another mostly have the same selection, and
//! then share it.

use crate::Selection;
use crate::gates::Attachment;

pub(crate) struct Attachments {
    places: Vec<Shared>,
    vacant: Vec<u32>,
    /// The places of the latest selections, which may hold something else by now.
    recent: [u32; 4],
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
        Self { places: Vec::new(), vacant: Vec::new(), recent: [0; 4] }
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
        for place in self.recent {
            if let Some(Shared { attachment: Some(Attachment::Selection(held)), users, .. }) =
                self.places.get_mut(place as usize)
                && held.is(selection)
            {
                *users += 1;
                return place;
            }
        }
        let [first, second, third, _] = self.recent;
        self.recent = [self.add(Attachment::Selection(selection.clone())), first, second, third];
        self.recent[0]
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
            shared.attachment = None;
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
        self.vacant.len() == self.places.len()
    }
}
