//! Orders a program so that its trips and its bytes overlap.
//!
//! A layer's bytes must all arrive before the next can leave. Here gates leave in *flights* instead, of which several are
//! on their way at once. The program is played on a model of one member's link: whenever that is free, the gates with the
//! longest chain behind them leave (Hu, 1961). Those that can spare a trip go through kings, which halves their bytes.
//!
//! Only the order is kept, so no lane looks at a clock. `journal/trips/flights.md` has the trials behind the constants.

mod chains;

use std::cmp::Reverse;
use std::collections::{BTreeSet, BinaryHeap, VecDeque};

use self::chains::Chains;
use crate::fabric::Sharding;
use crate::gates::{Gates, Operation};
use crate::schedule::{Order, Step, with_linear_gates};
use crate::{Urgency, Way};

/// A flight is full once it takes the link for this part of a trip. Its first gates wait for its last.
const FLIGHTS_A_TRIP: u64 = 12;
/// What a lane's messages cost besides their contents, in bits.
const MESSAGE_BITS: u64 = 10_000;
/// A flight is not full before it has this many times that.
const FEWEST_MESSAGES_WORTH: u64 = 8;
/// No flight sends more to one member, even if one lane has all the rows.
const MOST_BITS_TO_A_PEER: u64 = 1 << 24;
/// No lane leaves more unread of what one peer has sent up to the lane's own step. The peer may be ahead by as much again.
pub const MOST_UNREAD_FLIGHT_BITS: u64 = 7 * MOST_BITS_TO_A_PEER / 2;

/// The order, and the urgency of each step. There is none if a gate is too long for a flight.
pub(crate) fn in_flights(gates: &Gates, sharding: Sharding, trip_bits: u64) -> Option<(Order, Vec<Urgency>)> {
    if gates.iter().any(|gate| gate.operation.is_sent() && u64::from(gate.size) > 5 * MOST_BITS_TO_A_PEER) {
        return None;
    }
    let chains = &Chains::new(gates, sharding, trip_bits);
    let mut play = Play::new(chains);
    while play.load_the_link() {}
    play.read_through(usize::MAX);
    let with_linear = play.urgencies.iter().flat_map(|&chain| [0, chain]).chain([0]);
    let urgencies = with_linear.map(|chain| Urgency::of_trips(chain as f64 / chains.trip as f64));
    Some((with_linear_gates(gates, &play.steps), urgencies.collect()))
}

/// What waits for the link, other than gates. Flights go by their numbers.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Load {
    Batch { register: Reverse<u32>, trips_made: u64 },
    Answers(Reverse<usize>),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Arrival {
    Batch { register: u32, trips_made: u64 },
    AtKings(usize),
    Results(usize),
}

struct Flight {
    gates: Vec<u32>,
    way: Way,
    /// The least time from its results to the program's end.
    chain: u64,
    /// The number of its latest message, and whether that has the results.
    message: usize,
    is_last_message: bool,
}

struct Play<'a> {
    chains: &'a Chains<'a>,
    /// By register, how many operands are still to come, and how many messages the lane must have read for it.
    missing: Vec<u8>,
    needs: Vec<usize>,
    /// When the link is free, and the earliest that the program can still end.
    now: u64,
    end: u64,
    /// Each with the least time from when it leaves to the end.
    ready: BTreeSet<(u64, Reverse<u32>)>,
    loads: BinaryHeap<(u64, Load)>,
    arrivals: BinaryHeap<Reverse<(u64, Arrival)>>,
    flights: Vec<Flight>,
    messages: usize,
    /// The flights whose latest messages are unread, the oldest first, and the most that those hold from one peer.
    unread: VecDeque<(usize, u64)>,
    unread_bits: u64,
    steps: Vec<(Step, Vec<u32>)>,
    urgencies: Vec<u64>,
}

impl<'a> Play<'a> {
    fn new(chains: &'a Chains) -> Self {
        let gates = chains.gates;
        let missing = Vec::from_iter(gates.iter().map(|gate| gates.operands(gate).len() as u8));
        let inputs = Vec::from_iter((0..gates.len() as u32).filter(|&it| missing[it as usize] == 0));
        let mut play = Self {
            chains,
            missing,
            needs: vec![0; gates.len()],
            now: 0,
            end: 0,
            ready: BTreeSet::new(),
            loads: BinaryHeap::new(),
            arrivals: BinaryHeap::new(),
            flights: Vec::new(),
            messages: 0,
            unread: VecDeque::new(),
            unread_bits: 0,
            steps: Vec::new(),
            urgencies: Vec::new(),
        };
        play.finish(inputs);
        play
    }

