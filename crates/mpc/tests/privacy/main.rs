//! Can two servers tell which of two economies was cleared?
//!
//! The coalition is given a reference run of each economy, and then a third run of one of them. Every
//! key and seed that it holds is the same in all three, and every other is drawn anew for the third.
//! It sees all messages to its members, and all blobs. A stand-by brings its seeds.
//!
//! Leaks are planted by handing it more keys, since a mask that it knows is as good as none. So the
//! code under test is the code that operators run. All keys follow from constants, and so do the results.

mod distinguisher;
mod nights;
mod rank;
mod timing;
mod unshuffled;
mod world;

use std::sync::LazyLock;
use std::thread;

use distinguisher::{Clue, in_blobs, in_messages};
use gridlock_mpc::{Committee, Tag, Topic};
use gridlock_sharing::{Pair, Prg, ServerId};
use nights::{ARCS, ARCS_OF_MANY, SLOTS, Solving, night, squares, tree_and_splitting};
use world::{Keyring, Kind, World};

/// The allocator of the program itself. Building circuits is mostly small allocations.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A script, and a reference run of it for each of its two inputs.
struct Game {
    script: Box<dyn Fn(bool, Keyring) -> World + Send + Sync>,
    references: [World; 2],
    /// The lengths of the tables that it sorts.
    sorted_rows: &'static [usize],
}

/// What a coalition found. Scores are positive where they point to the truth.
#[derive(Debug)]
struct Findings {
    messages: Clue,
    own_messages: Clue,
    blobs: Clue,
}

impl Findings {
    fn best(&self) -> Clue {
        self.messages.stronger(self.blobs)
    }
}

impl Game {
    fn new(script: impl Fn(bool, Keyring) -> World + Send + Sync + 'static) -> Self {
        let references = [true, false].map(|input| script(input, Keyring::default()));
        assert!(outline(&references[0]) == outline(&references[1]), "steps or lengths depend on the input");
        Self { script: Box::new(script), references, sorted_rows: &[SLOTS] }
    }

    fn play(&self, coalition: &[ServerId], leak: Option<Kind>, draw: u64) -> Findings {
        let truth = Prg::new(blake3::hash(&draw.to_le_bytes()).as_bytes()).words(1)[0] & 1 == 1;
        let world = (self.script)(truth, Keyring { coalition: coalition.to_vec(), leak, draw });
        assert!(outline(&world) == outline(&self.references[0]), "steps or lengths depend on the keys");
        let worlds = [&self.references[usize::from(!truth)], &self.references[usize::from(truth)], &world];
        let [messages, own_messages] = in_messages(coalition, worlds, self.sorted_rows);
        Findings { messages, own_messages, blobs: in_blobs(worlds) }
    }

    /// Lets each of the 21 pairs guess once, and returns how many were right.
    fn every_pair_guesses(&self, round: u64) -> usize {
        let guess = |(draw, pair): (u64, Pair)| (pair, self.play(&pair.members(), None, draw));
        let games: Vec<_> = (1 + 21 * round..).zip(Pair::all()).collect();
        let findings: Vec<_> = thread::scope(|scope| {
            let play = |games: &[_]| games.iter().copied().map(guess).collect::<Vec<_>>();
            let players: Vec<_> = games.chunks(6).map(|games| scope.spawn(move || play(games))).collect();
            players.into_iter().flat_map(|player| player.join().unwrap()).collect()
        });
        let own = findings.iter().map(|(_, found)| found.own_messages.score).filter(|&score| score != 0.0);
        let (right, guesses) = (own.clone().filter(|&score| score > 0.0).count(), own.count());
        println!("from their own messages, {right} of {guesses} guesses were right");
        assert_is_chance(right, guesses);

        let clues: Vec<_> = findings.iter().map(|(pair, found)| (pair, found.best())).collect();
        let proofs: Vec<_> = clues.iter().filter(|(_, clue)| clue.is_proof()).collect();
        assert!(proofs.is_empty(), "these pairs can tell: {proofs:?}");
        let right = clues.iter().filter(|(_, clue)| clue.score > 0.0).count();
        let best = clues.iter().map(|(_, clue)| *clue).fold(Clue::default(), Clue::stronger);
        println!("{right} of 21 guesses were right; the best clue was {best:.1?}");
        right
    }
}

