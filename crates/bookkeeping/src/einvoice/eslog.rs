//! Slovenia's e-SLOG 2.0. It is EN 16931 in the segments of EDIFACT, where a code says what each value is.

use roxmltree::Node;

use super::amounts::{Amounts, ROUNDING, figure};
use super::document::{Document, Trader};
use super::means::DIRECT_DEBIT;
use super::nodes::{Fault, at_most_one, cents, currency, days, earliest, one, sum, texts};
use crate::Problem;
use crate::words::is_filler;
use crate::xml::{line_of, select, text, text_at, whole_text};

/// The path to a kind of segment, and those from there to its code and to its value.
struct Segment([&'static str; 3]);

const DATE: Segment = Segment(["S_DTM/C_C507", "D_2005", "D_2380"]);
const TERM: Segment = Segment(["G_SG8/S_DTM/C_C507", "D_2005", "D_2380"]);
const AMOUNT: Segment = Segment(["G_SG50/S_MOA/C_C516", "D_5025", "D_5004"]);
const CURRENCY: Segment = Segment(["G_SG7/S_CUX/C_C504", "D_6347", "D_6345"]);
const TEXT: Segment = Segment(["S_FTX", "D_4451", "C_C108/*"]);
const REFERENCE: Segment = Segment(["G_SG1/S_RFF/C_C506", "D_1153", "D_1154"]);
const ID: Segment = Segment(["G_SG3/S_RFF/C_C506", "D_1153", "D_1154"]);

/// Of code list UNTDID 5025: BT-115, BT-112, BT-113 and BT-114, and then BT-106 to BT-111, which are in the total.
const KNOWN_AMOUNTS: [&str; 10] = ["9", "388", "113", "366", "79", "260", "259", "389", "176", "2"];
/// Of code list UNTDID 1225: none, a duplicate, an original, a copy and a further transmission.
const PLAIN_FUNCTIONS: [&str; 5] = ["", "7", "9", "31", "43"];

impl Segment {
    /// The values of those with this code.
    fn values<'a>(&self, from: Node<'a, 'a>, code: &str) -> Vec<Node<'a, 'a>> {
        let [path, to_code, to_value] = self.0;
        let segments = select(from, path).into_iter().filter(|it| text_at(*it, to_code) == code);
        segments.flat_map(|it| select(it, to_value)).filter(Node::is_element).collect()
    }

    fn texts(&self, from: Node, code: &str) -> Vec<String> {
        self.values(from, code).into_iter().map(text).collect()
    }
}

pub(super) fn read(root: Node) -> Result<Document, Fault> {
    let message = one(root, "M_INVOIC", "invoice")?;
    let required =
        |nodes, what| at_most_one(nodes, what)?.ok_or_else(|| (line_of(message), Problem::Missing(what)));
    let parties = |role| {
        Vec::from_iter(select(message, "G_SG2").into_iter().filter(|it| text_at(*it, "S_NAD/D_3035") == role))
    };
    let number = one(message, "S_BGM/C_C106/D_1004", "invoice number")?;
    let seller = trader(required(parties("SE"), "seller")?);
    let is_the_seller = |payee: &Trader| match &*payee.id {
        "" => payee.names.iter().any(|it| seller.is_called(it)),
        id => id == seller.id,
    };
    let payee = at_most_one(parties("PE"), "payee")?.map(trader).filter(|it| !is_the_seller(it));
    let free_texts = |code| Vec::from_iter(TEXT.values(message, code).into_iter().map(whole_text));
    let mut means = texts(message, "G_SG8/S_PAI/C_C534/D_4461");
    // 0 is to be paid, 1 is collected, and any other is paid or needs no payment.
    let ways = TEXT.texts(message, "PAI");
    means.extend(ways.iter().any(|it| it == "1").then(|| DIRECT_DEBIT.to_owned()));
    let amount_cents = cents(required(AMOUNT.values(message, "9"), "amount due")?)?;
    let code = text(one(message, "S_BGM/C_C002/D_1001", "type")?);
    let function = text_at(message, "S_BGM/D_1225");
    let schedule = days(TERM.values(message, "13"))?;
    // BG-18 and BG-19. A buyer's plain account has the code BB.
    let is_to_debit = |it: &String| ["PB", "BI"].contains(&it.as_str());
    let has_a_mandate = texts(message, "G_SG2/S_FII/D_3035").iter().any(is_to_debit)
        || parties("BY").into_iter().flat_map(|it| ID.texts(it, "AVS")).any(|it| !is_filler(&it));
    Ok(Document {
        line: line_of(number),
        number: text(number),
        type_code: if PLAIN_FUNCTIONS.contains(&&*function) {
            code
        } else {
            format!("{code} with function {function}")
        },
        currency: currency(required(CURRENCY.values(message, "2"), "currency")?)?,
        amount_cents,
        amounts: amounts(message, amount_cents),
        prepaid_cents: sum(AMOUNT.values(message, "113"))?.unwrap_or(0),
        issued: earliest(at_most_one(DATE.values(message, "137"), "date of issue")?)?,
        due: schedule.first().copied(),
        schedule,
        terms: free_texts("AAB"),
        notes: select(message, "S_FTX/C_C108/*")
            .into_iter()
            .filter(Node::is_element)
            .map(whole_text)
            .collect(),
        may_be_paid: ways
            .iter()
            .any(|it| !["", "0", "1"].contains(&it.as_str()))
            .then_some("no payment is needed"),
        means,
        hindrance: has_a_mandate.then_some("a mandate"),
        preceding: REFERENCE.texts(message, "OI"),
        payees: Vec::from_iter(
            payee.map(|it| {
                it.names.into_iter().next().unwrap_or_else(|| "somebody without a name".to_owned())
            }),
        ),
        references: REFERENCE.texts(message, "PQ"),
        buyer: trader(required(parties("BY"), "buyer")?),
        seller,
        ..Document::default()
    })
}

/// By rule BR-CO-16.
fn amounts(message: Node, due: i64) -> Amounts {
    let sum = |code| figure(&AMOUNT.values(message, code));
    let rounding = sum("366").filter(|it| it.abs() <= ROUNDING).unwrap_or(0);
    let mut amounts = Amounts::of(due, sum("388"), sum("113").unwrap_or(0) - rounding);
    let [path, to_code, to_value] = AMOUNT.0;
    for amount in select(message, path) {
        let code = text_at(amount, to_code);
        if !KNOWN_AMOUNTS.contains(&&*code) && figure(&select(amount, to_value)).is_some_and(|it| it != 0) {
            amounts.doubt(format!("it has {} under the code {code}", text_at(amount, to_value)));
        }
    }
    amounts
}

/// A firm that is not registered for VAT has a tax number, with the digits that its VAT id would have.
fn trader(party: Node) -> Trader {
    let id = ["VA", "AHP"]
        .into_iter()
        .flat_map(|code| ID.texts(party, code))
        .find(|it| !it.is_empty())
        .unwrap_or_default();
    let country =
        if id.starts_with(char::is_numeric) { text_at(party, "S_NAD/D_3207") } else { String::new() };
    let names = [texts(party, "S_NAD/C_C080/D_3036"), texts(party, "S_NAD/C_C080/D_3036_2")].concat();
    Trader { names, id: country + &id, accounts: texts(party, "S_FII/C_C078/D_3194") }
}
