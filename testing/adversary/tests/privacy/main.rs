//! Can two whole servers tell which of two economies was cleared?
//!
//! Seven real processes write down all that they decrypt, through the script of [`nights`]: five
//! committees, a rebuild from an empty disk, and two publications. Their disks are copied too. That is
//! done for each of two economies, and once more for the first, with fresh keys each time.
//!
//! The committee's own test shows that its messages are safe if its keys and seeds are. This one shows
//! that whole servers keep them so.

mod coalition;
mod economy;
mod nights;
mod world;

use std::collections::BTreeSet;
use std::thread;

use gridlock_book::read_statement;
use gridlock_protocol::ServerId;
use gridlock_rules::run::Servers;
use gridlock_sharing::Pair;

use self::coalition::{Finding, PROOF, View, clues};
use self::economy::{Economy, FIRMS};
use self::nights::{Nights, server};
use self::world::{Place, World, marks};

/// A reference world of each economy, and the world that is to be guessed.
type Worlds = [World; 3];

/// The worlds are costly, so one test makes all checks of them. Each has a thread, and so fails on its own.
#[test]
fn what_servers_see_of_three_worlds() {
    let play = |economy| {
        thread::spawn(move || {
            world_of(async { Nights::found(economy, false).until_the_rebuild().await.until_the_end().await })
        })
    };
    let playing = [Economy::Circles, Economy::Quarrels, Economy::Circles].map(play);
    let worlds = &playing.map(|world| world.join().unwrap());
    let checks = [
        the_taps_miss_nothing_that_a_server_should_have,
        no_server_ever_has_a_seed_that_it_must_lack_or_a_figure_in_the_clear,
        the_keys_of_a_committee_are_fresh_and_stay_with_their_holders,
        kinds_and_sizes_follow_from_the_shape,
        no_two_servers_can_unseal_anything_or_tell_the_economies_apart,
        any_three_can,
        an_opening_that_follows_the_economy_is_found,
    ];
    thread::scope(|scope| checks.into_iter().for_each(|check| _ = scope.spawn(move || check(worlds))));
}

fn world_of(script: impl Future<Output = Nights>) -> World {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    World::of(&runtime.block_on(script).seize())
}

fn pairs() -> impl Iterator<Item = Servers> {
    Pair::all().map(|pair| pair.members().into_iter().collect())
}

fn trios() -> impl Iterator<Item = Servers> {
    groups(Servers::ALL).filter(|group| group.len() == 3)
}

fn groups(of: Servers) -> impl Iterator<Item = Servers> {
    let group = |set: u8| ServerId::ALL.into_iter().filter(|it| set >> it.index() & 1 == 1).collect();
    (0..1 << 7).map(group).filter(move |group: &Servers| group.is_within(of))
}

/// Who had a seed that is named after it, unless that was released, and of what.
fn strayed_seeds(world: &World) -> BTreeSet<(ServerId, &str)> {
    let mut strayed = BTreeSet::new();
    for sealed in &world.sealed {
        for (pair, mark) in sealed.masks.iter().flat_map(|(_, seeds)| Pair::all().zip(marks(seeds))) {
            let holders = world.holders(mark).iter().filter(|&holder| pair.contains(holder));
            strayed.extend(holders.filter(|_| !world.released.contains(&mark)).map(|it| (it, &*sealed.name)));
        }
    }
    strayed
}

/// Otherwise the other tests would pass for want of evidence.
fn the_taps_miss_nothing_that_a_server_should_have(worlds: &Worlds) {
    for world in worlds {
        let times = |name: &str| world.sealed.iter().filter(|sealed| sealed.name.starts_with(name)).count();
        println!("{} bytes, {} sealed values", world.searched_bytes, world.sealed.len());
        assert!(times("part") > 0 && times("audit 1") >= 2 && times("statement 2") >= FIRMS);

        let places = |server: ServerId, name: &str| -> BTreeSet<Place> {
            let sealed = world.sealed.iter().filter(|sealed| sealed.name.starts_with(name));
            let seeds = sealed.flat_map(|sealed| marks(&sealed.masks[0].1));
            seeds.flat_map(|mark| world.places(server, mark)).collect()
        };
        assert!(places(server(1), "book").is_superset(&[Place::Peer, Place::Disk].into()));
        assert!(ServerId::ALL.into_iter().any(|server| places(server, "book").contains(&Place::Client)));
        for server in ServerId::ALL {
            // Server 1 deals all the seeds that it holds.
            assert_eq!(places(server, "audit 2").contains(&Place::RunPort), server.get() > 1);
            assert!(places(server, "audit 2").contains(&Place::Disk));
            assert!(
                world.memberships[server.index()].iter().any(|membership| !membership.messages.is_empty())
            );
        }
        assert!(!world.memberships[0].last().unwrap().opened.is_empty());
        assert!(world.released.iter().all(|&mark| world.holders(mark) == Servers::ALL));
    }
    assert!(worlds[0].cleared_cents[0] > 1 << 43 && worlds[1].cleared_cents == [0, 0]);
}

fn no_server_ever_has_a_seed_that_it_must_lack_or_a_figure_in_the_clear(worlds: &Worlds) {
    for world in worlds {
        assert_eq!(strayed_seeds(world), BTreeSet::new());
        assert!(world.figures.iter().all(|&figure| world.holders(figure).is_empty()));
    }
}