/// Who received what in which order, and how long it and every blob was.
fn outline(world: &World) -> impl PartialEq {
    let moves = |log: &Vec<world::Move>| -> Vec<(Tag, usize, usize)> {
        log.iter().map(|topic| (topic.tag, topic.payloads.len(), topic.payloads[0].1.len())).collect()
    };
    let logs: Vec<_> = world.moves.iter().map(|(&place, log)| (place, moves(log))).collect();
    (logs, world.blobs.iter().map(Vec::len).collect::<Vec<_>>())
}

/// Within four standard deviations of a half.
fn assert_is_chance(right: usize, guesses: usize) {
    assert!((2 * right).abs_diff(guesses).pow(2) <= 16 * guesses, "{right} of {guesses} guesses were right");
}

fn servers<const N: usize>(numbers: [u8; N]) -> [ServerId; N] {
    numbers.map(|number| ServerId::new(number).unwrap())
}

fn without(numbers: [u8; 2]) -> Committee {
    let [a, b] = servers(numbers);
    Committee::without(Pair::new(a, b).unwrap())
}

/// Every pair has a member in two of these at least.
static NIGHT: LazyLock<Game> = LazyLock::new(|| {
    Game::new(|is_busy, keyring| {
        night(is_busy, keyring, [[1, 2], [3, 4], [5, 6]].map(without), Solving::InTheClear, 1)
    })
});

#[test]
fn no_two_servers_can_tell_two_economies_apart() {
    assert_is_chance(NIGHT.every_pair_guesses(0), 21);
}

/// A coalition sees what reaches all shards of its members.
#[test]
fn nor_can_they_if_each_is_two_shards() {
    let game = Game::new(|is_busy, keyring| {
        night(is_busy, keyring, [[1, 2], [3, 4], [5, 6]].map(without), Solving::InTheClear, 2)
    });
    for (draw, pair) in [(2, [1, 3]), (19, [5, 6]), (11, [2, 7])] {
        let clue = game.play(&servers(pair), None, draw).best();
        assert!(!clue.is_proof(), "{pair:?} can tell: {clue:.1?}");
    }
    let clue = game.play(&servers([5, 7]), Some(Kind::Hop), 1).best();
    assert!(clue.is_proof() && clue.score > 0.0, "shuffles that hide nothing went unnoticed");
}

/// In those nights, nearly all of the solver is worked out in the clear.
#[test]
fn nor_can_they_by_the_growing_tree_or_a_round_of_splitting() {
    let script = |is_busy, keyring| tree_and_splitting(is_busy, keyring, [[1, 2], [3, 4]].map(without));
    let game = Game { sorted_rows: &[ARCS_OF_MANY], ..Game::new(script) };
    assert_is_chance(game.every_pair_guesses(0), 21);
    let clue = game.play(&servers([5, 7]), Some(Kind::Hop), 1).best();
    assert!(clue.is_proof() && clue.score > 0.0, "shuffles that hide nothing went unnoticed");
}

#[test]
fn three_servers_can() {
    let findings = NIGHT.play(&servers([2, 5, 7]), None, 1);
    println!("{findings:.1?}");
    assert!([findings.messages, findings.blobs].iter().all(|clue| clue.is_proof() && clue.score > 0.0));
}

#[test]
fn planted_leaks_are_found() {
    for (draw, leak) in (1..).zip([Kind::Seeds, Kind::Mask, Kind::ZeroSharing, Kind::Hop]) {
        let clue = NIGHT.play(&servers([5, 7]), Some(leak), draw).best();
        println!("{leak:?}: {clue:.1?}");
        assert!(clue.is_proof() && clue.score > 0.0, "{leak:?} went unnoticed");
    }
}

#[test]
fn so_is_a_secret_that_is_opened_from_a_sharing_without_randomness() {
    let game = Game::new(|ones, keyring| nights::opening_without_randomness(ones, keyring, without([1, 2])));
    let clue = game.play(&servers([5, 7]), None, 1).best();
    assert!(clue.is_proof() && clue.score > 0.0, "{clue:.1?}");
}

