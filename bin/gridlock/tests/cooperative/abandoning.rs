//! Operators give up a run.

use gridlock_client::Error;
use gridlock_cluster::Founding;
use gridlock_cluster::SimulatedFirms;
use gridlock_economies::Books;
use gridlock_protocol::{Refusal, RunId, ScheduleMode, ServerId};

use crate::disks::triangle;
use crate::{Cooperative, command, gridlock};

#[tokio::test(flavor = "multi_thread")]
async fn an_abandoned_run_says_so_and_the_next_clears_its_books() {
    let cooperative = Cooperative::start(&Founding::default()).await;
    let (Cooperative { cluster, client, dir }, economy) = (&cooperative, triangle());
    let books = Books::of(&economy);
    let simulated = SimulatedFirms::everyone(&books);
    cooperative.enrol_and_save(&simulated).await;
    let key = |&server: &ServerId| format!(" --key {}", cooperative.server_dir(server).key_path().display());
    let keys: String = ServerId::ALL[..5].iter().map(key).collect();
    let abandon = |run| format!("charter abandon --charter charter.toml --run {run}{keys}");

    // With a file where its drafts should go, no server can store a checkpoint or a result.
    let drafts = ServerId::ALL.map(|server| cooperative.server_dir(server).data_path().join("runs/drafts"));
    cooperative.until_all_seven_serve().await;
    drafts.iter().for_each(|path| std::fs::remove_dir(path).and_then(|()| std::fs::write(path, "")).unwrap());
    cluster.operators().close(client, RunId::FIRST, ScheduleMode::Fixed).await.unwrap();
    // One server could keep a request for a later run, and use it when that has come.
    for early in [abandon(2), format!("charter close --charter charter.toml --run 3{keys}")] {
        let refusal = command(dir.path(), &format!("{early} --out early.json")).output().unwrap();
        assert!(String::from_utf8_lossy(&refusal.stderr).contains("nothing was signed"));
        assert!(!dir.path().join("early.json").exists());
    }
    gridlock(dir.path(), &abandon(1));
    assert!(gridlock(dir.path(), "status --charter charter.toml").contains("Run 1 was abandoned"));
    drafts
        .iter()
        .for_each(|path| std::fs::remove_file(path).and_then(|()| std::fs::create_dir(path)).unwrap());

    cooperative.clear(RunId(2)).await;
    let too_late = command(dir.path(), &abandon(2)).output().unwrap();
    assert!(String::from_utf8_lossy(&too_late.stderr).contains("only until its result is fixed"));
    let refused = simulated.fetch(client, RunId::FIRST, |visit| {
        assert!(matches!(visit.outcome, Err(Error::Refused(Refusal::Abandoned))));
    });
    refused.await.unwrap();
    let cleared = simulated
        .fetch(client, RunId(2), |visit| assert_eq!(visit.outcome.unwrap().unwrap().setoffs, [50; 2]));
    cleared.await.unwrap();
}
