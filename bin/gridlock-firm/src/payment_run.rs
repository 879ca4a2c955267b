//! A payment run, for the command and the page: from what the firm asks to the file for its bank. The client's rule
//! decides every amount.

use std::collections::{HashMap, HashSet};

use anyhow::{Result, bail, ensure};
use gridlock_book::{Day, normalise_firm_id, normalise_number};
use gridlock_bookkeeping::{
    Money, Order, Orders, OutsideBill, Payee, Problem, Proposal, ProposedBill, Purpose, Rows, Severity,
    Source, is_plain_transfer,
};
use gridlock_client::BillToPay;
use gridlock_client::rules::{
    Key, NetTransfer, NoFigure, NoTransfers, Paying, PaymentRun, Record, Row, Sheet, Transfer, Transfers,
};
use gridlock_protocol::{Account, Digest, RunId, date_of, day_of};
use jiff::civil::Date;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::bills::{bills_in, due_day, name, remedy, unsent_files};
use crate::failure::Failure;
use crate::final_check::{Claim, Due};
use crate::payees::{self, Accounts, Payees, iban};
use crate::payment_file::{self, PaymentFile, Ticket};
use crate::reading::{Given, short};
use crate::repeats;
use crate::report::count;
use crate::session::Session;

/// What the firm asks for, beside its files.
#[derive(Deserialize)]
pub struct Request {
    pub due_by: Option<Date>,
    pub booked_through: Option<u64>,
    /// Or else the file is a pain.001.
    pub is_csv: bool,
    pub from: Option<String>,
    pub new_accounts: Vec<String>,
    /// See [`repeats::other_transfers`].
    pub again: Option<String>,
    /// Nobody would see that its file has gone out before.
    #[serde(skip)]
    pub is_unattended: bool,
}

/// A request that has been read.
pub struct Plan {
    /// The change that takes its bills out.
    pub paying: Paying,
    /// One for each of those.
    bills: Vec<BillToPay>,
    form: Form,
    left_out: Vec<Value>,
    due: Due,
    /// Its run had not been made.
    is_new: bool,
}

enum Form {
    Proposal(Proposal),
    /// An order for each bill, still without its amount.
    Own {
        orders: Vec<Order>,
        accounts: Accounts,
        payer: String,
        is_csv: bool,
    },
}

/// What a request has come to.
pub struct Written {
    /// Unless nothing is to pay.
    pub file: Option<PaymentFile>,
    /// What to say if there is none.
    pub why_no_file: &'static str,
    /// Why each bill is left out on which something may be owed.
    pub unpaid: Vec<String>,
    pub report: Value,
    pub sentences: Vec<String>,
}

