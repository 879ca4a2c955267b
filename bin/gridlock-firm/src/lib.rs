//! A firm's commands and its web page. The program `gridlock-firm` is these commands alone, and
//! `gridlock firm` runs the same ones.
//!
//! There is no cryptography here. `gridlock-bookkeeping` reads the firm's files, and `gridlock-client`
//! secret-shares the book on this machine, so that no invoice leaves it in the clear. The crate depends
//! on no server code (`tests/standalone.rs` checks that), and builds for Windows too.
//!
//! Compiled to WebAssembly it is the page alone, which then runs wholly in a browser: see `tools/build-page`.

#![cfg_attr(target_family = "wasm", allow(dead_code, reason = "the commands use the rest"))]

mod bills;
mod booking;
#[cfg(target_family = "wasm")]
mod browser;
mod cash;
#[cfg(not(target_family = "wasm"))]
mod commands;
mod cooperative_status;
mod failure;
mod final_check;
mod foreseen;
mod invitations;
mod ledger_ids;
mod modes;
mod month;
mod notice;
pub mod page;
mod participation;
mod partner_list;
mod paths;
mod payees;
mod payment_file;
mod payment_run;
mod process;
mod reading;
mod repeats;
mod report;
mod session;
mod standing;
mod taken;
mod taking_part;
mod typed;
mod watched;

#[cfg(not(target_family = "wasm"))]
pub use self::commands::{Args, Console, load_charter, load_charter_of_any_age, run, run_on};
pub use self::modes::Modes;
#[cfg(not(target_family = "wasm"))]
pub use self::process::parse_or_exit;
use self::process::program;
pub use self::process::{exit_code, ignore_a_closed_stdout, set_program_name};
