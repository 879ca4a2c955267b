//! A firm's commands, played against a cooperative in the same process.
//!
//! A scene types what a bookkeeper would, and then reads the saved book as a run would. The partner agrees to anything,
//! which is the worst that it can do. Most scenes once showed a bug: see `journal/`.
//!
//! Invoices are written as in [`rows`]: `1=100 >2=30` is a bill of 100.00 from the firm B, and an invoice of 30.00 to it.

mod additions;
mod banks;
mod booked;
mod cash;
mod clients;
mod clocks;
mod comebacks;
mod computers;
mod confirming;
mod credit_notes;
mod desk;
mod doubts;
mod entries;
mod erased;
mod guesses;
mod histories;
mod interruptions;
mod invitations;
mod kinds;
mod lapses;
mod marks;
mod office;
mod old_files;
mod options;
mod outages;
mod page;
mod paying;
mod paying_once;
mod payment_files;
mod payment_runs;
mod payments;
mod queue;
mod record;
mod refunds;
mod refusals;
mod reissues;
mod remembering;
mod renumbered;
mod restorations;
mod restores;
mod rounds;
mod rows;
mod runs_in_progress;
mod stale;
mod standing;
mod suppliers;
mod telling;
mod thieves;
mod true_words;
mod unread;
mod upgrades;
mod upkeep;
mod verdicts;
