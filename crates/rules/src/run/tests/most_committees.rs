//! How many committees two servers can spoil, by trying everything that they can do at every turn.
//!
//! A false name in a failed check is only a hint, which breaks ties. All of those are tried for one liar.
//! With a second faulty server they are too many.

use std::collections::{BTreeMap, HashMap};

use gridlock_protocol::{RunId, encode};
use gridlock_sharing::ServerId;

use crate::run::{
    AbortedAttempt, Lot, RunFault, Servers, committees::Committees, evidence::Evidence,
    suspicions::Suspicions,
};

/// A way to end a committee.
#[derive(Clone, Copy)]
enum Move {
    /// A member complains. It is a liar, or one that a liar has wronged.
    Complaint(ServerId, super::Complaint),
    /// It sends slowly, and nobody can tell who.
    SendSlowly,
}

/// A server that fails once, at the worst moment.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Mortal {
    Alive(ServerId),
    /// It will miss a selection at least.
    Dying(ServerId),
    Dead(ServerId),
    /// It will fail, and be back before the selection ends. Nothing tells that from a lie.
    Fickle(ServerId),
    None,
}

struct Search {
    liars: Servers,
    /// What a liar can do in a committee.
    moves: fn(ServerId, Servers) -> Vec<Move>,
    known: HashMap<(Vec<u8>, Mortal), u32>,
}

fn first_night() -> Committees {
    Committees::new(Evidence::new(RunId::FIRST, Suspicions::default()), BTreeMap::new())
}

/// Unless two servers are far, no committee but the honest one is ever selected twice.
const MOST: u32 = 20;

impl Search {
    /// From a selection on. Liars answer it or not, and the mortal may die before it, or come back.
    fn worst(&mut self, committees: &Committees, mortal: Mortal) -> u32 {
        let key = (encode(committees), mortal);
        if let Some(&worst) = self.known.get(&key) {
            return worst;
        }
        let fates = match mortal {
            Mortal::Alive(server) => vec![mortal, Mortal::Dead(server)],
            Mortal::Dead(_) => vec![mortal, Mortal::None],
            Mortal::Dying(server) => vec![Mortal::Dead(server)],
            Mortal::Fickle(_) | Mortal::None => vec![mortal],
        };
        let tried = Servers::committees().filter(|&it| committees.waste_ms(it) > 0).count() as u32;
        // The search must find out how often the near five can sit.
        let is_anybody_far = committees.evidence.near() != Servers::ALL;
        let ceiling = if is_anybody_far { u32::MAX } else { MOST - tried.min(MOST) };
        let mut worst = 0;
        let absences = self.liars.iter().map(|liar| Servers::of([liar]));
        let absences: Vec<_> = [Servers::default()].into_iter().chain(absences).collect();
        for (&fate, absent) in fates.iter().flat_map(|fate| absences.iter().map(move |it| (fate, it))) {
            let ready =
                if let Mortal::Dead(dead) = fate { absent.others().without(dead) } else { absent.others() };
            let mut committees = committees.clone();
            let favourite = committees.near_five_to_try_again();
            let selected = committees.select(ready, true, favourite);
            let is_untried = selected.is_none_or(|it| committees.waste_ms(it) == 0);
            assert!(is_untried || selected == favourite, "a committee sits twice");
            for (next, fate) in selected.map_or(Vec::new(), |it| self.endings(&committees, it, fate)) {
                if worst < ceiling {
                    worst = worst.max(1 + self.worst(&next, fate));
                }
            }
        }
        self.known.insert(key, worst);
        worst
    }

