//! Disks that are lost, old, damaged or full, and what their operators see.

use std::fs;
use std::path::Path;
use std::process::Command;

use gridlock_cluster::Founding;
use gridlock_cluster::SimulatedFirms;
use gridlock_economies::{Books, Economy, Row};
use gridlock_protocol::{RunId, ScheduleMode, ServerId};
use gridlock_server::Settings;

use crate::amendments::Logs;
use crate::firm::Workdir;
use crate::{Cooperative, PATIENCE, files_under, get};

pub fn triangle() -> Economy {
    Economy::numbered(vec![Row::new(0, 1, 50), Row::new(1, 2, 60), Row::new(2, 0, 70)])
}

impl Cooperative {
    async fn restart_the_dead(&self) {
        self.cluster.start_all().unwrap();
        self.until_all_seven_serve().await;
    }

    pub async fn enrol_and_save(&self, simulated: &SimulatedFirms<'_>) {
        let members = simulated.members(self.client.charter()).unwrap();
        self.cluster.operators().enrol(&self.client, &members).await.unwrap();
        simulated.send(&self.client, |visit| _ = visit.outcome.unwrap()).await.unwrap();
    }

    pub async fn clear(&self, run: RunId) {
        self.cluster.operators().close(&self.client, run, ScheduleMode::Fixed).await.unwrap();
        self.until_published(run).await;
    }
}

/// Changes every 500th byte of the first megabyte of every file.
fn rot(dir: &Path) {
    for path in files_under(dir) {
        let mut bytes = fs::read(&path).unwrap();
        bytes.iter_mut().take(1 << 20).skip(100).step_by(500).for_each(|byte| *byte ^= 0x55);
        fs::write(path, bytes).unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn all_seven_disks_fail_in_turn_and_books_and_statements_survive() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, economy) = (&cooperative.cluster, triangle());
    let [s1, s2, s3, s4, s5, s6, s7] = ServerId::ALL;
    let data = |server| cooperative.server_dir(server).data_path();

    let backup = cooperative.dir.path().join("backup");
    cluster.kill(&[s3]);
    assert!(Command::new("cp").arg("-R").args([&data(s3), &backup]).status().unwrap().success());
    cooperative.restart_the_dead().await;

    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    cooperative.clear(RunId::FIRST).await;

    for pair in [[s1, s2], [s3, s4], [s5, s6], [s7, s1]] {
        cluster.kill(&pair);
        for server in pair {
            if server == s3 {
                fs::remove_dir_all(data(server)).unwrap();
                fs::rename(&backup, data(server)).unwrap();
            } else if [s2, s5].contains(&server) {
                rot(&data(server));
            } else {
                cluster.wipe(server).unwrap();
            }
        }
        cooperative.restart_the_dead().await;
    }
    cluster.kill(&ServerId::ALL);
    cooperative.restart_the_dead().await;
    cluster.kill(&[s4, s6]);

    // The second run needs every book and the first run's statements, and finds nothing left to clear.
    cooperative.clear(RunId(2)).await;
    for (run, setoff) in [(RunId::FIRST, 50), (RunId(2), 0)] {
        let fetch = simulated.fetch(&cooperative.client, run, |visit| {
            assert_eq!(visit.outcome.unwrap().unwrap().setoffs, [setoff; 2]);
        });
        fetch.await.unwrap();
    }
}

