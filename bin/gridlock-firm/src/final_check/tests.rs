//! Each test starts from an honest run, which passes, and plants faults in what the check is given.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use gridlock_book::{Day, Invoice, Side};
use gridlock_bookkeeping::{Order, Orders, OutsideBill, Proposal, Rows, Settings, Source};
use gridlock_client::BillToPay;
use gridlock_client::rules::{
    Closed, Credited, EInvoice, Exported, Facts, Figure, Key, Moment, NoFigure, Paid, Paying, Row, Setoff,
    Sheet, Transfer, Way,
};
use gridlock_protocol::{RunId, day_of};
use jiff::civil::date;
use serde_json::{Value, json};

use super::{Books, Claim, Due, Fault};

const ACCOUNT: &str = "DE02120300000000202051";
const OWN: &str = "DE89370400440532013000";

struct Run {
    books: Books,
    outside: Vec<OutsideBill>,
    paying: Paying,
    proposal: Option<(Proposal, BTreeSet<usize>)>,
    bills: Vec<BillToPay>,
    transfers: Vec<Result<Transfer, NoFigure>>,
    left_out: Vec<Value>,
    file: String,
}

#[derive(Clone, Copy, PartialEq)]
enum Form {
    Csv,
    Pain,
    Proposal,
}

fn bill(number: &str) -> BillToPay {
    BillToPay { counterparty: "B".into(), number: number.into(), amount_cents: None }
}

fn key(number: &str) -> Key {
    bill(number).key()
}

fn today() -> Day {
    day_of(date(2027, 2, 4))
}

fn listed(number: &str, cents: u64) -> (Key, Row) {
    let invoice = Invoice {
        side: Side::Payable,
        counterparty: "B".into(),
        number: number.into(),
        amount_cents: cents,
        name: "Bravo".into(),
        issued: "2027-01-04".into(),
        due: "2027-02-04".into(),
    };
    let exported = Some(Exported { cents, basis: RunId(0), file: None });
    (key(number), Row { invoice: Some(invoice), exported, ..Row::default() })
}

fn pays(cents: u64) -> Result<Transfer, NoFigure> {
    Ok(Transfer { run: 1, cents, ..Transfer::default() })
}

fn named(counterparty: &str, number: &str) -> Value {
    json!({"counterparty": counterparty, "number": number, "code": "withdrawn"})
}

/// One transfer for RE1 and RE2, the rent, and one that the book does not explain.
fn proposal() -> String {
    let share = |number, euros| {
        format!(
            "<Strd><RfrdDocInf><Nb>{number}</Nb></RfrdDocInf><RfrdDocAmt><RmtdAmt>{euros}</RmtdAmt></RfrdDocAmt></Strd>"
        )
    };
    let transfer = |payee, euros, text: &str| {
        format!(
            "\n<CdtTrfTxInf><Amt><InstdAmt Ccy='EUR'>{euros}</InstdAmt></Amt><Cdtr><Nm>{payee}</Nm></Cdtr>\
             <Purp><Cd>{}</Cd></Purp><RmtInf>{text}</RmtInf></CdtTrfTxInf>",
            if payee == "Bravo" { "SUPP" } else { "TAXS" }
        )
    };
    let transfers = [
        transfer("Bravo", "10.50", &(share("RE1", "10.00") + &share("RE2", "0.50"))),
        transfer("Treasury", "9.00", "<Ustrd>VAT</Ustrd>"),
        transfer("Bravo", "7.00", "<Ustrd>RE77</Ustrd>"),
    ];
    format!(
        "<Document><CstmrCdtTrfInitn><PmtInf>{}</PmtInf></CstmrCdtTrfInitn></Document>",
        transfers.concat()
    )
}