    /// These registers are there now, and so is all that follows from them without a message.
    fn finish(&mut self, mut done: Vec<u32>) {
        let chains = self.chains;
        while let Some(register) = done.pop() {
            for &reader in chains.readers(register) {
                let place = reader as usize;
                self.needs[place] = self.needs[place].max(self.needs[register as usize]);
                self.missing[place] -= 1;
                match chains.operation(reader) {
                    _ if self.missing[place] > 0 => {}
                    Operation::Sum | Operation::Tell => {
                        _ = self.ready.insert((chains.from(reader), Reverse(reader)))
                    }
                    Operation::ColumnBatch => self.queue_batch(reader, 0),
                    _ => done.push(reader),
                }
            }
        }
    }

    fn queue_batch(&mut self, batch: u32, trips_made: u64) {
        let chain = self.chains.of_a_batch(batch, self.chains.pass(batch).0 - trips_made);
        self.loads.push((chain, Load::Batch { register: Reverse(batch), trips_made }));
    }

    /// Takes in what has arrived, and sends what is most urgent. False once nothing is left.
    fn load_the_link(&mut self) -> bool {
        while let Some(&Reverse((time, _))) = self.arrivals.peek()
            && (time <= self.now || self.ready.is_empty() && self.loads.is_empty())
            && let Some(Reverse((_, arrival))) = self.arrivals.pop()
        {
            self.now = self.now.max(time);
            self.arrive(arrival);
        }
        let (of_gates, of_loads) = (self.ready.last().map(|it| it.0), self.loads.peek().map(|it| it.0));
        let Some(chain) = of_gates.max(of_loads) else { return false };
        self.end = self.end.max(self.now + chain);
        match (of_loads >= of_gates).then(|| self.loads.pop()).flatten() {
            None => self.send(chain),
            Some((_, Load::Batch { register: Reverse(batch), trips_made })) => {
                self.pass_on(batch, trips_made)
            }
            // It was answered already, since a later message was needed.
            Some((_, Load::Answers(Reverse(number)))) if self.flights[number].is_last_message => {}
            Some((_, Load::Answers(Reverse(number)))) => self.read_through(self.flights[number].message),
        }
        true
    }

    fn arrive(&mut self, arrival: Arrival) {
        match arrival {
            Arrival::Batch { register, trips_made } if trips_made < self.chains.pass(register).0 => {
                self.queue_batch(register, trips_made)
            }
            Arrival::Batch { register, .. } => self.finish(vec![register]),
            Arrival::AtKings(number) => self
                .loads
                .push((self.flights[number].chain + self.chains.trip, Load::Answers(Reverse(number)))),
            Arrival::Results(number) => {
                let Flight { ref gates, message, .. } = self.flights[number];
                gates.iter().for_each(|&gate| self.needs[gate as usize] = message);
                self.finish(gates.clone());
            }
        }
    }

    fn pass_on(&mut self, batch: u32, trips_made: u64) {
        if trips_made == 0 {
            self.read_through(self.needs[batch as usize]);
            self.push(Step::Depart, vec![batch], self.chains.after(batch));
        }
        // One that is only relayed is given a trip too, if there are other lanes, since those may be behind.
        let arrival = Arrival::Batch { register: batch, trips_made: trips_made + 1 };
        let is_local = self.chains.lanes == 1 && self.chains.pass(batch).0 == 0;
        let delay = if is_local { 0 } else { self.chains.hand_over(batch) };
        self.carry(self.chains.pass(batch).1 + MESSAGE_BITS, delay, arrival);
    }

    fn carry(&mut self, bits: u64, delay: u64, arrival: Arrival) {
        self.now += bits;
        self.arrivals.push(Reverse((self.now + delay, arrival)));
    }

    /// Whether what has this `chain` behind it can take one more trip, and half of one to spare.
    fn can_wait(&self, chain: u64) -> bool {
        self.now + chain + 3 * self.chains.trip / 2 <= self.end
    }

    /// Whether the gates that are about as urgent as this `chain` are so many that kings save them more than they cost.
    fn is_crowded(&self, chain: u64) -> bool {
        let (trip, mut bits) = (self.chains.trip, 0);
        self.ready.iter().rev().take_while(|(other, _)| other + trip >= chain).any(|&(_, Reverse(gate))| {
            bits += self.chains.parts(gate, Way::Direct);
            4 * bits >= 5 * trip || bits > MOST_BITS_TO_A_PEER
        })
    }

    /// Sends the most urgent gates. The first has this `chain`.
    fn send(&mut self, chain: u64) {
        let chains = self.chains;
        let way =
            if self.can_wait(chain) || self.is_crowded(chain) { Way::ThroughKings } else { Way::Direct };
        let full = (chains.trip / FLIGHTS_A_TRIP).max(FEWEST_MESSAGES_WORTH * MESSAGE_BITS * chains.lanes);
        let (mut gates, mut bits) = (Vec::new(), 0);
        while let Some(&(chain, Reverse(gate))) = self.ready.last() {
            let with_it = bits + chains.parts(gate, way);
            let is_full = bits >= full || with_it > 4 * MOST_BITS_TO_A_PEER;
            if !gates.is_empty() && (is_full || way == Way::Direct && self.can_wait(chain)) {
                break;
            }
            self.ready.pop_last();
            gates.push(gate);
            bits = with_it;
        }
        self.read_through(gates.iter().map(|&gate| self.needs[gate as usize]).max().unwrap_or(0));
        while self.unread_bits > 2 * MOST_BITS_TO_A_PEER {
            self.read();
        }
        self.push(Step::Send(way), gates.clone(), chain);
        let (chain, is_last_message) = (chains.after(gates[0]), way == Way::Direct);
        self.flights.push(Flight { gates, way, chain, message: 0, is_last_message });
        self.post(self.flights.len() - 1, bits);
    }