/// Every two, three and four members have a key to which one of them gave something that nobody else ever had.
fn the_keys_of_a_committee_are_fresh_and_stay_with_their_holders(worlds: &Worlds) {
    for world in worlds {
        let holders = |from, mark| world.holders(mark).iter().chain([from]).collect::<Servers>();
        for (member, memberships) in ServerId::ALL.into_iter().zip(&world.memberships) {
            let (mut given, mut known) =
                (memberships.iter().flat_map(|membership| &membership.contributions), BTreeSet::new());
            assert!(given.all(|(_, mark)| known.insert(mark)), "{member} was given a contribution twice");
            for membership in memberships.iter().filter(|membership| !membership.opened.is_empty()) {
                let committee =
                    membership.contributions.iter().map(|&(from, _)| from).chain([member]).collect();
                let due = groups(committee).filter(|it| it.contains(member) && (2..=4).contains(&it.len()));
                let had = membership.contributions.iter().map(|&(from, mark)| holders(from, mark));
                assert_eq!(had.collect::<BTreeSet<_>>(), due.collect(), "the keys of {member}");
            }
        }
    }
}

/// The second run has no checkpoints, so nothing in it depends on a clock.
fn kinds_and_sizes_follow_from_the_shape(worlds: &Worlds) {
    let [first, others @ ..] = worlds;
    for other in others {
        assert_eq!(first.deposit_bytes, other.deposit_bytes);
        for member in [1, 2, 3, 6, 7].map(server) {
            let [ours, theirs] =
                [first, other].map(|world| world.memberships[member.index()].last().unwrap());
            assert!(ours.messages == theirs.messages, "the messages to {member} differ");
            assert!(ours.opened.iter().map(Vec::len).eq(theirs.opened.iter().map(Vec::len)));
        }
        for ours in &first.sealed {
            let mut namesakes = other.sealed.iter().filter(|theirs| theirs.name == ours.name);
            assert!(namesakes.all(|theirs| theirs.blob.len() == ours.blob.len()), "{}", ours.name);
        }
    }
}

fn no_two_servers_can_unseal_anything_or_tell_the_economies_apart(worlds: &Worlds) {
    let mut best = 0_f64;
    for pair in pairs() {
        for world in worlds {
            assert_eq!(View::new(world, pair).findings(), BTreeSet::new(), "servers {pair}");
        }
        for (exhibit, score) in clues(pair, worlds.each_ref()) {
            assert!(score.abs() < PROOF, "servers {pair} can tell from {exhibit}: {score:.1}");
            best = best.max(score.abs());
        }
    }
    println!("the best clue of any pair scored {best:.1}");
}

fn any_three_can(worlds: &Worlds) {
    let (world, shape) = (&worlds[0], Economy::Circles.book(0).shape);
    for trio in trios() {
        let (view, clues) = (View::new(world, trio), clues(trio, worlds.each_ref()));
        for kind in ["book", "statement 1", "statement 2"] {
            let mut of_kind = clues.iter().filter(|(exhibit, _)| exhibit.starts_with(kind));
            assert!(of_kind.any(|(_, &score)| score > PROOF), "servers {trio} learn nothing from a {kind}");
        }
        assert_eq!(view.residue(&world.sealed[0]), Economy::Circles.book(0).bytes);
        let statements = world.sealed.iter().filter(|sealed| sealed.name.starts_with("statement 2"));
        let lines =
            statements.take(FIRMS).flat_map(|sealed| read_statement(shape, &view.residue(sealed)).unwrap());
        assert_eq!(lines.map(|line| line.setoff_cents).sum::<u64>(), 2 * world.cleared_cents[1]);
    }
    let clues = clues(Servers::ALL, worlds.each_ref());
    assert!(clues.iter().any(|(exhibit, &score)| exhibit.starts_with("part") && score > PROOF));
}

#[test]
fn a_careless_repair_and_a_mask_that_is_used_again_are_found() {
    let mut world = world_of(Nights::found(Economy::Circles, true).until_the_rebuild());
    // As if a second attempt had sealed a part under the first one's seeds. `tools/planted-mistakes` has
    // the servers really do so.
    let parts = world.sealed.iter().filter(|sealed| sealed.name.starts_with("part"));
    world.sealed.extend(parts.cloned().collect::<Vec<_>>());
    let strayed = strayed_seeds(&world);
    let findings: BTreeSet<_> = pairs().flat_map(|pair| View::new(&world, pair).findings()).collect();
    for kind in ["book", "part"] {
        assert!(strayed.iter().any(|&(holder, name)| holder == server(1) && name.starts_with(kind)));
        assert!(findings.iter().any(|it| matches!(it, Finding::Readable(name) if name.starts_with(kind))));
    }
    assert!(findings.iter().any(|it| matches!(it, Finding::MaskUsedTwice(name) if name.starts_with("part"))));
}

/// As if a sort had not been shuffled first: its outcomes would be the same whenever the economy is.
fn an_opening_that_follows_the_economy_is_found(worlds: &Worlds) {
    let [first, second, _] = worlds;
    let clues = clues(pairs().next().unwrap(), [first, second, first]);
    assert!(clues.iter().any(|(exhibit, &score)| exhibit.starts_with("opening") && score > PROOF));
}