/// The copies are taken while the server runs, as a virtual machine's snapshot would be. All seven then
/// lose power, so none remembers more than its disk does.
#[tokio::test(flavor = "multi_thread")]
async fn a_snapshot_from_mid_life_is_noticed_and_any_part_of_one_is_mended() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, economy) = (&cooperative.cluster, triangle());
    let [s1, s2, s3, s4, s5, s6, s7] = ServerId::ALL;
    let restored = [(s1, ""), (s2, "votes"), (s3, "log"), (s4, "books"), (s5, "runs")];
    let live = |(server, part): (ServerId, &str)| cooperative.server_dir(server).data_path().join(part);
    let copy = |server: ServerId| cooperative.dir.path().join(format!("snapshot-{server}"));
    cooperative.until_all_seven_serve().await;
    for (server, part) in restored {
        // A file may vanish under the copy, which a restore must bear as well.
        Command::new("cp").arg("-R").args([live((server, part)), copy(server)]).status().unwrap();
    }

    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    cooperative.clear(RunId::FIRST).await;
    for pair in restored.chunks(2) {
        cluster.kill(&ServerId::ALL);
        for &(server, part) in pair {
            fs::remove_dir_all(live((server, part))).unwrap();
            fs::rename(copy(server), live((server, part))).unwrap();
        }
        cooperative.restart_the_dead().await;
    }
    let last_words = cluster.last_words(1000);
    assert_eq!(last_words.matches("this disk is empty or old").count(), 2, "{last_words}");

    cluster.kill(&[s6, s7]);
    simulated.send(&cooperative.client, |visit| _ = visit.outcome.unwrap()).await.unwrap();
    cluster.kill(&[s1, s2, s3, s4]);
    let fetch = simulated.fetch(&cooperative.client, RunId::FIRST, |visit| {
        assert_eq!(visit.outcome.unwrap().unwrap().setoffs, [50; 2]);
    });
    fetch.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn after_three_disks_are_lost_at_once_the_guide_brings_all_back() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, economy, lost) = (&cooperative.cluster, triangle(), &ServerId::ALL[..3]);
    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    // A server that has started anew serves only with every book on its disk.
    cluster.kill(&ServerId::ALL);
    cooperative.restart_the_dead().await;

    cluster.kill(lost);
    lost.iter().for_each(|&server| cluster.wipe(server).unwrap());
    crate::gridlock(&cluster.server_dir(lost[0]), "server recover --dir . --vote-at-once");
    cooperative.restart_the_dead().await;
    cooperative.clear(RunId::FIRST).await;
    let fetch = simulated.fetch(&cooperative.client, RunId::FIRST, |visit| {
        assert_eq!(visit.outcome.unwrap().unwrap().setoffs, [50; 2]);
    });
    fetch.await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn servers_that_nobody_can_readmit_say_so_and_what_to_do() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, lost) = (&cooperative.cluster, &ServerId::ALL[..3]);
    cooperative.until_all_seven_serve().await;
    cluster.kill(lost);
    lost.iter().for_each(|&server| cluster.wipe(server).unwrap());
    cluster.start_all().unwrap();
    let status = || crate::gridlock(&cluster.server_dir(lost[0]), "status --charter charter.toml");
    crate::demo::wait_for("the advice", || status().contains("One of the three must run"));
    assert!(!status().contains("resumes by itself"));
}

/// A limit on the size of files makes writes fail as they do on a full disk.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_server_that_cannot_write_gives_no_receipt_and_stops_with_a_reason() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    use std::process::Stdio;

    let cooperative = Cooperative::start(&Founding::default()).await;
    let (full, economy) = (ServerId::ALL[0], triangle());
    cooperative.cluster.kill(&[full]);
    let mut server = Command::new("sh")
        .args(["-c", r#"trap '' XFSZ; exec "$0" server run --exit-with-stdin --dir "$1""#, crate::BINARY])
        .arg(cooperative.cluster.server_dir(full))
        .stdin(Stdio::piped())
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    cooperative.until_all_seven_serve().await;
    let no_room = Rlimit { current: Some(0), maximum: Some(0) };
    prlimit(Some(Pid::from_child(&server)), Resource::Fsize, no_room).unwrap();

    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    let unsigned_by_it = |saved: gridlock_protocol::Saved| saved.receipts.iter().all(|it| it.server != full);
    simulated
        .send(&cooperative.client, |visit| assert!(unsigned_by_it(visit.outcome.unwrap())))
        .await
        .unwrap();

    let _held_open = server.stdin.take();
    let ended = server.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(ended.status.code() == Some(1) && said.contains("the disk failed"), "{said}");
    cooperative.restart_the_dead().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_sample_settings_give_a_status_page_metrics_and_a_health_check() {
    let guide = include_str!("../../../../docs/run-under-systemd.md");
    let sample = guide.split("```toml").nth(1).unwrap().split("```").next().unwrap();
    let cooperative = Cooperative::start(&Founding::default()).await;
    let dir = cooperative.server_dir(ServerId::ALL[0]);
    fs::write(dir.settings_path(), sample).unwrap();
    assert!(dir.settings().unwrap().monitor.unwrap().ip().is_loopback());

    let address = gridlock_cluster::free_address().unwrap();
    dir.write_settings(&Settings { monitor: Some(address), ..Settings::default() }).unwrap();
    cooperative.cluster.kill(&ServerId::ALL[..1]);
    cooperative.restart_the_dead().await;
    let get = |path| get(address, path);
    assert!(get("/").contains("<th>Open run<td>1"));
    assert!(get("/metrics").contains("\ngridlock_open_run 1\n"));

    cooperative.cluster.kill(&ServerId::ALL[4..]);
    let paused = async {
        while !get("/health").contains("paused: only 4 of the 7 servers") {
            tokio::time::sleep(std::time::Duration::from_millis(200)).await;
        }
    };
    tokio::time::timeout(PATIENCE, paused).await.unwrap();
    assert!(get("/health").starts_with("HTTP/1.0 503"));
}

/// The first write's sequence number gets its top bit set. The store then opens, and panics at the next write.
#[tokio::test(flavor = "multi_thread")]
async fn a_log_whose_damage_shows_only_after_the_start_is_rebuilt() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, server) = (&cooperative.cluster, ServerId::ALL[0]);
    cooperative.until_all_seven_serve().await;
    cluster.kill(&[server]);
    let journal = cooperative.server_dir(server).data_path().join("log/0.jnl");
    let journal = fs::File::options().write(true).open(journal).unwrap();
    std::os::unix::fs::FileExt::write_all_at(&journal, &[0x80], 12).unwrap();
    cooperative.restart_the_dead().await;
    assert!(crate::read(&cluster.server_dir(server), "log").contains("rebuilding a damaged store"));
}