    /// A flight's next message, in which a member sends so many `bits` in all.
    fn post(&mut self, number: usize, bits: u64) {
        self.messages += 1;
        let flight = &mut self.flights[number];
        flight.message = self.messages;
        let to_a_peer = flight.gates.iter().map(|&gate| self.chains.parts(gate, flight.way)).sum::<u64>() / 4
            + MESSAGE_BITS;
        self.unread.push_back((number, to_a_peer));
        self.unread_bits += to_a_peer;
        assert!(self.unread_bits <= MOST_UNREAD_FLIGHT_BITS, "members could all wait for room to send");
        let arrival =
            if flight.is_last_message { Arrival::Results(number) } else { Arrival::AtKings(number) };
        self.carry(bits + MESSAGE_BITS * self.chains.lanes, self.chains.trip, arrival);
    }

    /// Messages are read in order, and not before one is needed.
    fn read_through(&mut self, message: usize) {
        while self.unread.front().is_some_and(|&(number, _)| self.flights[number].message <= message) {
            self.read();
        }
    }

    fn read(&mut self) {
        let (number, bits) = self.unread.pop_front().expect("a message is unread");
        self.unread_bits -= bits;
        let Flight { ref gates, chain, is_last_message, .. } = self.flights[number];
        if is_last_message {
            return self.push(Step::Receive, gates.clone(), chain);
        }
        let bits = gates.iter().map(|&gate| self.chains.answers(gate)).sum();
        self.flights[number].is_last_message = true;
        // Its urgency is given as for the parts.
        self.push(Step::Answer, Vec::new(), chain + 2 * self.chains.trip);
        self.post(number, bits);
    }

    fn push(&mut self, step: Step, registers: Vec<u32>, chain: u64) {
        self.steps.push((step, registers));
        self.urgencies.push(chain);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TRIP: u64 = 1 << 20;

    /// The steps that send or read, for a chain of so many gates beside some `others` that nothing waits for.
    fn steps(chain: usize, others: &[u32], trip_bits: u64) -> Option<Vec<(Step, Vec<u32>)>> {
        let mut gates = Gates::default();
        let input = gates.push(Operation::Known, 0, 0, []);
        (0..chain).fold(input, |last, _| gates.push(Operation::Sum, 64, 0, [last, last]));
        others.iter().for_each(|&size| _ = gates.push(Operation::Sum, size, 0, [input, input]));
        let (order, _) = in_flights(
            &gates,
            Sharding { shards: 1, lanes: 1, pairs_layers: true, trip_bits: None },
            trip_bits,
        )?;
        Some(
            order
                .iter()
                .filter(|(step, _)| *step != Step::Linear)
                .map(|(step, it)| (step, it.into()))
                .collect(),
        )
    }

    #[test]
    fn a_chain_takes_one_trip_a_gate_while_the_others_go_through_kings() {
        let (direct, kings) = (Step::Send(Way::Direct), Step::Send(Way::ThroughKings));
        let expected = [
            (direct, vec![1]),
            (kings, vec![5]),
            (Step::Receive, vec![1]),
            (direct, vec![2]),
            (Step::Answer, vec![]),
            (Step::Receive, vec![2]),
            (direct, vec![3]),
            (Step::Receive, vec![5]),
            (Step::Receive, vec![3]),
            (direct, vec![4]),
            (Step::Receive, vec![4]),
        ];
        assert!(steps(4, &[100_000], TRIP).unwrap() == expected);
    }

    #[test]
    fn however_long_a_trip_is_few_of_the_widest_gates_are_on_their_way() {
        let widest = 5 * MOST_BITS_TO_A_PEER as u32;
        assert!(steps(0, &[widest + 1], TRIP).is_none());
        for (size, trip_bits) in
            [widest, widest / 7, widest / 13].into_iter().flat_map(|it| [(it, 1), (it, 1 << 40)])
        {
            let mut unread = 0;
            for (step, gates) in steps(3, &[size; 40], trip_bits).unwrap() {
                let bits = gates.iter().filter(|&&gate| gate > 3).count() as u64 * u64::from(size);
                match step {
                    Step::Send(_) => unread += bits,
                    Step::Receive => unread -= bits,
                    _ => {}
                }
                assert!(unread / 5 <= MOST_UNREAD_FLIGHT_BITS);
            }
            assert_eq!(unread, 0);
        }
    }
}
