//! Between a firm's accounts and its book: reads the invoices that the firm already has, and writes
//! the statements that it books. It reads CSV and XLSX exports, and e-invoices in the two syntaxes of EN 16931
//! (UBL and CII), also inside a PDF (Factur-X and ZUGFeRD), or in FatturaPA, KSeF, Facturae or e-SLOG.
//! Credit notes and bank statements in camt.053 become [`Evidence`].
//! It writes CSV, JSON, HTML, camt.053 and OFX, and reads and writes payment runs in pain.001. It uses no keys and no network.
//!
//! Reading has two stages. A reader for each format turns a file into *records*, which say no more
//! than the file does. One review then decides, by the same rules for all formats, which records
//! become invoices. Whatever does not is a [`Finding`], with its file and line.
//!
//! ```
//! use gridlock_bookkeeping::{Firm, Settings, Source, import};
//!
//! let file = "side,counterparty,number,amount\n\
//!             payable,DE 811 111 111,INV-0042,1250.00\n\
//!             receivable,DE822222222,CN-7,-80.00\n";
//! let firm = Firm { id: "DE800000000", currency: "EUR", is_outsider: &|_| false };
//! let import = import(&[Source::new("open.csv", file.into())], firm, &Settings::default());
//!
//! assert_eq!(import.items[0].invoice.amount_cents, 125_000);
//! assert!(import.findings[0].to_string().starts_with("open.csv:3: "));
//! ```

mod bank;
mod bounds;
mod credits;
mod date;
mod difference;
mod einvoice;
mod encoding;
mod evidence;
mod finding;
mod fund;
mod import;
mod markup;
mod meaning;
mod money;
mod namesakes;
mod number;
mod partners;
mod pdf;
mod record;
mod review;
mod settings;
mod source;
mod statement;
mod strangers;
mod table;
mod terms;
mod vat;
mod words;
mod workbook;
mod xml;

pub use bank::orders::{Order, Orders, Payee, plain_iban};
pub use bank::proposal::{Proposal, ProposedBill, Purpose, Rows, Transfer};
pub use bank::read_back::{ReadTransfer, read_back};
pub use bank::sepa::is_plain_transfer;
pub use bounds::{MAX_FILE_BYTES, one_line, value as kept_value};
pub use credits::Credit;
pub use date::DateOrder;
pub use difference::Differences;
pub use evidence::{Evidence, EvidenceKind, Sighting};
pub use finding::{Finding, Place, Problem, Severity};
pub use fund::{FundAccount, FundFileError, fund_table};
pub use import::{Circumstances, FileSummary, Firm, Import, Item, OutsideBill, Total, import, import_under};
pub use meaning::{Question, Scope};
pub use money::{DecimalMark, Money};
pub use number::plain_number;
pub use settings::{Field, Mapping, Settings, SettingsError};
pub use source::{Source, SourceError};
pub use statement::{Heading, Month, PartnerTotal, Reason, Row, Statement, StatementError, Sums};
pub use table::{List, Preview, read_contacts, whole_number};
pub use vat::check_vat_id;
