//! Two of seven real processes lie together, with firms on their side. Every statement must equal the
//! clear circuit's, and a run must end within twenty aborts.
//!
//! `cargo test -p gridlock-adversary -- --include-ignored --nocapture` runs them all.

mod firms;
mod trial;

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use gridlock_adversary::TRUCE_FILE;
use gridlock_adversary::liar::Lie;
use gridlock_promises::record::{Load, Recording};
use gridlock_promises::{check, history};
use gridlock_protocol::{Health, RunStatus, ServerId, Status};
use gridlock_rules::run::LONGEST_GRACE;
use gridlock_server::ServerDir;

use self::trial::{Trial, corrupt_cluster};

/// Only there to turn a hang into a failure. Twenty committees that drip take ten minutes.
const TIMEOUT: Duration = Duration::from_secs(900);

/// Operators must be told why.
fn assert_says(status: &RunStatus, reason: &str) {
    assert!(status.strikes.iter().any(|strike| strike.contains(reason)), "{:#?}", status.strikes);
}

/// A server without its disk is a third fault, so the log needs the liars' help, and cannot have it while they are muted.
async fn night_and_recovery(trial: &mut Trial) {
    let liars = trial.liars;
    night_and_recovery_with_a_truce_of(&liars, trial).await;
}

/// One honest server loses its disk, and then another comes back with the disk it had before the run.
async fn night_and_recovery_with_a_truce_of(liars: &[ServerId], trial: &mut Trial) {
    let (wiped, rolled_back) = (trial.honest[0], trial.honest[1]);
    let data = ServerDir::new(trial.cluster.server_dir(rolled_back)).data_path();
    let backup = data.with_extension("old");
    trial.cluster.kill(&[rolled_back]);
    assert!(Command::new("cp").arg("-R").args([&data, &backup]).status().unwrap().success());
    trial.cluster.start_all().unwrap();
    trial.until_all(|status| status.health == Health::Serving).await;
    trial.night().await;

    liars.iter().for_each(|&it| fs::write(trial.cluster.server_dir(it).join(TRUCE_FILE), "").unwrap());
    for server in [wiped, rolled_back] {
        let began = Instant::now();
        trial.cluster.wipe(server).unwrap();
        if server == rolled_back {
            fs::remove_dir_all(&data).and_then(|()| fs::rename(&backup, &data)).unwrap();
        }
        trial.cluster.start_all().unwrap();
        trial.until(server, |status| status.health == Health::Serving).await;
        trial.check_alone(server).await;
        println!("server {server} was rebuilt in {:.0?}", began.elapsed());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn wrong_shares_false_receipts_and_equivocation() {
    let status = Trial::of("wrong-shares,false-receipts,equivocator").await.night().await;
    assert_says(&status, "a check failed");
}

#[tokio::test(flavor = "multi_thread")]
async fn forgers_who_poison_recovery_and_snoop() {
    let mut trial = Trial::of("forger,poisoner,snoop").await;
    night_and_recovery(&mut trial).await;

    // Between them they have been handed 20 of a book's 21 seeds, and never the last.
    let loot =
        trial.liars.map(|liar| fs::read_to_string(trial.cluster.server_dir(liar).join("log")).unwrap());
    for firm in &trial.firms.honest {
        let book = firm.saved.as_ref().unwrap();
        let seeds = trial.honest.iter().map(|&server| book.deposit(server).seeds).collect::<Vec<_>>();
        for (pair, seed) in seeds.iter().flat_map(|seeds| seeds.for_release()) {
            let hex: String = seed.iter().map(|byte| format!("{byte:02x}")).collect();
            let is_theirs = !trial.liars.iter().all(|&liar| pair.contains(liar));
            assert_eq!(loot.iter().any(|loot| loot.contains(&hex)), is_theirs);
        }
    }
}

/// While two honest servers are down, a liar gets its committee the longest grace. The other corrupt server only snoops.
async fn two_return_to_a_hoarded_timeout(flags: &str) {
    let mut trial = Trial::with([(1, &format!("snoop --hoards-timeout 640 {flags}")), (4, "snoop")]).await;
    trial.cluster.kill(&trial.honest[3..]);
    trial.close_as_things_are().await;
    let log = trial.cluster.server_dir(trial.liars[0]).join("log");
    trial.until(trial.honest[0], |_| fs::read_to_string(&log).unwrap().contains("sitting still")).await;
    let began = Instant::now();
    let aborts = |status: &Status| status.run.as_ref().unwrap().segments_redone;
    let before = aborts(&trial.status(trial.honest[0]).await.unwrap());
    trial.cluster.start_all().unwrap();
    trial.until(trial.honest[0], |status| aborts(status) > before).await;
    assert!(began.elapsed() < LONGEST_GRACE * 3 / 4, "the liar kept its grace");
    trial.finish().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hoarder_who_sends_only_heartbeats_is_not_waited_for_once_others_are_back() {
    two_return_to_a_hoarded_timeout("").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hoarder_who_withholds_its_vote_is_not_waited_for_once_others_are_back() {
    two_return_to_a_hoarded_timeout("--withholds-its-vote").await;
}

/// When slow leaders lost their turns, these two were soon the only leaders left.
#[tokio::test(flavor = "multi_thread")]
async fn usurpers_keep_no_book_and_no_close_out_of_the_log() {
    let mut trial = Trial::with_honest_firms([(3, "usurper"), (7, "usurper")]).await;
    let height = trial.status(trial.honest[0]).await.unwrap().log_height;
    trial.until_all(|status| status.log_height > height + 150).await;
    trial.save_and_close().await;
}

/// The lies of the long campaign that bear on a sending, without the night that makes it long.
#[tokio::test(flavor = "multi_thread")]
async fn censors_hogs_stallers_and_replayers_keep_no_book_and_no_close_out_of_the_log() {
    let plots = [(1, "censor,replayer,dripper"), (4, "hog,staller,false-receipts")];
    Trial::with_honest_firms(plots).await.save_and_close().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn books_are_saved_beside_a_flood_of_false_certificates_and_a_dead_server() {
    let mut trial = Trial::with_honest_firms([(1, "flooder"), (4, "snoop")]).await;
    let log = trial.cluster.server_dir(trial.honest[0]).join("log");
    trial.until(trial.honest[0], |_| fs::read_to_string(&log).unwrap().contains("broke the rules")).await;
    trial.cluster.kill(&trial.liars[1..]);
    trial.save_and_close().await;
}

/// One test for each lie on its own, with what operators must then be told.
macro_rules! alone {
    ($($name:ident: $lies:literal $(=> $reason:literal)?,)*) => {$(
        #[tokio::test(flavor = "multi_thread")]
        #[ignore = "part of the long campaign"]
        async fn $name() {
            let _status = Trial::of($lies).await.night().await;
            $(assert_says(&_status, $reason);)?
        }
    )*};
}

alone! {
    wrong_shares: "wrong-shares" => "a check failed",
    two_faced_kings: "two-faced" => "a check failed",
    framers: "framer" => "a check failed",
    sandbaggers: "sandbagger",
    // Without a checkpoint they cannot be replaced, so the watchdog must end them.
    drippers_who_never_attest: "dripper,sandbagger" => "far behind the timetable",
    false_receipts: "false-receipts",
    equivocators: "equivocator",
    censors: "censor",
    hogs_who_stall: "hog,staller",
    // With lies that leave only the honest five to finish, so that an attack on those must be withstood.
    jammers: "jammer,framer",
    censors_who_drip: "censor,dripper,framer",
}

/// Which of the two ends their committee depends on whether a step is over before the watchdog's credit is.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn drippers() {
    let status = Trial::of("dripper").await.night().await;
    let says = |reason| status.strikes.iter().filter(|strike| strike.contains(reason)).count();
    assert!(
        (1..=20).contains(&(says("far behind the timetable") + says("fell behind"))),
        "{:#?}",
        status.strikes
    );
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn forgers_pass_off_last_nights_result() {
    let mut trial = Trial::of("forger").await;
    for _ in 0..2 {
        assert_says(&trial.night().await, "attested to different things");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn replayers_meet_a_rolled_back_server() {
    let mut trial = Trial::of("replayer").await;
    night_and_recovery(&mut trial).await;
    trial.night().await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn poisoners_drip_their_poison() {
    night_and_recovery(&mut Trial::of("poisoner,dripper,framer,false-receipts").await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn flooders() {
    night_and_recovery(&mut Trial::of("flooder,framer").await).await;
}

/// One flooder and one lost disk are only two faults, so there is no truce. The other corrupt server only snoops.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn servers_are_rebuilt_under_a_flood_of_false_certificates() {
    night_and_recovery_with_a_truce_of(&[], &mut Trial::with([(1, "flooder"), (4, "snoop")]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn flooders_who_censor_and_drip() {
    night_and_recovery(&mut Trial::of("flooder,censor,dripper,framer").await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn every_lie_at_once() {
    night_and_recovery(&mut Trial::of(&Lie::ALL.map(|(_, name)| name).join(",")).await).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn with_two_honest_servers_cut_off_nothing_wrong_is_published() {
    let mut trial = Trial::of("wrong-shares,forger,equivocator,replayer").await;
    trial.close().await;
    trial.honest[..2].iter().for_each(|&server| trial.cluster.pause(server));
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(45) {
        assert!(!trial.try_fetching().await, "a committee with forgers in it published a result");
    }
    trial.honest[..2].iter().for_each(|&server| trial.cluster.resume(server));
    trial.finish().await;
}

/// Any two servers, each with any three lies. `GRIDLOCK_SEEDS=10..20` picks other mixes.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn random_mixes() {
    let seeds = std::env::var("GRIDLOCK_SEEDS").unwrap_or("0..4".into());
    let (first, end) = seeds.split_once("..").unwrap();
    for seed in first.parse().unwrap()..end.parse().unwrap() {
        let random = &mut fastrand::Rng::with_seed(seed);
        let liars = random.choose_multiple(1..=7, 2);
        let lies = [(); 2].map(|()| random.choose_multiple(Lie::ALL.map(|(_, name)| name), 3).join(","));
        Trial::with([(liars[0], &lies[0]), (liars[1], &lies[1])]).await.night().await;
    }
}

/// Two nights of the independent recorder's firms, judged by its checker.
async fn keep_the_promises(plots: [(usize, &str); 2]) {
    let dir = tempfile::tempdir().unwrap();
    let (cluster, liars) = corrupt_cluster(dir.path(), plots);
    let (load, path) =
        (Load { nights: 2, patience_s: TIMEOUT.as_secs(), ..Load::SMALL }, dir.path().join("history"));
    let recording = Recording::start(cluster.operators(), &load, &liars, &path).await.unwrap();
    let played = recording.play(Duration::from_secs(2), None).await;
    let verdict = check::check(&history::read(&path).unwrap()).unwrap();
    println!("{plots:?}: {verdict}");
    assert!(verdict.violations.is_empty() && played.is_ok(), "{played:?}{}", cluster.last_words(8));
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn promises_hold_against_forgers() {
    let lies = "forger,false-receipts,equivocator,poisoner,replayer";
    keep_the_promises([(2, lies), (5, lies)]).await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "part of the long campaign"]
async fn promises_hold_against_spoilers() {
    keep_the_promises([(6, "wrong-shares,censor,false-receipts"), (7, "two-faced,framer,censor")]).await;
}
