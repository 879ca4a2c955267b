//! The constants of the descent. `tests/search.rs` has the method that found them, and `journal/the-descent.md` its story.

/// So many last steps may put accounts right on their bounds.
const SNAPPING_STEPS: usize = 3;

/// A quantity in hundredths, in the first step, after a third and two thirds of the steps, and in the last.
pub type Curve = [i32; 4];

/// The constants of [`Start`](super::schedule::Start) and [`Rule`](super::schedule::Rule), which explain them.
/// Here they are in hundredths, and logarithms are in bits.
#[derive(Clone, Debug)]
pub struct Tuning {
    pub knee: i32,
    pub squeeze: usize,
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

/// For nights of over 128 firms. It is cautious enough for long bands and wide meshes, whose Newton steps stay rough.
pub const LARGE: Tuning = Tuning {
    knee: 1500,
    squeeze: 8,
    below_bound: 397,
    first_slack: -303,
    snap_gain: -188,
    snap_room: [1023, 901, 859],
    barrier: [355, -770, -1037, -2361],
    least_scale: [134, 213, 122, 50],
    scale_fall: [403, 503, 499, 329],
    scale_over: [-11, 20, 63, 2],
    least_slack: [-945, -152, -318, 258],
    slack_fall: [102, 126, 155, 161],
    inward: [282, 306, 262, 252],
    boost: [21, 17, 31, 22],
    most_pull: [298, 23, -15, -259],
    pull_over_slack: [100, 157, 175, 125],
    keep: [100, 39, 108, 240],
    growth: [560, 468, 573, 475],
    firm_gain: [-15, 37, 10, 59],
    subtree_gain: [9, 171, 153, 272],
    limit: [-142, -156, -229, -180],
    momentum: [59, 42, 43, 38],
    ramp: [78, 76, 86, 79],
    firm_momentum: [31, 6, 16, 15],
    lead: [187, 89, 117, -32],
    weak: [321, 329, 280, 338],
};

/// For nights so small that a few iterations solve each Newton step well.
pub const SMALL: Tuning = Tuning {
    knee: 1275,
    squeeze: 2,
    below_bound: 207,
    first_slack: -394,
    snap_gain: -188,
    snap_room: [451, 1910, 1206],
    barrier: [245, -479, -875, -2196],
    least_scale: [318, 280, 160, 366],
    scale_fall: [712, 915, 674, 529],
    scale_over: [139, 109, 204, 240],
    least_slack: [-977, -19, -80, -296],
    slack_fall: [37, 234, 120, 17],
    inward: [403, 469, 396, 493],
    boost: [60, 107, 148, 143],
    most_pull: [-2, -117, -203, -636],
    pull_over_slack: [21, -91, -126, 17],
    keep: [69, 116, 270, 182],
    growth: [660, 799, 480, 495],
    firm_gain: [-4, 37, -7, 64],
    subtree_gain: [111, 240, 198, 247],
    limit: [-171, -56, -122, -160],
    momentum: [34, 34, 40, 0],
    ramp: [65, 31, 32, 66],
    firm_momentum: [10, -1, -7, 6],
    lead: [112, -28, -23, -39],
    weak: [91, 144, 62, 68],
};