impl Plan {
    /// Call it after a fetch. What the files say to lower a debt goes into the queue.
    pub fn of(session: &Session, request: Request, given: Given) -> Result<Self> {
        let (proposals, given) = given.split_off(Proposal::is_meant);
        let usage = |message| Failure::new("usage", message);
        ensure!(
            proposals.len() + usize::from(request.due_by.is_some()) <= 1,
            usage("give one proposal, or a day")
        );
        ensure!(proposals.is_empty() || !request.is_csv, usage("a proposal is written as .xml"));
        ensure!(!session.book_lacks_files()?, unsent_files());
        let import = session.import_to_pay(&given)?;
        if request.due_by.is_some() {
            // The amounts are the book's, so it must have all that the firm knows.
            ensure!(
                import.items.iter().all(|it| it.is_as_issued),
                usage("nothing was taken out: with a day give no table. Send it first, or pay by it alone")
            );
        }
        let payees = payees::with(payees::stored(&session.firm), &import);
        let asked = if proposals.is_empty() { &given.sources } else { &proposals };
        let mut files =
            Vec::from_iter(asked.iter().filter(|_| request.due_by.is_none()).map(|it| Digest(it.hash())));
        files.sort();
        let hash = short(Digest::of("gridlock v4 payment run", &(request.due_by.map(day_of), files)));
        let mut sheet = session.firm.sheet()?;
        sheet.record.note_documents(payees::accounts_in(&payees), session.firm.today());
        let made = sheet.payment_run(hash);
        ensure!(request.due_by.is_none() || made.is_some() || !sheet.knows_none(), unsent_files());
        let known = (&sheet.record, made);

        let due = Due::of(session, request.due_by.map(day_of), proposals.is_empty().then_some(&import))?;
        let mut left_out = Vec::new();
        let (bills, form) = if let Some(source) = proposals.first() {
            read_proposal(session, source, &payees, &mut left_out)?
        } else if let Some(day) = request.due_by {
            left_out.extend(outside_bills(session, &sheet, day_of(day)));
            let due = session
                .firm
                .due_by(day_of(day), hash)?
                .into_iter()
                .filter_map(|it| sheet.rows[&it.key].invoice.as_ref());
            let bills = due.map(|it| {
                let (counterparty, number) = (it.counterparty.clone(), it.number.clone());
                (BillToPay { counterparty, number, amount_cents: None }, &*it.name)
            });
            make_orders(session, &request, known, bills.collect(), &payees, &mut left_out)?
        } else {
            let unsent = import.findings.iter().filter(|it| {
                it.problem.severity() == Severity::LeftOut || matches!(it.problem, Problem::NotAMember(_))
            });
            left_out.extend(
                unsent.map(|it| json!({"code": it.problem.code(), "message": format!("Left out: {it}.")})),
            );
            make_orders(session, &request, known, bills_in(&import)?, &payees, &mut left_out)?
        };
        let mut paying = Paying { request: Some(hash), ..BillToPay::paying(&bills, None) };
        if let Form::Proposal(proposal) = &form {
            paying.net_transfers = proposal.transfers.iter().filter_map(as_net_transfer).collect();
            paying.other_transfers = repeats::other_transfers(proposal, request.again.as_deref())?;
            if made.is_none() {
                let accepted = payees::accepted(&request.new_accounts)?;
                Accounts::of(&session.firm)?.check(&sheet.record, proposal, &accepted)?;
            }
            paying.accounts = proposal.transfers.iter().flat_map(accounts_of_its_bills).collect();
            if made.is_none() && request.again.is_none() {
                let others = &paying.other_transfers;
                repeats::ask(proposal, others, sheet.record.repeats(others, session.firm.today()))?;
            }
        }
        paying.booked = session.take_in_to_pay(&given, &import, request.booked_through)?.map(RunId);
        if let Form::Own { orders, .. } = &form {
            let all = bills.iter().zip(orders).filter(|(_, order)| !order.account.is_empty());
            paying.accounts = all.map(|(bill, order)| (bill.key(), order.account.clone())).collect();
        }
        paying.repeats = !request.is_unattended;
        paying.ticket = match made {
            Some(run) if Ticket::of(&session.firm, &run)?.is_some() => run.ticket,
            _ => Ticket::draw(&session.firm, request.due_by)?,
        };
        Ok(Self { paying, bills, form, left_out, due, is_new: made.is_none() })
    }

