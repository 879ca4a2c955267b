//! The operators' further machines. Each runs the real worker, with the [`Mixer`] as its circuit.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};

use gridlock_circuit::Fabric;
use gridlock_clearing::{Error, Job};
use gridlock_platform::sync::Mutex;
use gridlock_platform::thread;
use gridlock_protocol::{Charter, SERVERS, SecretKey, ServerId, Terms};
use gridlock_runner::{Circuit, Middleware, Start, serve_as_worker_on};

use super::circuit::Mixer;
use super::network::{Endpoint, Port, Power};
use crate::os;
use crate::world::World;

/// One machine of one operator.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Place {
    pub operator: ServerId,
    /// The server is 0.
    pub machine: usize,
}

/// What can be wrong with a worker. Healing the world does not end it.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Defect {
    Off,
    Paused,
    CutOff,
    CutFromOtherOperators,
    CutFromItsServer,
    /// From its operator's other workers, which its server can learn only from failed attempts.
    CutFromItsSiblings,
    /// From the other operators' workers, although it and every server reach each other.
    CutFromItsCounterparts,
    /// From the workers of this one operator.
    CutFromWorkersOf(ServerId),
    /// Its calls to the other operators' workers succeed, and then the first long message holds up each stream.
    LosesLargePackets,
}

#[derive(Default)]
pub struct Workers {
    counts: OnceLock<[usize; SERVERS]>,
    running: Mutex<BTreeMap<Place, Arc<Worker>>>,
    defects: Mutex<BTreeMap<Place, Defect>>,
    /// How many shards they have begun from the input.
    pub begun: AtomicUsize,
    /// And how many from a checkpoint.
    pub resumed: AtomicUsize,
    /// How often one has stopped to clear its memory.
    pub fresh_starts: AtomicUsize,
}

/// One incarnation.
struct Worker {
    world: Arc<World>,
    power: Arc<Power>,
    is_paused: Arc<AtomicBool>,
    /// It has a new one for each charter.
    endpoint: Mutex<Option<Arc<Endpoint>>>,
}

impl Place {
    pub fn of_server(operator: ServerId) -> Self {
        Self { operator, machine: 0 }
    }

    pub fn address(self) -> String {
        format!("worker-{}.operator-{}:7402", self.machine, self.operator)
    }
}

impl Defect {
    /// Those that a seeded trial draws from.
    pub const EACH: [Self; 6] = [
        Self::Off,
        Self::Paused,
        Self::CutOff,
        Self::CutFromOtherOperators,
        Self::CutFromItsServer,
        Self::CutFromItsSiblings,
    ];
}

impl Workers {
    /// Gives each operator so many, before any server starts.
    pub fn add(&self, counts: [usize; SERVERS]) {
        self.counts.set(counts).unwrap();
    }

    pub fn of(&self, operator: ServerId) -> impl Iterator<Item = Place> {
        let count = self.counts.get().map_or(0, |counts| counts[operator.index()]);
        (1..=count).map(move |machine| Place { operator, machine })
    }

    pub fn all(&self) -> impl Iterator<Item = Place> {
        ServerId::ALL.into_iter().flat_map(|operator| self.of(operator))
    }

    /// Starts those that are neither running nor [off](Defect::Off), once their charter lists their key.
    pub fn start_all(&self, world: &Arc<World>) {
        let is_due = |place: &Place| {
            !self.running.lock().contains_key(place) && self.defect(*place) != Some(Defect::Off)
        };
        for place in self.all().filter(is_due) {
            let (key, charter) = world.key_and_charter(place.operator);
            if charter.server_with(&key.public()).is_some() {
                let worker = Arc::new(Worker {
                    world: world.clone(),
                    power: Arc::default(),
                    is_paused: Arc::default(),
                    endpoint: Mutex::default(),
                });
                self.running.lock().insert(place, worker.clone());
                thread::spawn("worker", move || worker.run(place, &key, charter)).unwrap();
            }
        }
    }

    /// Cuts a worker's power.
    pub fn crash(&self, place: Place) {
        self.set_paused(place, false);
        self.running.lock().remove(&place).inspect(|worker| worker.power.cut());
    }

    pub fn damage(&self, place: Place, defect: Defect) {
        self.defects.lock().insert(place, defect);
        self.set_paused(place, defect == Defect::Paused);
        if defect == Defect::Off {
            self.crash(place);
        }
    }

    pub fn mend(&self, world: &Arc<World>, place: Place) {
        self.defects.lock().remove(&place);
        self.set_paused(place, false);
        self.start_all(world);
    }

    /// Whether a defect of the first keeps the two apart.
    pub(super) fn is_cut(&self, from: Place, to: Place) -> bool {
        match self.defect(from) {
            None | Some(Defect::Off | Defect::Paused | Defect::LosesLargePackets) => false,
            Some(Defect::CutOff) => true,
            Some(Defect::CutFromOtherOperators) => to.operator != from.operator,
            Some(Defect::CutFromItsServer) => to == Place::of_server(from.operator),
            Some(Defect::CutFromItsSiblings) => to.operator == from.operator && to.machine > 0,
            Some(Defect::CutFromItsCounterparts) => to.operator != from.operator && to.machine > 0,
            Some(Defect::CutFromWorkersOf(operator)) => to.operator == operator && to.machine > 0,
        }
    }

    pub(super) fn loses_large_packets(&self, from: Place, to: Place) -> bool {
        self.defect(from) == Some(Defect::LosesLargePackets) && to.operator != from.operator && to.machine > 0
    }

    pub(super) fn endpoint(&self, place: Place) -> Option<Arc<Endpoint>> {
        self.running.lock().get(&place)?.endpoint.lock().clone()
    }

    fn set_paused(&self, place: Place, is_paused: bool) {
        self.running.lock().get(&place).inspect(|worker| worker.is_paused.store(is_paused, Relaxed));
    }

    pub(super) fn is_paused(&self, place: Place) -> bool {
        self.running.lock().get(&place).is_some_and(|worker| worker.is_paused.load(Relaxed))
    }

    fn defect(&self, place: Place) -> Option<Defect> {
        self.defects.lock().get(&place).copied()
    }
}

impl Worker {
    /// What the real process does: it starts again whenever its server names other operators.
    fn run(self: Arc<Self>, place: Place, key: &SecretKey, mut charter: Arc<Charter>) {
        os::pause_while(self.is_paused.clone());
        while self.power.is_on() {
            let endpoint =
                Endpoint::new(self.world.clone(), place, charter.clone(), None, self.power.clone());
            *self.endpoint.lock() = Some(endpoint.clone());
            let port = Box::new(Port(endpoint.clone()));
            let operators = serve_as_worker_on(charter.clone(), key, port, self.clone(), || 0).unwrap();
            endpoint.close();
            let is_afresh = self.power.is_on() && operators == charter.terms().operators;
            self.world.workers.fresh_starts.fetch_add(is_afresh.into(), Relaxed);
            charter = Charter::new(Terms { operators, ..charter.terms().clone() }).unwrap().into();
        }
    }
}

impl Middleware for Worker {
    fn circuit(&self, fabric: &Fabric, job: &Job, start: Start) -> Result<Box<dyn Circuit>, Error> {
        let Workers { begun, resumed, .. } = &self.world.workers;
        if matches!(start, Start::Input(_)) { begun } else { resumed }.fetch_add(1, Relaxed);
        Ok(Box::new(Mixer::new(fabric, job, start)?))
    }
}