/// A member sees whole polynomials when something is opened, and a stand-by knows a sixth point on
/// every mask. In each committee there are two such pairs that would read sealed values, if the
/// polynomials were not blinded.
#[test]
fn a_member_and_a_stand_by_cannot_read_what_is_sealed() {
    for (draw, committee) in (1..).zip(Committee::all()) {
        let game = Game::new(move |ones, keyring| squares(ones, keyring, committee));
        let stand_bys = committee.standing_by().members();
        let point = (stand_bys[0].point().inverse() + stand_bys[1].point().inverse()).inverse();
        let member = committee.members().into_iter().find(|member| member.point() == point).unwrap();
        for stand_by in stand_bys {
            let clue = game.play(&[member, stand_by], None, draw).best();
            assert!(!clue.is_proof(), "{member} and {stand_by} read a seal of {committee}: {clue:.1?}");
            let clue = game.play(&[member, stand_by], Some(Kind::Blinding), draw).best();
            assert!(clue.is_proof() && clue.score > 0.0 && clue.topic == Some(Topic::OpenShares));
        }
    }
}

#[test]
fn no_pair_can_tell_in_any_committee() {
    let in_committee = |(round, committee)| {
        Game::new(move |ones, keyring| squares(ones, keyring, committee)).every_pair_guesses(round)
    };
    assert_is_chance((1..).zip(Committee::all()).map(in_committee).sum(), 21 * 21);
}

fn whole_nights(solving: Solving) -> Game {
    let committees = [[6, 7], [1, 5], [2, 3]].map(without);
    let game = Game::new(move |is_busy, keyring| night(is_busy, keyring, committees, solving, 1));
    Game { sorted_rows: &[SLOTS, ARCS], ..game }
}

#[test]
#[ignore = "23 whole nights on shares take 4 GB and ten minutes of a core"]
fn no_pair_can_tell_in_a_whole_night() {
    assert_is_chance(whole_nights(Solving::OnShares).every_pair_guesses(22), 21);
}

/// That game allows for how far the outcomes of a sort stray by chance. A leak must not hide in the allowance.
#[test]
fn a_leak_in_the_sort_of_the_splitting_is_found_in_a_whole_night() {
    let clue = whole_nights(Solving::WithUnshuffledArcs).play(&servers([5, 7]), None, 1).best();
    println!("{clue:.1?}");
    assert!(clue.is_proof() && clue.score > 0.0 && clue.topic == Some(Topic::OpenShares), "{clue:.1?}");
}

/// A world of these is too large to play all 21 pairs: here two members guess, and then a member and a stand-by.
fn assert_a_night_of_many_is_private(trip_bits: usize) {
    let script = move |is_busy, keyring| nights::night_of_many(is_busy, keyring, without([1, 2]), trip_bits);
    let references = thread::scope(|scope| {
        let players = [true, false].map(|is_busy| scope.spawn(move || script(is_busy, Keyring::default())));
        players.map(|player| player.join().unwrap())
    });
    assert!(outline(&references[0]) == outline(&references[1]), "steps or lengths depend on the input");
    // The splitting ranks the firms before it sorts their arcs.
    let game = &Game {
        script: Box::new(script),
        references,
        sorted_rows: &[nights::MANY_FIRMS as usize, ARCS_OF_MANY],
    };
    let games = [(2, [3, 6], None), (3, [1, 4], None), (1, [5, 7], Some(Kind::Hop))];
    let clues @ [members, with_stand_by, with_leak] = thread::scope(|scope| {
        let players =
            games.map(|(draw, pair, leak)| scope.spawn(move || game.play(&servers(pair), leak, draw)));
        players.map(|player| player.join().unwrap().best())
    });
    println!("{clues:.1?}");
    assert!(!members.is_proof() && !with_stand_by.is_proof(), "a pair can tell");
    assert!(with_leak.is_proof() && with_leak.score > 0.0, "shuffles that hide nothing went unnoticed");
}

#[test]
#[ignore = "five nights of 129 firms on shares"]
fn two_pairs_cannot_tell_in_a_night_with_directories() {
    assert_a_night_of_many_is_private(0);
}

#[test]
#[ignore = "five nights of 129 firms on shares"]
fn nor_can_they_if_it_has_flights() {
    assert_a_night_of_many_is_private(1 << 20);
}