    /// Call it once its change is saved, and all runs that had closed by then are over.
    pub fn finish(self, session: &Session, account: &Account) -> Result<Written> {
        let Self { paying, bills, form, mut left_out, due, is_new } = self;
        let Transfers { run, bills: mut transfers, others } =
            session.firm.transfers(&paying, account)?.map_err(refusal)?;
        let amounts = transfers.iter().map(|it| it.map_or(0, |it| it.cents));
        let mut rewritten = None;
        let (file, amounts) = match form {
            Form::Proposal(mut proposal) => {
                left_out.extend(repeats::keep_only(&mut proposal, &others));
                let by_key =
                    HashMap::<Key, u64>::from_iter(paying.bills.iter().map(|it| it.key).zip(amounts));
                let (file, amounts) = proposal.rewrite(|it| by_key[&as_bill(it).key()])?;
                take_off_its_credits(&proposal, &amounts, &mut transfers);
                rewritten = Some(proposal);
                (file, amounts)
            }
            Form::Own { orders, accounts, payer, is_csv } => {
                accounts.store(&session.firm)?;
                let orders = orders.into_iter().zip(amounts).map(|(order, cents)| Order { cents, ..order });
                let orders = Vec::from_iter(orders.filter(|it| it.cents > 0));
                let amounts = orders.iter().map(|it| it.cents).collect();
                let orders = run.filter(|_| !orders.is_empty()).map(|run| Orders {
                    run: run.number,
                    message_id: format!("GL{}-{}-{:08X}", run.number, date_of(run.day), run.id),
                    date: date_of(run.day),
                    currency: session.currency().to_owned(),
                    orders,
                });
                let own = accounts.own.unwrap_or_default();
                let file = orders.map(|it| if is_csv { Ok(it.to_csv()) } else { it.to_pain(&payer, &own) });
                (file.transpose()?, amounts)
            }
        };
        let mut paid = Vec::new();
        for (bill, &transfer) in bills.iter().zip(&transfers) {
            match transfer {
                Ok(Transfer { cents: 0, credit_cents: 0, .. }) => left_out.push(omission(bill, "set_off", "it is wholly set off")),
                Ok(Transfer { cents: 0, .. }) => left_out.push(omission(bill, "credited", "credits cover it")),
                Ok(Transfer { cents, credit_cents, .. }) => paid.push(
                    json!({"counterparty": bill.counterparty, "number": bill.number, "pay_cents": cents, "credit_cents": credit_cents}),
                ),
                Err(why) => left_out.push(omission(bill, why.code(), &format!("{why}. {}", remedy(why)))),
            }
        }
        let total: u128 = transfers.iter().flatten().map(|it| u128::from(it.cents)).sum();
        let in_file = amounts.iter().filter(|&&it| it > 0).count();
        left_out.extend(of_unwritten_runs(session, run)?);
        // Every payment file goes out through here.
        let proposal = rewritten.as_ref().map(|it| (it, &others));
        Claim {
            file: file.as_deref(),
            run,
            is_new,
            paying: &paying,
            proposal,
            bills: &bills,
            transfers: &transfers,
            left_out: &left_out,
        }
        .check(session, &due)?;
        let file = file
            .zip(run)
            .map(|(text, run)| PaymentFile::begin(&session.firm, text, run, paying.ticket))
            .transpose()?;
        let was_made_before = file.as_ref().is_some_and(|it| !it.is_the_first);
        let mut sentences =
            Vec::from_iter(left_out.iter().filter_map(|it| Some(it["message"].as_str()?.to_owned())));
        if let Some(PaymentRun { number, day, .. }) = run {
            let (bills, total) = (count(paid.len(), "bill"), Money::total(total));
            sentences.push(format!("Payment run {number} pays {} {total} on {bills}.", session.currency()));
            sentences.extend(
                was_made_before.then(|| {
                    format!("It was made on {}: see that the bank has not had it yet.", date_of(day))
                }),
            );
        }
        sentences.extend(file.is_some().then(|| format!("Its file has {}.", count(in_file, "transfer"))));
        let is_owed = |it: &&Value| !["set_off", "credited"].iter().any(|code| it["code"] == *code);
        let why_no_file = match left_out.iter().find(is_owed) {
            Some(_) => "no file was made, and what is left out may still be owed",
            None => "nothing is left to pay, so no file was written",
        };
        // The firm's standing has those.
        let unpaid = left_out
            .iter()
            .filter(|it| is_owed(it) && it["code"] != "no_file")
            .filter_map(|it| Some(it["message"].as_str()?.to_owned()))
            .collect();
        let report = json!({
            "payment_run": run.map(|it| it.number),
            "is_repeated": was_made_before,
            "bills": paid,
            "pay_cents": total,
            "transfers": in_file,
            "left_out": left_out,
        });
        Ok(Written { file, why_no_file, unpaid, report, sentences })
    }
}

/// The bills of this folder's other runs that may have no file.
fn of_unwritten_runs(session: &Session, own: Option<PaymentRun>) -> Result<Vec<Value>> {
    let sheet = session.firm.sheet()?;
    let mut unwritten =
        HashMap::<_, _>::from_iter(payment_file::unwritten(&session.firm, &sheet.all_payment_runs())?);
    own.map(|run| unwritten.remove(&run.number));
    let left_out = |row: &Row| {
        let (advice, invoice) = (unwritten.get(&row.transfer()?.run)?, row.invoice.clone()?);
        let bill =
            BillToPay { counterparty: invoice.counterparty, number: invoice.number, amount_cents: None };
        Some(omission(
            &bill,
            "no_file",
            &format!("it is in an earlier run. {}", advice.trim_end_matches('.')),
        ))
    };
    Ok(sheet.rows.values().filter_map(left_out).collect())
}

/// Lowers the figures of a proposal's bills to what its transfers, with these new amounts, pay on them.
fn take_off_its_credits(proposal: &Proposal, amounts: &[u64], figures: &mut [Result<Transfer, NoFigure>]) {
    let mut figures = figures.iter_mut();
    for (transfer, mut left) in proposal.transfers.iter().zip(amounts.iter().copied()) {
        for figure in figures.by_ref().take(transfer.bills().len()).flatten() {
            figure.credit_cents = figure.cents.saturating_sub(left);
            figure.cents -= figure.credit_cents;
            left -= figure.cents;
        }
    }
}