/// Reading the start of a process's own memory fails as a bad sector does, every time. A server cannot be dumped, so
/// only root's may open that, and for anybody else this shows nothing.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn a_store_with_a_bad_sector_is_rebuilt() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (cluster, servers) = (&cooperative.cluster, &ServerId::ALL[..2]);
    cooperative.until_all_seven_serve().await;
    cluster.kill(servers);
    for (&server, file) in servers.iter().zip(["log/mark", "books/large/mark"]) {
        let file = cooperative.server_dir(server).data_path().join(file);
        fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink("/proc/self/mem", file).unwrap();
    }
    cooperative.restart_the_dead().await;
    for &server in servers {
        assert!(crate::read(&cluster.server_dir(server), "log").contains("rebuilding a damaged store"));
    }
}

/// Only root can make files for another user, so for anybody else this shows nothing.
#[test]
fn root_prepares_a_new_disk_for_the_user_that_the_server_runs_as() {
    use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
    const USER: u32 = 54_321;
    let dir = tempfile::tempdir().unwrap();
    crate::gridlock(dir.path(), "server init --dir .");
    let data = dir.path().join("data");
    std::fs::remove_dir_all(&data).unwrap();
    if [dir.path(), &dir.path().join("identity.key")]
        .iter()
        .any(|path| chown(path, Some(USER), Some(USER)).is_err())
    {
        return;
    }
    std::fs::create_dir(&data).unwrap();
    // Root's program may lie where that user cannot go.
    let programs = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    std::fs::set_permissions(programs.path(), PermissionsExt::from_mode(0o700)).unwrap();
    let program = programs.path().join("gridlock");
    std::fs::hard_link(crate::BINARY, &program).unwrap();
    let mut recover = std::process::Command::new(program);
    recover.args("server recover --dir . --vote-at-once".split(' ')).current_dir(dir.path());
    let output = recover.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    for path in crate::files_under(&data).into_iter().chain([data, dir.path().join("pid")]) {
        assert_eq!(path.metadata().unwrap().uid(), USER, "{}", path.display());
    }
}

/// The same holds.
#[test]
fn no_link_in_the_servers_folder_makes_root_write_as_root() {
    use std::os::unix::fs::{chown, symlink};
    let [dir, roots] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    crate::gridlock(dir.path(), "server init --dir .");
    if chown(dir.path(), Some(54_321), Some(0)).is_err() {
        return;
    }
    let [key, precious] = ["key", "precious"].map(|name| roots.path().join(name));
    fs::rename(dir.path().join("identity.key"), &key).and_then(|()| fs::write(&precious, "root's")).unwrap();
    symlink(key, dir.path().join("identity.key")).unwrap();
    fs::remove_dir_all(dir.path().join("data"))
        .and_then(|()| fs::create_dir(dir.path().join("data")))
        .unwrap();
    symlink(&precious, dir.path().join("data/format-1")).unwrap();
    assert!(!crate::command(dir.path(), "server recover --dir .").output().unwrap().status.success());
    assert_eq!(fs::read_to_string(precious).unwrap(), "root's");
}