    fn endings(&self, now: &Committees, committee: Servers, mortal: Mortal) -> Vec<(Committees, Mortal)> {
        let liars = self.liars.among(committee).iter();
        let mut moves: Vec<_> =
            liars.flat_map(|liar| (self.moves)(liar, committee)).map(|it| (it, mortal)).collect();
        if let Mortal::Alive(server) | Mortal::Fickle(server) = mortal
            && committee.contains(server)
        {
            let fate = if mortal == Mortal::Alive(server) { Mortal::Dying(server) } else { Mortal::None };
            moves.extend(fall_silent(server, committee).into_iter().map(|it| (it, fate)));
        }
        let play = |(ending, mortal)| {
            let mut next = now.clone();
            match ending {
                Move::Complaint(complainant, complaint) => {
                    let abort = AbortedAttempt { attempt_number: 0, committee, complainant, complaint };
                    next.note_abort(&abort);
                }
                Move::SendSlowly => next.note_handover(committee),
            }
            (next, mortal)
        };
        moves.into_iter().map(play).collect()
    }
}

fn fall_silent(culprit: ServerId, committee: Servers) -> Vec<Move> {
    committee
        .without(culprit)
        .iter()
        .map(|other| Move::Complaint(other, RunFault::Silent.by(culprit)))
        .collect()
}

fn quarrel(liar: ServerId, committee: Servers) -> Vec<Move> {
    let accusations = committee.iter().map(|other| Move::Complaint(liar, RunFault::Silent.by(other)));
    accusations.chain(fall_silent(liar, committee)).collect()
}

/// Unseen, or so that one member accuses another.
fn spoil(liar: ServerId, committee: Servers) -> Vec<Move> {
    let mut moves = Vec::new();
    for complainant in committee.iter() {
        let accused = committee.iter().filter(|&accused| accused >= complainant);
        moves.extend(accused.map(|accused| Move::Complaint(complainant, RunFault::CheckFailed.by(accused))));
    }
    [moves, spoil_unseen(liar, committee)].concat()
}

fn spoil_unseen(liar: ServerId, committee: Servers) -> Vec<Move> {
    let unseen =
        [RunFault::CheckFailed, RunFault::Overdue].map(|fault| Move::Complaint(liar, fault.by_someone()));
    [unseen.to_vec(), quarrel(liar, committee)].concat()
}

fn worst_of(
    cases: impl Iterator<Item = (Servers, Mortal)>,
    moves: fn(ServerId, Servers) -> Vec<Move>,
) -> u32 {
    let worst =
        |(liars, mortal)| Search { liars, moves, known: HashMap::new() }.worst(&first_night(), mortal);
    cases.map(worst).max().unwrap()
}

fn one_liar() -> impl Iterator<Item = (Servers, Mortal)> {
    ServerId::ALL.into_iter().map(|liar| (Servers::of([liar]), Mortal::None))
}

fn a_liar_and(mortal: fn(ServerId) -> Mortal) -> impl Iterator<Item = (Servers, Mortal)> {
    one_liar().flat_map(move |(liar, _)| liar.others().iter().map(move |server| (liar, mortal(server))))
}

fn two_liars() -> impl Iterator<Item = (Servers, Mortal)> {
    Servers::committees().map(|honest| (honest.others(), Mortal::None))
}

#[test]
fn one_liar_spoils_three_committees() {
    assert_eq!(worst_of(one_liar(), spoil), 3);
}

#[test]
fn a_liar_and_a_crash_spoil_six() {
    assert_eq!(worst_of(a_liar_and(Mortal::Alive), spoil_unseen), 6);
}

#[test]
fn a_liar_and_a_server_that_is_back_at_once_spoil_eight() {
    assert_eq!(worst_of(a_liar_and(Mortal::Fickle), spoil_unseen), 8);
}

#[test]
fn two_who_fall_silent_or_accuse_others_of_it_spoil_five() {
    assert_eq!(worst_of(two_liars(), quarrel), 5);
}

/// No rule can do better: a committee that fails unseen rules out one pair of 21, and no more.
#[test]
fn two_liars_spoil_twenty() {
    assert_eq!(
        worst_of(two_liars(), |liar, _| vec![Move::Complaint(liar, RunFault::CheckFailed.by_someone())]),
        MOST
    );
}

#[test]
fn one_who_sends_slowly_unseen_has_three_committees_replaced() {
    assert_eq!(worst_of(one_liar(), |_, _| vec![Move::SendSlowly]), 3);
}