fn as_bill(it: &ProposedBill) -> BillToPay {
    BillToPay {
        counterparty: it.counterparty.clone(),
        number: it.number.clone(),
        amount_cents: Some(it.cents),
    }
}

fn accounts_of_its_bills(it: &gridlock_bookkeeping::Transfer) -> impl Iterator<Item = (Key, String)> {
    it.bills().iter().filter_map(|bill| Some((as_bill(bill).key(), it.account.clone()?)))
}

fn as_net_transfer(it: &gridlock_bookkeeping::Transfer) -> Option<NetTransfer> {
    it.credits.first().map(|_| NetTransfer {
        bills: it.bills().iter().map(|it| as_bill(it).key()).collect(),
        credits: it.credits.iter().map(|it| (as_bill(it).key(), it.cents)).collect(),
    })
}

fn read_proposal(
    session: &Session,
    source: &Source,
    payees: &Payees,
    left_out: &mut Vec<Value>,
) -> Result<(Vec<BillToPay>, Form)> {
    let view = session.firm.view(None)?;
    let listed = Vec::from_iter(view.lines.iter().map(|it| (&it.invoice, it.left_cents)));
    let credits = session.firm.sheet()?.credits;
    let credit = |id: &str, number: &str| {
        let row = BillToPay { counterparty: id.to_owned(), number: number.to_owned(), amount_cents: None };
        credits.get(&row.key()).copied()
    };
    let rows = Rows { listed: &listed, credit: &credit };
    let proposal = Proposal::read(source, session.currency(), rows, payees, &session.settings()?).map_err(
        |finding| Failure::new("findings", format!("nothing was taken out, so pay nothing. {finding}")),
    )?;
    let mut bills = Vec::new();
    let mut unknown = Vec::new();
    for transfer in &proposal.transfers {
        match &transfer.purpose {
            Purpose::Other | Purpose::Repeated => {}
            Purpose::Bills(own) => bills.extend(own.iter().map(as_bill)),
            Purpose::UnknownPayee => unknown.push(transfer.payee.clone()),
            Purpose::Unclear => left_out.push(omission_of_unclear(transfer)),
        }
    }
    unknown.sort();
    unknown.dedup();
    if !unknown.is_empty() {
        let message = format!(
            "nothing was taken out, so pay nothing. These payees may be members: {unknown:?}. Say once who each is, on the \
             page or with `{} contact NAME ID` (or `--not-a-member`)",
            crate::program()
        );
        bail!(Failure::new("unknown_party", message).with_report(json!({"unknown_payees": unknown})));
    }
    Ok((bills, Form::Proposal(proposal)))
}

/// A bill without a sound account is in no pain.001, and so stays as it is.
fn make_orders(
    session: &Session,
    request: &Request,
    (record, made): (&Record, Option<PaymentRun>),
    asked: Vec<(BillToPay, &str)>,
    payees: &Payees,
    left_out: &mut Vec<Value>,
) -> Result<(Vec<BillToPay>, Form)> {
    let mut accounts = Accounts::of(&session.firm)?;
    accounts.own = request.from.as_deref().map(iban).transpose()?.or(accounts.own);
    ensure!(
        request.is_csv || accounts.own.is_some(),
        Failure::new("no_account", "nothing was taken out: say once from which account you pay (--from)")
    );
    let accepted = payees::accepted(&request.new_accounts)?;
    let (mut bills, mut orders) = (Vec::new(), Vec::new());
    let unknown = Payee::default();
    let of_the_run =
        record.payments().filter(|it| it.1.zip(made).is_some_and(|(run, made)| run.number == made.number));
    let paid_to = HashMap::<_, _>::from_iter(of_the_run.flat_map(|it| it.2).map(|it| (it.key, &it.account)));
    for (bill, name) in asked {
        let id = normalise_firm_id(&bill.counterparty);
        let payee = payees.get(&(id.clone(), normalise_number(&bill.number))).unwrap_or(&unknown);
        let as_before =
            paid_to.get(&bill.key()).and_then(|it| payee.all_accounts().find(|own| it.as_ref() == Some(own)));
        let chosen = as_before.cloned().or_else(|| accounts.choose(record, &id, payee, &accepted));
        let account = match (chosen, payee.all_accounts().next()) {
            (Some(account), _) => account,
            _ if payee.is_collected => String::new(),
            (None, None) if request.is_csv => String::new(),
            (None, None) => {
                let why = "no e-invoice here gives its IBAN. Name its e-invoice too, or write a .csv, or use your ledger's proposal";
                left_out.push(omission(&bill, "no_account", why));
                continue;
            }
            (None, Some(_)) => {
                let given = Vec::from_iter(payee.all_accounts().map(String::as_str)).join(" or ");
                let why = format!(
                    "its account {given} may not be this supplier's: its documents and earlier payments disagree, or this computer lacks some. Ask the supplier, and then give it as a new account (--new-account)"
                );
                left_out.push(omission(&bill, "changed_account", &why));
                continue;
            }
        };
        let own = accounts.own.as_deref().unwrap_or_default();
        if !request.is_csv && !payee.is_collected && !is_plain_transfer(own, &account, &payee.reference) {
            let why = format!(
                "a bank needs more than its e-invoice gives to pay {account}. Write a .csv, or use your ledger's proposal"
            );
            left_out.push(omission(&bill, "no_plain_transfer", &why));
            continue;
        }
        let BillToPay { counterparty, number, .. } = bill.clone();
        orders.push(Order {
            counterparty,
            name: name.to_owned(),
            number,
            cents: 0,
            account,
            reference: payee.reference.clone(),
        });
        bills.push(bill);
    }
    // A supplier may misname its buyer, so most of them decide.
    let mut names = HashMap::<&str, usize>::new();
    payees
        .values()
        .filter(|it| !it.payer.is_empty())
        .for_each(|it| *names.entry(&it.payer).or_default() += 1);
    let payer = names
        .into_iter()
        .max_by_key(|&(name, count)| (count, name))
        .map_or(session.firm.id().as_str(), |it| it.0);
    Ok((bills, Form::Own { orders, accounts, payer: payer.to_owned(), is_csv: request.is_csv }))
}

