//! Whose rows stand under a heading. A customer's heading may have those of its projects under it.

use std::collections::{HashMap, HashSet};

use super::outline::Outline;
use super::sides::side_of_label;
use super::wording::is_only_plain_words;
use crate::Settings;
use crate::settings::key;

pub(super) struct Headings<'a> {
    outline: &'a Outline<'a>,
    /// By [`key`]. `None` is not a member.
    contacts: HashMap<String, Option<&'a str>>,
    /// For each group, whether its heading may be a contact's name, and not a side, an age or a region.
    is_name: Vec<bool>,
    /// In a package's own report, the outermost heading is the contact.
    is_known_report: bool,
}

impl<'a> Headings<'a> {
    pub fn new(outline: &'a Outline<'a>, settings: &'a Settings, is_known_report: bool) -> Self {
        let contacts = settings.contacts.iter().map(|(name, id)| (key(name), id.as_deref())).collect();
        let mut headings = Self { outline, contacts, is_name: Vec::new(), is_known_report };
        let regions = headings.regions();
        let is_name = |(at, heading): (usize, &str)| {
            let is_label = side_of_label(heading).is_some() || is_only_plain_words(heading);
            headings.id(heading).is_some()
                || !(regions.contains(&at) || (is_label && !headings.is_contact(heading)))
        };
        headings.is_name = outline.groups.iter().map(|it| it.heading).enumerate().map(is_name).collect();
        headings
    }

    pub fn is_contact(&self, name: &str) -> bool {
        self.contacts.contains_key(&key(name))
    }

    fn id(&self, name: &str) -> Option<&'a str> {
        *self.contacts.get(&key(name))?
    }

    /// The groups that have several known firms under them. A name that is under two headings is a project's.
    fn regions(&self) -> HashSet<usize> {
        let nested = || self.outline.groups.iter().filter_map(|it| Some((it.parent?, it.heading)));
        let mut parents = HashMap::<_, HashSet<_>>::new();
        for (parent, heading) in nested() {
            parents.entry(key(heading)).or_default().insert(self.outline.groups[parent].heading);
        }
        let mut ids = HashMap::<_, HashSet<_>>::new();
        for (parent, heading) in nested().filter(|(_, heading)| parents[&key(heading)].len() == 1) {
            ids.entry(parent).or_default().extend(self.id(heading));
        }
        ids.into_iter().filter(|(_, ids)| ids.len() > 1).map(|(parent, _)| parent).collect()
    }

    /// The contact of a row that has no column for it. Where the headings over it leave a doubt, it is all of them,
    /// as `Hotel: Kitchen`, so that the firm is asked about just that.
    pub fn contact_over(&self, row: usize) -> String {
        let groups = &self.outline.groups;
        let mut path = Vec::from_iter(self.outline.groups_from(self.outline.innermost[row]));
        path.reverse();
        let from_outermost = &path[path.iter().take_while(|&&group| !self.is_name[group]).count()..];
        let names = Vec::from_iter(
            from_outermost.iter().filter(|&&it| self.is_name[it]).map(|&it| groups[it].heading),
        );
        let whole = names.join(": ");
        let [outermost, inner @ ..] = &names[..] else { return whole };

        let id = self.id(outermost);
        let is_sure = from_outermost[1..].iter().all(|&group| groups[group].is_surely_within);
        let agrees = |name: &&str| match self.contacts.get(&key(name)) {
            Some(own) => *own == id,
            None => is_sure,
        };
        let is_outermost = (id.is_some() || self.is_known_report) && inner.iter().all(agrees);
        if is_outermost && !self.is_contact(&whole) { (*outermost).to_owned() } else { whole }
    }

    /// The contact of a row that has a name of its own. Under another firm's heading, that may be a project's.
    pub fn contact_named(&self, row: usize, name: &str) -> String {
        let headings =
            self.outline.groups_from(self.outline.innermost[row]).map(|it| self.outline.groups[it].heading);
        let is_another =
            |heading: &&str| self.id(heading).zip(self.id(name)).is_some_and(|(one, other)| one != other);
        match headings.take_while(|heading| key(heading) != key(name)).find(is_another) {
            Some(heading) => format!("{heading}: {name}"),
            None => name.to_owned(),
        }
    }
}
