//! Logs of f74d5809, with every kind of vote, must lead to the very bytes that they led to there.

use gridlock_protocol::{Terms, decode, encode};

use super::*;

/// The vote that has this number among the variants, and these fields.
fn raw(variant: u8, fields: impl Serialize) -> Vote {
    decode(&encode(&(variant, fields))).unwrap()
}

/// Each number in the stored state that a voter needs, read as f74d5809 wrote it.
fn run_and_attempt(state: &RunState) -> (RunId, u32) {
    let ((is_active, run, attempt_number), _) =
        postcard::take_from_bytes::<(u8, RunId, u32)>(&encode(state)[1..]).unwrap();
    assert_eq!(is_active, 1);
    (run, attempt_number)
}

impl Log {
    fn cast_as_formerly(&mut self, voters: Servers, vote: Vote) {
        let (run, attempt_number) = run_and_attempt(&self.state);
        for voter in voters.iter() {
            self.state.apply(&self.charter, voter, &RunEntry { run, attempt_number, vote: vote.clone() });
        }
    }

    fn former_checkpoint(&self, dice: &mut Dice) -> Vote {
        let number = self.active().next_checkpoint();
        let checkpoint = Checkpoint { number, manifest: BlobRef::of(&[]), progress_ppm: 9000 * number };
        let work = Work { bytes: 1 << 30, layers: 500, processor_ms: dice.below(9000).into() };
        let estimate = Work { bytes: 1 << (30 + 7 * dice.below(2)), layers: 50_000, processor_ms: 0 };
        let took_ms = dice.below(50_000);
        let timing = (took_ms, 20_000_u32, dice.below(9000), 600_u32, work, LinkSpeed::default(), estimate);
        raw(5, (checkpoint, dice.few(), dice.few(), timing))
    }

    fn former_move(&mut self, dice: &mut Dice) {
        let run = self.active().run;
        let most = dice.few().others();
        let outcome = decode::<Outcome>(&encode(&gridlock_fixtures::outcome(run, Digest([0; 32])))).unwrap();
        match dice.below(200) {
            0..40 => self.cast_as_formerly(most, raw(0, [dice.below(9) as u8; 32])),
            40..44 => self.cast_as_formerly(most, raw(1, dice.few())),
            44..70 => self.cast_as_formerly(most, raw(2, ())),
            70..80 => self.cast_as_formerly(most, raw(3, ())),
            80..110 => {
                let complaint = (dice.below(9) as u8, dice.few().iter().next());
                self.cast_as_formerly(dice.few(), raw(4, complaint));
            }
            110..165 => self.cast_as_formerly(most, self.former_checkpoint(dice)),
            165..190 => self.cast_as_formerly(most, raw(6, ())),
            190 => self.cast_as_formerly(most, raw(7, &outcome)),
            191 if dice.below(8) == 0 => _ = self.state.abandon(run),
            192 if dice.below(8) == 0 && self.state.may_abandon(run) => {
                self.state.replace_operator(dice.server())
            }
            _ => {
                let server = dice.server();
                let theirs = gridlock_fixtures::outcome(run, Digest([0; 32]));
                let release = gridlock_fixtures::release(&self.charter, server, &theirs);
                self.cast_as_formerly(Servers::of([server]), decode(&encode(&release)).unwrap());
            }
        }
        self.state.begin(run.next());
    }
}

fn former_log() -> Log {
    let charter = gridlock_fixtures::charter(gridlock_protocol::Schedule::on_request(), Default::default());
    // The pinned hash covers the charter's id.
    let charter = Charter::new(Terms { version: 2, ..charter.terms().clone() }).unwrap();
    Log { charter: Arc::new(charter), ..Log::new() }
}

/// The hash was printed by this test under the rules of f74d5809.
#[test]
fn every_state_has_the_bytes_that_it_had() {
    let mut log = former_log();
    let mut dice = Dice(0);
    let mut hash = Digest([0; 32]);
    let mut setbacks = Vec::new();
    for _ in 0..20_000 {
        log.former_move(&mut dice);
        if let Some((&run, published)) = log.state.published().first_key_value() {
            hash = Digest::of("states", &(hash, &log.state));
            setbacks.push(published.setbacks.clone());
            log.state.forget(run);
        }
        if dice.below(25) == 0 {
            hash = Digest::of("states", &(hash, &log.state));
            log.state = decode(&encode(&log.state)).unwrap();
        }
    }
    assert!(setbacks.len() >= 10 && setbacks.iter().any(|it| it.refills > 0 && !it.pausers.is_empty()));
    assert_eq!(hash.to_string(), "0a686cfb143d30006e6be7350103ef8fe73dde4cc7e9b4497b6f9d17a7ca2599");
}

#[test]
fn the_last_old_vote_fixes_a_result_only_until_all_are_upgraded() {
    let mut log = former_log();
    log.charter = Charter::new(Terms { version: 1, ..log.charter.terms().clone() }).unwrap().into();
    log.cast_as_formerly(Servers::ALL, raw(0, [0_u8; 32]));
    let finish = RunEntry { run: RUN, attempt_number: 0, vote: Vote::Finish(log.outcome()) };
    let [first, others @ ..] = ServerId::ALL;
    others.into_iter().for_each(|server| _ = log.state.apply(&log.charter, server, &finish));
    assert!(log.state.worth_keeping(others[0]).contains(&Artifact::Unreleased(*log.outcome())));

    for are_all_upgraded in [false, true] {
        let mut log = log.clone();
        if are_all_upgraded {
            log.state.end_former_rules();
        }
        log.selection(servers(&[3, 4, 5, 6, 7]));
        assert_eq!(matches!(log.active().stage, RunStage::Computing(_)), are_all_upgraded);
        assert_eq!(decode(&encode(&log.state)).as_ref(), Ok(&log.state));
        log.state.apply(&log.charter, first, &finish);
        log.state.end_former_rules();
        assert_eq!(matches!(log.active().stage, RunStage::Releasing(_)), !are_all_upgraded);
    }
}