fn night_with_two_far_servers() -> Committees {
    let mut committees = first_night();
    Servers::ALL.iter().for_each(|witness| committees.evidence.note_far(witness, super::servers(&[6, 7])));
    committees
}

#[test]
fn one_liar_spoils_no_more_if_two_servers_are_far() {
    let worst = |(liars, mortal)| {
        Search { liars, moves: spoil, known: HashMap::new() }.worst(&night_with_two_far_servers(), mortal)
    };
    assert_eq!(one_liar().map(worst).max(), Some(3));
}

#[test]
fn one_liar_spoils_no_more_if_links_break_the_ties() {
    let mut night = first_night();
    Servers::ALL
        .iter()
        .for_each(|it| night.evidence.note_round_trips(it, super::round_trips::true_report(it)));
    let worst = |(liars, mortal)| Search { liars, moves: spoil, known: HashMap::new() }.worst(&night, mortal);
    assert_eq!(one_liar().map(worst).max(), Some(3));
}

/// They end the near five's turns without being late, and make all others late.
#[test]
fn two_liars_have_the_near_five_sit_twice_at_most_and_no_other_committee_twice() {
    let mut most_turns = 0;
    for (liars, _) in two_liars() {
        let mut committees = night_with_two_far_servers();
        let near = committees.evidence.near();
        let mut turns = BTreeMap::<Servers, u32>::new();
        while let Some(committee) = committees.select(Servers::ALL, true, committees.near_five_to_try_again())
            && let Some(complainant) = liars.among(committee).iter().next()
        {
            *turns.entry(committee).or_default() += 1;
            assert!(turns[&committee] <= if committee == near { 2 } else { 1 });
            most_turns = most_turns.max(turns[&committee]);
            let complaint =
                if committee == near { RunFault::Restarted } else { RunFault::Overdue }.by_someone();
            committees.note_abort(&AbortedAttempt { attempt_number: 0, committee, complainant, complaint });
        }
    }
    assert_eq!(most_turns, 2);
}

/// A night whose lot puts these five in that place, from 0.
fn night_with(honest: Servers, place: usize) -> Committees {
    let is_there =
        |lot: &Lot| Servers::committees().filter(|&it| lot.place(it) < lot.place(honest)).count() == place;
    let lot = (0..).map(super::lot_of).find(is_there).unwrap();
    let mut night = first_night();
    honest.iter().for_each(|it| night.evidence.note_lot(it, lot));
    night
}

#[test]
fn two_liars_spoil_five_more_than_the_lot_puts_before_the_honest_five() {
    let moves = |liar, _| vec![Move::Complaint(liar, RunFault::CheckFailed.by_someone()), Move::SendSlowly];
    let worst = |(liars, mortal): (Servers, _)| {
        Search { liars, moves, known: HashMap::new() }.worst(&night_with(liars.others(), 1), mortal)
    };
    assert_eq!(two_liars().map(worst).max(), Some(1 + 5));
}

#[test]
fn with_a_lot_one_liar_spoils_no_more() {
    for place in [0, 10, 20] {
        let night = night_with(super::servers(&[1, 2, 3, 4, 5]), place);
        let worst =
            |(liars, mortal)| Search { liars, moves: spoil, known: HashMap::new() }.worst(&night, mortal);
        assert_eq!(one_liar().map(worst).max(), Some(3));
    }
}

#[test]
#[ignore = "searches for minutes"]
fn nor_does_a_liar_beside_a_crash() {
    for place in [0, 10, 20] {
        let night = night_with(super::servers(&[1, 2, 3, 4, 5]), place);
        let worst = |(liars, mortal)| {
            Search { liars, moves: spoil_unseen, known: HashMap::new() }.worst(&night, mortal)
        };
        assert!(a_liar_and(Mortal::Alive).map(worst).max() <= Some(6));
        assert!(a_liar_and(Mortal::Fickle).map(worst).max() <= Some(8));
    }
}