impl Run {
    /// Run 1 has set off 4.00 of RE1's 10.00. It pays the rest, and the 0.50 of RE2. RE3 is withdrawn.
    fn honest(form: Form) -> Self {
        let rows = BTreeMap::from([listed("RE1", 1000), listed("RE2", 50), listed("RE3", 70)]);
        let mut facts = Facts { published: RunId(1), ..Facts::at(Moment { ms: 0, day: today() }) };
        facts
            .setoffs
            .insert(key("RE1"), vec![Setoff { run: RunId(1), cents: 400, left_cents: 600, issued: None }]);
        let sheet = Sheet { rows, ..Sheet::default() };
        let mut run = Self {
            books: Books { sheet, facts, paid_cents: HashMap::new(), currency: "EUR".into() },
            outside: Vec::new(),
            paying: Paying::default(),
            proposal: None,
            bills: vec![bill("RE1"), bill("RE2")],
            transfers: vec![pays(600), pays(50)],
            left_out: vec![named("B", "RE3")],
            file: String::new(),
        };
        if form == Form::Proposal {
            let listed =
                Vec::from_iter(run.books.sheet.listed().into_iter().map(|it| (it.1, it.1.amount_cents)));
            let source = Source::new("proposal.xml", proposal().into_bytes());
            let rows = Rows { listed: &listed, credit: &|_, _| None };
            let read = Proposal::read(&source, "EUR", rows, &BTreeMap::new(), &Settings::default()).unwrap();
            run.left_out.push(json!({"line": read.transfers[2].line, "code": "unclear_transfer"}));
            run.proposal = Some((read, BTreeSet::from([2])));
            run.bills.iter_mut().zip([1000, 50]).for_each(|(bill, cents)| bill.amount_cents = Some(cents));
        }
        run.write(form);
        assert_eq!(run.check(), Ok(()));
        run
    }

    fn write(&mut self, form: Form) {
        let amounts = self.bills.iter().zip(self.transfers.iter().map(|it| it.map_or(0, |it| it.cents)));
        if let Some((proposal, _)) = &self.proposal {
            let amounts = HashMap::<_, _>::from_iter(amounts.map(|(bill, cents)| (&bill.number, cents)));
            self.file = proposal.rewrite(|it| amounts[&it.number]).unwrap().0.unwrap();
            return;
        }
        let order = |(bill, cents): (&BillToPay, u64)| Order {
            counterparty: "B".into(),
            name: "Bravo".into(),
            number: bill.number.clone(),
            cents,
            account: ACCOUNT.into(),
            reference: String::new(),
        };
        let orders = amounts.filter(|it| it.1 > 0).map(order).collect();
        let orders =
            Orders { run: 1, message_id: "1".into(), date: date(2027, 2, 4), currency: "EUR".into(), orders };
        self.file = if form == Form::Csv { orders.to_csv() } else { orders.to_pain("Alpha", OWN).unwrap() };
        self.paying.accounts = self.bills.iter().map(|it| (it.key(), ACCOUNT.into())).collect();
    }

    fn row(&mut self, number: &str) -> &mut Row {
        self.books.sheet.rows.get_mut(&key(number)).unwrap()
    }

    fn check(&self) -> Result<(), Fault> {
        let claim = Claim {
            file: Some(&*self.file).filter(|it| !it.is_empty()),
            run: None,
            is_new: true,
            paying: &self.paying,
            proposal: self.proposal.as_ref().map(|(proposal, others)| (proposal, others)),
            bills: &self.bills,
            transfers: &self.transfers,
            left_out: &self.left_out,
        };
        let Books { sheet, facts, .. } = &self.books;
        claim.check_against(&self.books, &Due::by(today(), sheet, facts, &self.outside))
    }
}

/// What the check says of an honest run after this, with its file written anew.
fn after(form: Form, plant: impl Fn(&mut Run)) -> Result<(), Fault> {
    let mut run = Run::honest(form);
    plant(&mut run);
    run.write(form);
    run.check()
}

fn with_a_file(form: Form, from: &str, to: &str) -> Result<(), Fault> {
    let mut run = Run::honest(form);
    assert!(run.file.contains(from), "{from} in {}", run.file);
    run.file = run.file.replace(from, to);
    run.check()
}

fn of_b(number: &str) -> String {
    format!("bill {number} from B")
}

fn as_an_einvoice(row: &mut Row) {
    let cents = row.exported.take().unwrap().cents;
    row.einvoice = Some(EInvoice { cents, is_in_files: true, ..EInvoice::default() });
}

