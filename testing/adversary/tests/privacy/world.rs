//! A record, sorted into what the test knows, and what each server ever had.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_adversary::tap::{Observation, Source};
use gridlock_protocol::{BookHeader, Publication, Request, RunId, SERVERS, ServerId, decode};
use gridlock_rules::run::Servers;
use gridlock_sharing::{HeldSeeds, Label, Pair, Seeds};

use crate::economy::FIRMS;
use crate::nights::Record;

/// Secrets are known by their first 8 bytes, so that a part of one is found too.
pub type Mark = u64;

pub fn mark(secret: &[u8]) -> Mark {
    u64::from_le_bytes(secret[..8].try_into().unwrap())
}

/// Where a server had something.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Place {
    Client,
    Peer,
    RunPort,
    Disk,
}

/// A blob, and the masks that it is under.
#[derive(Clone)]
pub struct Sealed {
    /// The same in every world.
    pub name: String,
    pub blob: Vec<u8>,
    pub masks: Vec<(Label, Seeds)>,
}

/// One member's time in one committee.
#[derive(Default)]
pub struct Membership {
    /// How many messages came from each sender, of each step and length.
    pub messages: BTreeMap<(ServerId, u8, usize), usize>,
    pub contributions: Vec<(ServerId, Mark)>,
    pub opened: Vec<Vec<u64>>,
}

pub struct World {
    /// All that was ever sealed. What was sealed twice is here twice.
    pub sealed: Vec<Sealed>,
    /// The seeds of the release pads of the published results.
    pub released: BTreeSet<Mark>,
    /// The firms' amounts and references.
    pub figures: BTreeSet<Mark>,
    pub memberships: [Vec<Membership>; SERVERS],
    /// The lengths of the requests that brought books.
    pub deposit_bytes: BTreeSet<usize>,
    /// Every seed, contribution and figure that each server had, and where.
    pub finds: [BTreeSet<(Mark, Place)>; SERVERS],
    pub searched_bytes: usize,
    pub cleared_cents: Vec<u64>,
}

impl World {
    pub fn of(record: &Record) -> Self {
        let entries = (0..FIRMS).flat_map(|firm| record.economy.entries(firm));
        let book = |(book, seeds): &(gridlock_client::SealedBook, Seeds)| Sealed {
            name: format!("book {} of {:?}", book.header().sequence, book.header().firm),
            blob: book.deposit(ServerId::ALL[0]).body.blob.clone(),
            masks: vec![(BookHeader::blob_label(), seeds.clone())],
        };
        let deposit = |observation: &Observation| match observation {
            Observation::Heard { source: Source::Client, bytes } => {
                matches!(decode(bytes), Ok(Request::Save(_))).then_some(bytes.len())
            }
            _ => None,
        };
        let mut world = Self {
            sealed: record.books.iter().map(book).collect(),
            released: record.released.iter().flat_map(marks).collect(),
            figures: entries.flat_map(|entry| [entry.amount_cents, entry.reference.0]).collect(),
            memberships: record.observations.each_ref().map(|observations| memberships(observations)),
            deposit_bytes: record.observations.iter().flatten().filter_map(deposit).collect(),
            finds: Default::default(),
            searched_bytes: 0,
            cleared_cents: record.cleared_cents.clone(),
        };
        world.add_what_committees_sealed(record);
        world.search(record);
        world
    }

    /// Who ever had this.
    pub fn holders(&self, mark: Mark) -> Servers {
        ServerId::ALL.into_iter().filter(|&server| self.places(server, mark).next().is_some()).collect()
    }

    pub fn places(&self, server: ServerId, mark: Mark) -> impl Iterator<Item = Place> {
        self.finds[server.index()].range((mark, Place::Client)..=(mark, Place::Disk)).map(|&(_, place)| place)
    }

    /// Each member tells of each sealing, with its 15 seeds. A blob that one member tells of twice was
    /// sealed twice.
    fn add_what_committees_sealed(&mut self, record: &Record) {
        let mut sealings = Vec::<((&[u8], usize), Vec<&Observation>)>::new();
        for observations in &record.observations {
            let mut times = HashMap::new();
            for observation in observations {
                let (Observation::Part { blob, .. } | Observation::Result { slices: (blob, _), .. }) =
                    observation
                else {
                    continue;
                };
                // A part of a few bits is no evidence, and equals others by chance.
                if blob.len() < 16 {
                    continue;
                }
                let key = (&blob[..], *times.entry(blob).and_modify(|times| *times += 1).or_insert(0));
                match sealings.iter_mut().find(|(known, _)| *known == key) {
                    Some((_, reports)) => reports.push(observation),
                    None => sealings.push((key, vec![observation])),
                }
            }
        }
        for (_, reports) in sealings {
            // A committee that timed out on a busy machine may have left too few witnesses.
            self.sealed.extend(piece_together(record, &reports).into_iter().flatten());
        }
    }

