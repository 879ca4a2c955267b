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
    knee: 1548,
    below_bound: 365,
    first_slack: -305,
    snap_gain: -245,
    snap_room: [1028, 1014, 975],
    barrier: [365, -733, -1043, -2267],
    least_scale: [130, 209, 182, 52],
    scale_fall: [516, 473, 541, 367],
    scale_over: [14, 0, 40, -4],
    least_slack: [-904, -102, -329, 236],
    slack_fall: [123, 147, 141, 163],
    inward: [276, 255, 232, 265],
    boost: [21, 18, 43, 22],
    most_pull: [297, 42, -20, -224],
    pull_over_slack: [84, 119, 127, 106],
    keep: [113, 34, 139, 235],
    growth: [531, 489, 563, 469],
    firm_gain: [-2, 31, 24, 55],
    subtree_gain: [15, 160, 161, 266],
    limit: [-157, -154, -200, -185],
    momentum: [57, 41, 41, 36],
    ramp: [85, 79, 87, 81],
    firm_momentum: [26, 13, 18, 19],
    lead: [186, 133, 125, -5],
    weak: [306, 308, 272, 304],
};

/// For nights so small that a few iterations solve each Newton step well.
pub const SMALL: Tuning = Tuning {
    knee: 1594,
    below_bound: 216,
    first_slack: -399,
    snap_gain: -213,
    snap_room: [565, 1893, 1215],
    barrier: [190, -539, -874, -2215],
    least_scale: [286, 256, 167, 339],
    scale_fall: [723, 898, 682, 567],
    scale_over: [136, 120, 206, 240],
    least_slack: [-957, -4, -122, -266],
    slack_fall: [42, 242, 124, 18],
    inward: [367, 480, 394, 489],
    boost: [70, 108, 149, 141],
    most_pull: [15, -133, -194, -631],
    pull_over_slack: [25, -68, -130, 14],
    keep: [58, 93, 257, 198],
    growth: [644, 788, 490, 514],
    firm_gain: [-4, 33, -5, 62],
    subtree_gain: [109, 230, 210, 252],
    limit: [-209, -51, -128, -148],
    momentum: [35, 33, 42, -2],
    ramp: [65, 33, 31, 63],
    firm_momentum: [11, 2, -5, 6],
    lead: [69, -22, -23, -38],
    weak: [97, 177, 74, 67],
};
