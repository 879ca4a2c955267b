//! The constants of the descent, as a search found them. `journal/the-descent.md` describes that search.

/// So many last steps may put accounts right on their bounds.
const SNAPPING_STEPS: usize = 3;

/// A quantity in hundredths, in the first step, after a third and two thirds of the steps, and in the last.
pub type Curve = [i32; 4];

/// The constants of [`Start`](super::schedule::Start) and [`Rule`](super::schedule::Rule), which explain them, in hundredths. Logarithms are in bits.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub knee: i32,
    pub below_bound: i32,
    pub first_slack: i32,
    pub snap_gain: i32,
    pub snap_room: [i32; SNAPPING_STEPS],
    pub barrier: Curve,
    pub least_scale: Curve,
    pub scale_fall: Curve,
    pub scale_over: Curve,
    pub least_slack: Curve,
    pub slack_fall: Curve,
    pub inward: Curve,
    pub boost: Curve,
    pub most_pull: Curve,
    pub pull_over_slack: Curve,
    pub keep: Curve,
    pub growth: Curve,
    pub firm_gain: Curve,
    pub subtree_gain: Curve,
    pub limit: Curve,
    pub momentum: Curve,
    pub ramp: Curve,
    pub firm_momentum: Curve,
    pub lead: Curve,
    pub weak: Curve,
}

/// For all other nights. It is cautious enough for long bands and wide meshes, whose Newton steps stay rough.
pub const LARGE: Tuning = Tuning {
    knee: 1550,
    below_bound: 437,
    first_slack: -320,
    snap_gain: -200,
    snap_room: [1000; 3],
    barrier: [302, -761, -1090, -2260],
    least_scale: [100; 4],
    scale_fall: [528; 4],
    scale_over: [11; 4],
    least_slack: [-918, -53, -340, 200],
    slack_fall: [150; 4],
    inward: [270; 4],
    boost: [35; 4],
    most_pull: [243, 62, -119, -300],
    pull_over_slack: [65; 4],
    keep: [-73, 32, 137, 242],
    growth: [500; 4],
    firm_gain: [18, 36, 54, 72],
    subtree_gain: [67, 122, 176, 231],
    limit: [-152, -179, -207, -234],
    momentum: [57, 52, 46, 41],
    ramp: [79; 4],
    firm_momentum: [17; 4],
    lead: [138, 98, 59, 19],
    weak: [200; 4],
};

/// For nights so small that a few iterations solve each Newton step well.
pub const SMALL: Tuning = Tuning {
    knee: 3311,
    below_bound: 423,
    first_slack: -164,
    snap_gain: -230,
    snap_room: [1072, 1973, 1138],
    barrier: [196, -779, -787, -2212],
    least_scale: [235, 77, 77, 0],
    scale_fall: [669, 867, 465, 219],
    scale_over: [100, 28, 150, 289],
    least_slack: [-1000, -197, -656, -252],
    slack_fall: [11, 223, 155, 72],
    inward: [174, 324, 308, 316],
    boost: [77, 113, 145, 107],
    most_pull: [203, 169, -298, -648],
    pull_over_slack: [4, -75, -150, 10],
    keep: [62, -3, 279, 296],
    growth: [454, 624, 417, 430],
    firm_gain: [-16, 31, -9, 68],
    subtree_gain: [123, 139, 189, 275],
    limit: [-122, -68, -213, -113],
    momentum: [45, 25, 44, 16],
    ramp: [48, 36, 38, 50],
    firm_momentum: [24, 9, 4, 1],
    lead: [-50, -122, -34, -386],
    weak: [99, 118, 63, -5],
};
