//! What the servers see of the firm, and what runs do to it.

use std::collections::HashMap;

use gridlock_book::{Entry, Side};
use gridlock_in_process::Slot;

use super::{Desk, SALE};
use crate::rows;

impl Desk {
    /// All that the next run could set off, in the order of the names.
    pub fn offer(&self) -> String {
        self.listed(|name| name != SALE)
    }

    /// Only B's bills.
    pub fn bills(&self) -> String {
        self.listed(|name| !name.contains(['>', '/']))
    }

    /// The euros that the next run could set off on one invoice.
    pub fn offered(&self, name: &str) -> u64 {
        self.slot(name).map_or(0, |slot| slot.open_cents / 100)
    }

    /// In how many days an invoice has its last run, if it takes part at all.
    pub fn days_left(&self, name: &str) -> Option<u16> {
        self.slot(name).map(|slot| slot.last_day.0 - self.cooperative.today().0)
    }

    /// The euros that all runs have set off on B's bills.
    pub fn bills_set_off(&self) -> u64 {
        let set_off = self.world.set_off.lock().unwrap();
        set_off.iter().filter(|(name, _)| !name.contains(['>', '/'])).map(|(_, euros)| euros).sum()
    }

    pub fn close(&self) {
        self.cooperative.close();
    }

    /// Publishes the run in progress with these setoffs, which must have been offered.
    pub fn publish(&self, setoffs: &str) {
        let wanted: HashMap<_, _> =
            rows::parse(setoffs).map(|row| (row.name(), row.euros.parse().unwrap())).collect();
        let total = self.publish_each(|name, _| wanted.get(name).copied().unwrap_or(0));
        assert_eq!(total, wanted.values().sum::<u64>(), "{setoffs} was not offered");
    }

    /// Publishes it with all bills set off that were offered.
    pub fn publish_all(&self) {
        self.publish_each(|name, euros| if name.starts_with('>') { 0 } else { euros });
    }

    pub fn night(&self, setoffs: &str) {
        self.close();
        self.publish(setoffs);
    }

    pub fn night_of_all(&self) {
        self.close();
        self.publish_all();
    }

    /// So many nights without a setoff.
    pub fn quiet_nights(&self, count: u32) {
        (0..count).for_each(|_| self.night(""));
    }

    fn publish_each(&self, euros_of: impl Fn(&str, u64) -> u64) -> u64 {
        let mut total = 0;
        self.cooperative.publish_with(|slots| {
            let setoff = |slot: &Slot| {
                let name = self.name_of(slot);
                let euros = euros_of(&name, slot.open_cents / 100);
                *self.world.set_off.lock().unwrap().entry(name).or_default() += euros;
                total += euros;
                (slot.key, euros * 100)
            };
            let mut setoffs: HashMap<_, _> = slots.iter().map(setoff).collect();
            let of_side = |side| {
                setoffs.iter().filter(|(key, _)| key.side == side).map(|(_, cents)| cents).sum::<u64>()
            };
            let mut lacking = of_side(Side::Payable) - of_side(Side::Receivable);
            for slot in slots.iter().filter(|slot| self.name_of(slot) == SALE) {
                setoffs.insert(slot.key, std::mem::take(&mut lacking));
            }
            assert_eq!(lacking, 0, "the two sides differ, and no sale makes up for that");
            setoffs
        });
        println!("a run sets off {total}");
        total
    }

    fn slot(&self, name: &str) -> Option<Slot> {
        self.cooperative.offer("A").into_iter().find(|slot| self.name_of(slot) == name)
    }

    fn listed(&self, is_wanted: impl Fn(&str) -> bool) -> String {
        let slots = self.cooperative.offer("A");
        let mut rows =
            Vec::from_iter(slots.iter().map(|slot| (self.name_of(slot), slot.open_cents as f64 / 100.0)));
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        rows.retain(|(name, _)| is_wanted(name));
        Vec::from_iter(rows.iter().map(|(name, euros)| format!("{name}={euros}"))).join(" ")
    }

    fn name_of(&self, Slot { key, .. }: &Slot) -> String {
        let entry = Entry {
            side: key.side,
            counterparty: key.counterparty,
            reference: key.reference,
            amount_cents: 0,
        };
        self.world.names.lock().unwrap().get(&entry).cloned().unwrap_or("unknown".into())
    }
}