/// The consensus library panics if it cannot open that file.
#[tokio::test(flavor = "multi_thread")]
async fn a_server_whose_journal_of_votes_cannot_be_locked_exits_with_1() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let server = ServerId::ALL[0];
    cooperative.until_all_seven_serve().await;
    cooperative.cluster.kill(&ServerId::ALL);
    let lock = cooperative.server_dir(server).data_path().join("votes/.hold");
    fs::remove_file(&lock).and_then(|()| fs::create_dir(&lock)).unwrap();
    let ended =
        crate::command(&cooperative.cluster.server_dir(server), "server run --dir .").output().unwrap();
    assert_eq!(ended.status.code(), Some(1), "{ended:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "known bug: restarted servers give no statement while fewer than five are up")]
async fn four_restarted_servers_give_out_a_published_statement() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let economy = triangle();
    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    cooperative.clear(RunId::FIRST).await;
    cooperative.until_all_seven_serve().await;
    cooperative.cluster.kill(&ServerId::ALL);
    ServerId::ALL[..4].iter().for_each(|&server| cooperative.cluster.start(server).unwrap());
    let fetch = simulated.fetch(&cooperative.client, RunId::FIRST, |visit| _ = visit.outcome.unwrap());
    let is_given = tokio::time::timeout(std::time::Duration::from_secs(15), fetch).await.is_ok();
    assert!(is_given, "known bug: restarted servers give no statement while fewer than five are up");
}

/// Found only at the restart, the three would stop the log.
#[tokio::test(flavor = "multi_thread")]
async fn logs_that_rot_on_three_nights_do_not_surface_in_one_restart() {
    use std::os::unix::fs::FileExt;

    let cooperative = Cooperative::start(&Founding::default()).await;
    for (run, &server) in (1..).zip(&ServerId::ALL[..3]) {
        cooperative.until_all_seven_serve().await;
        let log = cooperative.server_dir(server).data_path().join("log");
        let mark = fs::read(log.join("mark")).unwrap();
        fs::File::options().write(true).open(log.join("0.jnl")).unwrap().write_all_at(b"rot", 60).unwrap();
        cooperative.clear(RunId(run)).await;
        let began = std::time::Instant::now();
        while fs::read(log.join("mark")).is_ok_and(|it| it == mark) {
            assert!(began.elapsed() < PATIENCE, "server {server} keeps a damaged log");
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    }
    cooperative.until_all_seven_serve().await;
    cooperative.cluster.kill(&ServerId::ALL);
    cooperative.restart_the_dead().await;
}

/// As `docs/replace-a-dead-disk.md` says.
#[test]
fn servers_go_on_without_a_book_that_three_disks_have_taken_with_them() {
    let dir = tempfile::tempdir().unwrap();
    let workdir = Workdir(dir.path());
    let Logs(cluster) = &Logs(workdir.found(Default::default(), &["A", "B"]));
    workdir.until(7, |status| status["health"] == "Serving");
    cluster.kill(&ServerId::ALL[5..]);
    workdir.send_a_circle();
    cluster.kill(&ServerId::ALL[..3]);
    ServerId::ALL[..3].iter().for_each(|&server| cluster.wipe(server).unwrap());
    workdir.run("server recover --dir coop/server-1 --vote-at-once").unwrap();
    cluster.start_all().unwrap();
    workdir.until(5, |status| status["health"] == "Copying" && status["books_missing"] == 2);
    let [restarted, .., down] = ServerId::ALL;
    workdir.until(7, |status| status["health"] == "Copying" || status["health"] == "Serving");
    cluster.kill(&[restarted, down]);
    cluster.start(restarted).unwrap();
    workdir.until(4, |status| status["health"] == "Copying" && status["books_missing"] == 2);
    cluster.start(down).unwrap();

    workdir.as_operators("close --run 1");
    workdir.as_operators("abandon --run 1");
    workdir.send_a_circle();
    workdir.as_operators("refresh");
    assert_eq!(workdir.clear("A", 2)["setoff_cents"], 3000);
    workdir.until(7, |status| status["health"] == "Serving" && status["refreshed"] == 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_disk_that_a_day_needs_grows_with_the_books_and_anybody_may_ask_what_is_lacking() {
    let (cooperative, economy) = (Cooperative::start(&Founding::default()).await, triangle());
    let (server, address) = (ServerId::ALL[0], gridlock_cluster::free_address().unwrap());
    let settings = Settings { monitor: Some(address), ..Settings::default() };
    cooperative.server_dir(server).write_settings(&settings).unwrap();
    cooperative.cluster.kill(&[server]);
    cooperative.restart_the_dead().await;
    let gauge = |name: &str| -> u64 {
        let metrics = get(address, "/metrics");
        metrics.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim().parse().unwrap()
    };

    let without_books = gauge("gridlock_disk_day_bytes");
    cooperative.enrol_and_save(&SimulatedFirms::everyone(&Books::of(&economy))).await;
    let grown = async {
        while gauge("gridlock_disk_day_bytes") <= without_books {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(PATIENCE, grown).await.unwrap();
    assert!(gauge("gridlock_disk_free_bytes") <= gauge("gridlock_disk_size_bytes"));
    assert!(cooperative.client.disk_shortage(server, PATIENCE).await.is_some());
}