#[test]
fn a_file_that_differs_from_what_the_firm_is_told_is_refused() {
    for (form, from, to, at) in [
        (Form::Csv, "6.00", "6.01", 1),
        (Form::Csv, "RE2", "RE3", 2),
        (Form::Csv, "\"B\"", "\"C\"", 1),
        (Form::Csv, "EUR", "CHF", 1),
        (Form::Csv, ACCOUNT, OWN, 1),
        (Form::Pain, "<EndToEndId>RE2", "<EndToEndId>RE3", 2),
        (Form::Pain, ACCOUNT, OWN, 1),
        (Form::Proposal, "9.00", "90.00", 2),
        (Form::Proposal, "Bravo", "Mallory", 1),
        (Form::Proposal, "6.50", "10.50", 1),
        (Form::Proposal, "<RmtdAmt>6.00", "<RmtdAmt>10.00", 1),
    ] {
        assert_eq!(with_a_file(form, from, to), Err(Fault::WrongTransfer(at)), "{from} as {to}");
    }
    assert!(matches!(with_a_file(Form::Pain, ">6.00<", ">6.01<"), Err(Fault::Unreadable(_))));
    assert!(matches!(with_a_file(Form::Pain, "</Document>", ""), Err(Fault::Unreadable(_))));
    assert!(matches!(with_a_file(Form::Csv, "6.00", "six"), Err(Fault::Unreadable(_))));

    let mut run = Run::honest(Form::Csv);
    let last = format!("{}\n", run.file.lines().last().unwrap());
    run.file += &last;
    assert_eq!(run.check(), Err(Fault::WrongTransfer(3)));
    run.file = run.file.replace(&last, "");
    assert_eq!(run.check(), Err(Fault::WrongTransfer(2)));
    run.file.clear();
    assert_eq!(run.check(), Err(Fault::WrongTransfer(1)));
    let mut run = Run::honest(Form::Proposal);
    run.file = proposal();
    assert_eq!(run.check(), Err(Fault::WrongTransfer(1)));
}

#[test]
fn one_cent_too_many_is_refused_whatever_has_settled_it() {
    let plants: [fn(&mut Run); 10] = [
        |run| run.transfers[0] = pays(601),
        |run| run.books.facts.setoffs.get_mut(&key("RE1")).unwrap()[0].cents += 1,
        |run| run.books.facts.setoffs.get_mut(&key("RE1")).unwrap()[0].left_cents -= 1,
        |run| run.books.paid_cents.extend([(key("RE1"), 1)]),
        |run| run.books.sheet.credits.extend([(key("RE1"), 1)]),
        |run| run.bills[0].amount_cents = Some(999),
        |run| run.row("RE1").closed = Some(Closed::PartPaid),
        |run| run.row("RE1").on_account_cents = 1,
        |run| {
            run.row("RE1").einvoice = Some(EInvoice { cents: 999, is_in_files: true, ..EInvoice::default() })
        },
        |run| {
            as_an_einvoice(run.row("RE1"));
            run.row("RE1").credited = Some(Credited { note: 1, net_cents: 999 });
            run.row("RE1").closed = Some(Closed::Credited { is_whole: false });
        },
    ];
    for (at, plant) in plants.into_iter().enumerate() {
        for form in [Form::Csv, Form::Pain, Form::Proposal] {
            assert_eq!(after(form, plant), Err(Fault::Overpaid(of_b("RE1"))), "fault {at}");
        }
    }
    let unbilled = after(Form::Csv, |run| drop(run.books.sheet.rows.remove(&key("RE2"))));
    assert_eq!(unbilled, Err(Fault::Overpaid(of_b("RE2"))));
}

#[test]
fn a_booked_setoff_and_a_credit_note_come_off_once() {
    let booked = |run: &mut Run| {
        let figure = Some(Figure { cents: 600, open_cents: Some(600), booked: Some(RunId(1)) });
        run.row("RE1").exported.as_mut().unwrap().cents = 600;
        run.row("RE1").paid = Some(Paid { figure, ..Paid::default() });
        run.bills[0].amount_cents = Some(600);
    };
    let credited = |run: &mut Run| {
        as_an_einvoice(run.row("RE1"));
        run.row("RE1").credited = Some(Credited { note: 1, net_cents: 900 });
        run.row("RE1").closed = Some(Closed::Credited { is_whole: false });
        run.transfers[0] = Ok(Transfer { run: 1, cents: 500, credit_cents: 100, rest_cents: 0 });
    };
    assert_eq!([after(Form::Csv, booked), after(Form::Csv, credited)], [Ok(()), Ok(())]);
}

