//! What the open run would take if it closed now.

use std::{sync::LazyLock, thread};

use gridlock_protocol::Forecast;
use gridlock_rules::run::LinkSpeed;

use crate::{context::Context, shards::capacities};

/// Reading the books, selecting a committee and publishing, which no interval counts.
const SECONDS_BESIDES: f64 = 2.0;
const SECONDS_BESIDES_A_SLOT: f64 = 0.8e-6;

/// The rate of the links is not measured for a small run.
const USUAL_KILOBYTES_A_SECOND: u32 = 125_000;

/// Reading it takes many system calls, and anybody may ask for the status.
static CORES: LazyLock<usize> = LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));

/// There is none before the run has books and the links have been measured.
pub(crate) fn of_the_open_run(cx: &Context) -> Option<Forecast> {
    let ((outline, mode, counted_slots), links) = (cx.host.outlook(), *cx.links.lock());
    if outline.slots == 0 || links.round_trip_us == 0 {
        return None;
    }
    let is_rate_unknown = links.kilobytes_a_second == LinkSpeed::default().kilobytes_a_second;
    let links = if is_rate_unknown {
        LinkSpeed { kilobytes_a_second: USUAL_KILOBYTES_A_SECOND, ..links }
    } else {
        links
    };
    let sizing = capacities::sizing(cx, counted_slots, None);
    let machines = sizing.pace_machines().into();
    let estimate = outline.estimate(mode);
    let computing = cx.host.state()?.forecast(estimate.into(), estimate.trips(), links, *CORES, machines);
    let besides = SECONDS_BESIDES + SECONDS_BESIDES_A_SLOT * outline.slots as f64;
    Some(Forecast {
        seconds: (computing.as_secs_f64() + besides).ceil() as u64,
        memory_bytes: sizing.need().bytes,
        memory_limit_bytes: cx.middleware.memory_limit_bytes(),
    })
}

/// There are none before the run has books.
pub(crate) fn trips(cx: &Context) -> Option<u64> {
    let (outline, mode, _) = cx.host.outlook();
    (outline.slots > 0).then(|| outline.estimate(mode).trips())
}
