//! How tables travel along routes: in parcels of a few columns, while the lanes go on with gates.

use std::ops::Range;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, Sender, channel};

use rayon::prelude::*;

use crate::frozen::{grain, joined};
use crate::{Abort, Column, RouteId};

/// The most columns in a parcel: a byte for each row.
pub const PARCEL_COLUMNS: usize = 8;
/// From this length on, a parcel takes longer to send than to cross the network.
const LONG_ROWS: usize = 1 << 20;

/// The part of a backend that moves parcels.
pub trait Post {
    /// Sends each parcel off as soon as it comes, and delivers it as soon as it arrives, since later
    /// ones may be waiting for that. After a failure it drops the recipients that it has.
    fn carry(&mut self, parcels: &mut dyn Iterator<Item = (Parcel, Recipient)>) -> Result<(), Abort>;
}

/// Some columns on their way along a route.
#[derive(Debug)]
pub struct Parcel {
    /// Where its rows go.
    pub route: RouteId,
    /// Each as long as the route. A [`Post`] takes from one to [`PARCEL_COLUMNS`] of them.
    pub table: Vec<Column>,
}

/// Takes delivery of a parcel's columns.
pub type Recipient = Box<dyn FnOnce(Arc<Vec<Column>>) + Send>;

/// Cuts a table into parcels of about equal width. Few parcels take the least CPU. But a long table
/// spends its time on the links, and it takes several parcels to keep them all busy.
pub(crate) fn parcel_ranges(rows: usize, columns: usize) -> impl Iterator<Item = Range<usize>> {
    let to_fill_links = if rows < LONG_ROWS { 0 } else { (columns / 3).min(4) };
    let count = columns.div_ceil(PARCEL_COLUMNS).max(to_fill_links);
    let (width, wider) = (columns / count.max(1), columns % count.max(1));
    let start = move |parcel: usize| parcel * width + parcel.min(wider);
    (0..count).map(move |parcel| start(parcel)..start(parcel + 1))
}

/// A whole table that is on its way in parcels.
pub struct Shipment(Vec<Receiver<Arc<Vec<Column>>>>);

impl Shipment {
    /// Cuts up a table, and hands the contents of each parcel to `send`.
    pub fn new(table: Vec<Column>, mut send: impl FnMut(Vec<Column>, Recipient)) -> Self {
        let ranges = parcel_ranges(table.first().map_or(0, Column::len), table.len());
        let mut columns = table.into_iter();
        let parcel = |range: Range<usize>| {
            let (reply, arrival) = channel();
            let recipient = move |arrived| drop(reply.send(arrived));
            send(columns.by_ref().take(range.len()).collect(), Box::new(recipient));
            arrival
        };
        Self(ranges.map(parcel).collect())
    }

    /// The table, once every parcel has been delivered.
    pub fn arrived(self) -> Vec<Column> {
        self.0.into_iter().flatten().flat_map(Arc::unwrap_or_clone).collect()
    }
}

/// One lane's rows of a parcel, and where that lane will wait for what arrives.
pub(crate) struct Deposit {
    pub route: RouteId,
    pub rows: usize,
    pub pieces: Vec<Column>,
    pub reply: Sender<Arc<Vec<Column>>>,
}

/// Puts together the deposits of all lanes, in their order.
pub(crate) fn assemble(planes: usize, deposits: Vec<Deposit>) -> (Parcel, Recipient) {
    let Deposit { route, rows, ref pieces, .. } = deposits[0];
    let column = |column: usize| joined(planes, deposits.iter().map(|lane| &lane.pieces[column]), rows);
    let table = (0..pieces.len()).into_par_iter().with_min_len(grain(rows)).map(column).collect();
    let replies: Vec<_> = deposits.into_iter().map(|deposit| deposit.reply).collect();
    // A lane has stopped listening only if it has failed, and then it says so itself.
    let deliver =
        move |arrived: Arc<Vec<Column>>| replies.iter().for_each(|reply| drop(reply.send(arrived.clone())));
    (Parcel { route, table }, Box::new(deliver))
}