/// The list has booked the setoff of 4.00, and does not say so.
#[test]
fn a_setoff_that_may_be_taken_off_twice_is_refused() {
    let fallen = |is_confirmed| {
        after(Form::Csv, |run| {
            run.books.sheet.inferred_after = Some(RunId(0));
            run.row("RE1").exported.as_mut().unwrap().cents = 600;
            run.row("RE1").is_confirmed = is_confirmed;
            run.transfers[0] = pays(200);
        })
    };
    assert_eq!(
        [fallen(false), fallen(true)],
        [Err(Fault::Unnamed(format!("the rest of {}", of_b("RE1")))), Ok(())]
    );
}

#[test]
fn a_bill_in_two_places_is_refused() {
    let twice = |run: &mut Run| {
        run.bills.push(bill("re 2"));
        run.transfers.push(pays(50));
    };
    assert_eq!(after(Form::Csv, twice), Err(Fault::Twice(of_b("re 2"))));
    assert_eq!(after(Form::Pain, |run| run.left_out.push(named("B", "RE2"))), Err(Fault::Twice(of_b("RE2"))));
}

#[test]
fn a_due_bill_in_no_place_is_refused() {
    let unnamed = |number| Err(Fault::Unnamed(of_b(number)));
    let silent = |plant: fn(&mut Row)| {
        after(Form::Csv, |run| {
            run.left_out.clear();
            plant(run.row("RE3"));
        })
    };
    fn in_a_run(cents: u64) -> Option<Paid> {
        Some(Paid { way: Way::InRun(pays(cents).unwrap()), ..Paid::default() })
    }
    assert_eq!(silent(|row| row.is_withdrawn = true), unnamed("RE3"));
    assert_eq!(silent(|row| row.paid = in_a_run(69)), unnamed("RE3"));
    assert_eq!(silent(|row| row.paid = Some(Paid { way: Way::Reserved, ..Paid::default() })), unnamed("RE3"));
    assert_eq!(silent(|row| row.closed = Some(Closed::PartPaid)), unnamed("RE3"));
    assert_eq!(silent(|row| row.paid = in_a_run(70)), Ok(()));
    assert_eq!(silent(|row| row.closed = Some(Closed::Paid)), unnamed("RE3"));
    assert_eq!(silent(|row| row.closed = Some(Closed::Credited { is_whole: true })), unnamed("RE3"));
    let paid_einvoice = |row: &mut Row| {
        as_an_einvoice(row);
        row.closed = Some(Closed::Paid);
    };
    assert_eq!(silent(paid_einvoice), Ok(()));
    let half_in_a_run = |row: &mut Row| {
        let half = Transfer { run: 1, cents: 70, credit_cents: 0, rest_cents: 70 };
        row.paid = Some(Paid { way: Way::InRun(half), ..Paid::default() });
    };
    assert_eq!(silent(half_in_a_run), unnamed("RE3"));
    assert_eq!(silent(|row| row.invoice.as_mut().unwrap().due = "2027-02-05".into()), Ok(()));
    assert_eq!(after(Form::Csv, |run| run.transfers[1] = Err(NoFigure::Withdrawn)), unnamed("RE2"));

    let mut run = Run::honest(Form::Proposal);
    run.left_out.pop();
    assert_eq!(run.check(), Err(Fault::Unnamed("the transfer of 7.00 to Bravo in line 4".into())));
}

#[test]
fn a_non_members_due_bill_must_be_named() {
    let mut run = Run::honest(Form::Csv);
    run.books.sheet.outside_due = Some(today());
    assert_eq!(run.check(), Err(Fault::Unnamed("a bill that takes no part (not_in_the_book)".into())));
    let (counterparty, number, code) = ("Power".into(), "5501".into(), "not_a_member".into());
    run.outside.push(OutsideBill { counterparty, number, due: Some("2027-02-04".into()), code });
    assert_eq!(run.check(), Err(Fault::Unnamed("bill 5501 from Power".into())));
    run.left_out.push(named("Power", "5501"));
    assert_eq!(run.check(), Ok(()));
}

#[test]
fn a_fault_in_the_last_of_20_000_transfers_is_found() {
    for form in [Form::Csv, Form::Pain] {
        let many = |run: &mut Run| {
            for number in (1..=20_000).map(|it| format!("={it}/{}", "x".repeat(it % 40))) {
                run.books.sheet.rows.extend([listed(&number, 100)]);
                run.bills.push(bill(&number));
                run.transfers.push(pays(100));
            }
            *run.transfers.last_mut().unwrap() = pays(101);
        };
        assert_eq!(after(form, many), Err(Fault::Overpaid(of_b("=20000/"))));
    }
}
