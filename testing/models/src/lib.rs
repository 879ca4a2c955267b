//! Exhaustive searches of small cooperatives, by the model checker [stateright](https://www.stateright.rs).
//!
//! The replicated state is the real [`State`](../gridlock_rules/state/struct.State.html), and every entry goes through
//! its real `apply`. The log is taken to be right, so the search chooses the next entry among all that a server could
//! have submitted. Liars may submit anything from a small set. What honest servers do with their disks is modelled
//! here, by the rules that the state gives them.
//!
//! | Model | What it explores | Promises |
//! |---|---|---|
//! | `intake` | Attestations, erasure, lost disks, readmission and repair | 1 |
//! | `close` | Books and readings of clocks around a cutoff | 2, and one input a run |
//! | `run` | Committees, checkpoints, aborts, abandonment and release | 4, and one result a run |
//! | `amendment` | Rival amendments and a replaced operator, at any moment of a run | 1 and 4, across a change |
//! | `epoch` | Certificates, restarts and snapshots after a replacement, with a third liar | One charter, and one state |
//! | `refresh` | Books, backlogs, refreshes, a replacement and an abandonment, over several nights | 1, 4 and 5, across a refresh |
//! | `restore` | Rival proposals to restore, which operators sign, start and give up | One charter |
//!
//! Each model can be given a flaw, and a test shows that the search finds it.

#![cfg(test)]

mod amendment;
mod close;
mod epoch;
mod intake;
mod refresh;
mod replica;
mod restore;
mod run;
mod search;
mod symmetry;