    fn search(&mut self, record: &Record) {
        let seeds = self.sealed.iter().flat_map(|sealed| &sealed.masks).flat_map(|(_, seeds)| marks(seeds));
        let contributions =
            self.memberships.iter().flatten().flat_map(|membership| &membership.contributions);
        let wanted: BTreeSet<Mark> =
            seeds.chain(contributions.map(|&(_, mark)| mark)).chain(self.figures.clone()).collect();
        let mut may_be_wanted = vec![false; 1 << 20];
        let sieve = |mark: Mark| mark as usize % (1 << 20);
        wanted.iter().for_each(|&mark| may_be_wanted[sieve(mark)] = true);
        for server in ServerId::ALL {
            let streams = streams(&record.observations[server.index()]);
            let disk = (Place::Disk, &record.disks[server.index()]);
            for (place, bytes) in streams.iter().map(|(&source, bytes)| (place(source), bytes)).chain([disk])
            {
                let found =
                    bytes.windows(8).map(mark).filter(|&it| may_be_wanted[sieve(it)] && wanted.contains(&it));
                self.finds[server.index()].extend(found.map(|mark| (mark, place)));
                self.searched_bytes += bytes.len();
            }
        }
    }
}

pub fn marks(seeds: &Seeds) -> impl Iterator<Item = Mark> {
    Pair::all().map(|pair| mark(seeds.expose(pair)))
}

fn piece_together(record: &Record, reports: &[&Observation]) -> Option<Vec<Sealed>> {
    let seeds = |pick: usize| {
        let held = |observation: &&Observation| -> Box<HeldSeeds> {
            match observation {
                Observation::Part { seeds, .. } => seeds.clone(),
                Observation::Result { slices, audit, .. } => [slices, audit][pick].1.clone(),
                _ => unreachable!(),
            }
        };
        let held: Vec<_> = reports.iter().map(held).collect();
        Seeds::collect(|pair| held.iter().find_map(|held| held.get(pair)).cloned())
    };
    match reports[0] {
        Observation::Part { name, label, blob, .. } => Some(vec![Sealed {
            name: format!("part {name}"),
            blob: blob.clone(),
            masks: vec![(*label, seeds(0)?)],
        }]),
        Observation::Result { run, attempt, slices, audit } => {
            let mut sealed = statements(record, *run, &attempt.0, &slices.0, &seeds(0)?);
            let masks = vec![(Publication::audit_label(&attempt.0), seeds(1)?)];
            sealed.push(Sealed { name: format!("audit {run}"), blob: audit.0.clone(), masks });
            Some(sealed)
        }
        _ => unreachable!(),
    }
}

/// The slices lie in order of tag. In the script, a firm's book number `n` is for run `n`.
fn statements(
    record: &Record,
    run: RunId,
    attempt: &[u8; 32],
    mut slices: &[u8],
    release: &Seeds,
) -> Vec<Sealed> {
    let in_force = record.books.iter().filter(|(book, _)| book.header().sequence <= run.0);
    let by_firm: BTreeMap<_, _> = in_force.map(|(book, seeds)| (book.header().firm, (book, seeds))).collect();
    let statement = |(firm, (book, seeds)): (_, (&gridlock_client::SealedBook, &Seeds))| Sealed {
        name: format!("statement {run} of {firm:?}"),
        blob: slices.split_off(..book.header().shape.statement_bytes()).unwrap().into(),
        masks: vec![
            (Publication::statement_label(attempt), seeds.clone()),
            (Publication::release_label(attempt, firm), release.clone()),
        ],
    };
    by_firm.into_iter().map(statement).collect()
}

fn memberships(observations: &[Observation]) -> Vec<Membership> {
    let mut memberships = Vec::new();
    for observation in observations {
        match (observation, memberships.last_mut()) {
            (Observation::Joined, _) => memberships.push(Membership::default()),
            (&Observation::Message { from, code, bytes }, Some(membership)) => {
                *membership.messages.entry((from, code, bytes)).or_default() += 1;
            }
            (Observation::Contribution { from, secret }, Some(membership)) => {
                membership.contributions.extend(secret.chunks(32).map(|secret| (*from, mark(secret))));
            }
            (Observation::Opened(words), Some(membership)) => membership.opened.push(words.clone()),
            _ => {}
        }
    }
    memberships
}

/// All that came from each source, end to end.
fn streams(observations: &[Observation]) -> BTreeMap<Source, Vec<u8>> {
    let mut streams = BTreeMap::<_, Vec<u8>>::new();
    for observation in observations {
        if let Observation::Heard { source, bytes } = observation {
            streams.entry(*source).or_default().extend(bytes);
        }
    }
    streams
}

fn place(source: Source) -> Place {
    match source {
        Source::Client => Place::Client,
        Source::Peer => Place::Peer,
        Source::RunPort(_) => Place::RunPort,
    }
}
