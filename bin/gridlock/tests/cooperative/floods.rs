//! A hundred enrolled firms do their worst from the same address as the honest ones, who must hardly notice.
//!
//! `cargo test --workspace --test cooperative floods -- --ignored --nocapture`. `FLOOD` picks one by its name.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::join_all;
use gridlock_client::{Client, Draft, Owner, SealedBook, usual_backup_bytes};
use gridlock_cluster::Founding;
use gridlock_net::{Link, tls};
use gridlock_protocol::{
    Charter, FirmId, Limits, Member, Question, Request, RunId, ScheduleMode, SecretKey, ServerId,
    SignedQuestion,
};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::{Cooperative, PATIENCE};

const HOSTILE: usize = 100;
const HONEST: usize = 200;
const HONEST_GAP: Duration = Duration::from_millis(50);
const TARGET: Duration = Duration::from_secs(2);
/// Two other servers are down, so a save needs each of these.
const VICTIMS: [ServerId; 3] = [ServerId::ALL[0], ServerId::ALL[1], ServerId::ALL[2]];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flood {
    Nothing,
    /// Opens more connections than an address may have, and keeps them silent.
    Connections,
    /// Begins uploads that would fill the memory budget, and stalls.
    StalledUploads,
    /// Sends books of 2 MB that never reach five servers.
    PendingBooks,
    /// Asks for its own book, a hundred times at once on each of several connections.
    Questions,
    /// The same with a false signature.
    Forgeries,
}

impl Flood {
    /// One hostile firm against one server, for ever.
    async fn run(self, charter: Charter, owner: Owner, saved: Arc<SealedBook>, server: ServerId) {
        let address = &charter.operator(server).address;
        match self {
            Self::Nothing => {}
            // This process has too few files to do it to more than one.
            Self::Connections if server != VICTIMS[0] => {}
            Self::Connections => {
                let mut held = std::collections::VecDeque::new();
                loop {
                    held.extend(TcpStream::connect(address).await);
                    if held.len() > 90 {
                        sleep(Duration::from_millis(200)).await;
                        held.pop_front();
                    }
                }
            }
            Self::StalledUploads => {
                let connector = tokio_rustls::TlsConnector::from(tls::client_config(&charter, server, None));
                let stall = async |sent_bytes: usize| {
                    let mut stream =
                        connector.connect(tls::server_name(), TcpStream::connect(address).await?).await?;
                    stream.write_all(&[&[0; 5][..], &(300_u32 << 20).to_le_bytes()].concat()).await?;
                    stream.write_all(&vec![0; sent_bytes]).await?;
                    sleep(Duration::from_secs(15)).await;
                    std::io::Result::Ok(())
                };
                loop {
                    join_all(std::iter::repeat_n(190 << 10, 30).chain([8 << 20]).map(stall)).await;
                }
            }
            Self::PendingBooks => {
                let link = Link::to_api(&charter, server);
                for sequence in 2.. {
                    let book = book(&charter, &owner, sequence, None, 12_000);
                    link.request(Duration::from_secs(1), |_| Request::Save(book.deposit(server).into()))
                        .await
                        .ok();
                }
            }
            Self::Questions | Self::Forgeries => {
                let key = if self == Self::Questions { owner.key } else { SecretKey::generate() };
                let question = Question::Book(owner.tag, saved.id());
                let on_one_connection = async |_| {
                    let (link, request) = (Link::to_api(&charter, server), std::sync::OnceLock::new());
                    let sign = |session| {
                        Request::Ask(SignedQuestion::new(charter.id(), server, session, question, &key))
                    };
                    let ask = async |_| {
                        loop {
                            link.request(PATIENCE, |session| request.get_or_init(|| sign(session)).clone())
                                .await
                                .ok();
                            tokio::task::yield_now().await;
                        }
                    };
                    join_all((0..100).map(ask)).await
                };
                join_all((0..8).map(on_one_connection)).await;
            }
        }
    }
}