/// Those that are due by this day. Only the folder that has sent their files knows which they are.
fn outside_bills(session: &Session, sheet: &Sheet, day: Day) -> Vec<Value> {
    if sheet.outside_due.is_none_or(|first| first > day) {
        return Vec::new();
    }
    let mut due = session.taken().outside;
    let is_the_latest = crate::bills::digest(&due) == sheet.outside_digest;
    due.retain(|it| due_day(it) <= day);
    if !is_the_latest {
        let message = "Left out: bills that take no part, such as those of non-members. The computer that last sent your files can name them.";
        return vec![json!({"code": "not_in_the_book", "message": message})];
    }
    let mut named = HashSet::new();
    let bills = due.into_iter().map(|OutsideBill { counterparty, number, code, .. }| {
        (BillToPay { counterparty, number, amount_cents: None }, code)
    });
    let bills = bills.filter(|(bill, _)| {
        sheet.rows.get(&bill.key()).is_none_or(|row| row.invoice.is_none()) && named.insert(bill.key())
    });
    bills
        .map(|(bill, code)| omission(&bill, &code, &format!("it takes no part ({code}). See whether it is paid, collected or in a proposal, before you pay it as usual")))
        .collect()
}

fn omission(bill: &BillToPay, code: &str, why: &str) -> Value {
    let message = format!("Left out: {}, since {why}.", name(bill));
    json!({"counterparty": bill.counterparty, "number": bill.number, "code": code, "message": message})
}

fn omission_of_unclear(transfer: &gridlock_bookkeeping::Transfer) -> Value {
    let why = "the bills and credits that it names are not all in your book, do not add up, or are in an earlier transfer. \
               Send your open invoices and repeat this, or `pay` those bills by their numbers";
    let message = format!("Left out: {}, since {why}.", repeats::name(transfer));
    json!({"line": transfer.line, "code": "unclear_transfer", "message": message})
}

fn refusal(why: NoTransfers) -> Failure {
    match why {
        NoTransfers::Waits(why @ NoFigure::NotSaved) => {
            Failure::new(why.code(), "this was not saved, so give the bank nothing. Ask again")
        }
        NoTransfers::Waits(why) => Failure::new(
            why.code(),
            format!("the bills are taken out, but one cannot be paid yet: {why}. {}", remedy(why)),
        ),
        NoTransfers::Outdated(PaymentRun { number, day, .. }) => Failure::new(
            "payment_run_outdated",
            format!(
                "that is payment run {number} of {}, and its file cannot be written again: your files have since shown \
                 some of its bills as paid, lower or in doubt, or this computer lacks their accounts or its record. If the bank has never \
                 carried it out, cancel it (`pay --cancel {number}`)",
                date_of(day)
            ),
        ),
    }
}