fn book(
    charter: &Charter,
    owner: &Owner,
    sequence: u64,
    accounts_for: Option<RunId>,
    slots_a_side: u32,
) -> SealedBook {
    let draft = Draft::blank(sequence, accounts_for, slots_a_side).unwrap();
    SealedBook::seal(charter, owner, Draft { backup: vec![0; usual_backup_bytes(draft.shape)], ..draft })
}

/// Each firm comes on connections of its own. Gives their times, shortest first.
async fn time_each<Step: Future<Output = ()> + Send + 'static>(
    client: &Client,
    firms: &[Owner],
    step: impl Fn(Client, Owner) -> Step,
) -> Vec<Duration> {
    let mut steps = JoinSet::new();
    for owner in firms {
        let (began, step) = (Instant::now(), step(client.on_new_connections(), owner.clone()));
        steps.spawn(async move {
            step.await;
            began.elapsed()
        });
        sleep(HONEST_GAP).await;
    }
    let mut times = steps.join_all().await;
    times.sort();
    times
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes three minutes of many cores, 20,000 open files and 10 GB of disk"]
async fn honest_firms_save_and_fetch_in_time_under_each_flood() {
    gridlock_server::allow_many_connections();
    let limits = Limits { max_run_slots: u32::MAX, max_kept_megabytes: u32::MAX, ..Limits::default() };
    let cooperative = Cooperative::start(&Founding { limits, ..Founding::default() }).await;
    let (client, operators) = (&cooperative.client, cooperative.cluster.operators());
    let charter = client.charter();
    let enrol = |firm| {
        let (id, key) = (FirmId::new(format!("F{firm}")).unwrap(), SecretKey::generate());
        let owner = Owner { tag: id.tag(), key };
        (Member::new(id, owner.key.public(), 1 << 20), owner)
    };
    let (members, owners): (Vec<_>, Vec<_>) = (0..HOSTILE + HONEST).map(enrol).unzip();
    assert_eq!(operators.enrol(client, &members).await.unwrap(), []);
    let (hostile, honest) = owners.split_at(HOSTILE);
    let saved: Vec<_> = hostile.iter().map(|owner| Arc::new(book(charter, owner, 1, None, 32))).collect();
    join_all(saved.iter().map(async |book| client.save(book).await.unwrap())).await;

    cooperative.cluster.kill(&ServerId::ALL[5..]);

    use Flood::*;
    let floods = [Nothing, Connections, StalledUploads, PendingBooks, Questions, Forgeries];
    let is_picked = |flood: &Flood| std::env::var("FLOOD").map_or(true, |name| name == format!("{flood:?}"));
    let (mut published, mut missed) = (None, Vec::new());
    for flood in floods.into_iter().filter(is_picked) {
        // On threads of its own, so that the honest firms wait only for the servers.
        let attackers =
            tokio::runtime::Builder::new_multi_thread().worker_threads(6).enable_all().build().unwrap();
        for (owner, saved) in hostile.iter().zip(&saved) {
            for server in VICTIMS {
                attackers.spawn(flood.run(charter.clone(), owner.clone(), saved.clone(), server));
            }
        }
        sleep(Duration::from_secs(3)).await;
        let run = RunId::after(published);
        let saves = time_each(client, honest, move |client, owner| async move {
            client.account(&owner).await.unwrap();
            client.save(&book(client.charter(), &owner, run.0, published, 32)).await.unwrap();
        })
        .await;
        operators.close(client, run, ScheduleMode::Fixed).await.unwrap();
        cooperative.until_published(run).await;
        published = Some(run);
        let fetches = time_each(client, honest, move |client, owner| async move {
            client.statement(&owner, run).await.unwrap().unwrap();
        })
        .await;
        let peak_bytes = client.status(VICTIMS[0], PATIENCE).await.unwrap().peak_rss_bytes;
        attackers.shutdown_background();

        let [save, fetch] = [saves, fetches].map(|times| [times[HONEST / 2], times[HONEST * 99 / 100 - 1]]);
        println!(
            "{flood:?}: median and 99% {save:.2?} to save, {fetch:.2?} to fetch; peak {} MiB",
            peak_bytes >> 20
        );
        missed.extend((save[1] > TARGET).then_some(flood));
    }
    assert_eq!(missed, []);
}
