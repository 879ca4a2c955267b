//! The constants of the descent. `tests/search.rs` has the method that found them, and `journal/a-narrower-descent.md` their story.

/// So many last steps may put accounts right on their bounds.
const SNAPPING_STEPS: usize = 3;

/// A quantity in hundredths, in the first step, after a third and two thirds of the steps, and in the last.
pub type Curve = [i32; 4];

/// The same in steps of a sixth.
pub type FineCurve = [i32; 7];

/// The constants of [`Start`](super::schedule::Start) and [`Rule`](super::schedule::Rule), which explain them.
/// Here they are in hundredths, and logarithms are in bits.
#[derive(Clone, Debug)]
pub struct Tuning {
    /// In whole bits.
    pub trial_bits: usize,
    /// The share of the steps that have a pull.
    pub pulled_steps: usize,
    pub knee: i32,
    pub squeeze: usize,
    pub below_bound: i32,
    pub first_slack: i32,
    pub least_tiny_slack: i32,
    pub snap_gain: i32,
    pub snap_room: [i32; SNAPPING_STEPS],
    /// The first tree serves so many steps, in which the flows grow.
    pub steps_on_first_tree: usize,
    /// In so many last iterations of a step, no subtree's step doubles.
    pub calm_iterations: usize,
    /// A step's iterations beyond the average.
    pub more_iterations: FineCurve,
    /// Those of a [`Mend`](crate::tree::Mend), and how much more `weak` is in every second one.
    pub rounds: FineCurve,
    pub weak: Curve,
    pub weaker_in_turn: Curve,
    pub barrier: FineCurve,
    pub least_slack: FineCurve,
    pub keep: FineCurve,
    pub growth: FineCurve,
    pub rounding: FineCurve,
    pub scale_over: Curve,
    pub slack_fall: Curve,
    pub inward: Curve,
    pub boost: Curve,
    pub most_pull: Curve,
    pub pull_over_slack: Curve,
    pub samples: Curve,
    pub learned_below: Curve,
    pub learned_above: Curve,
    pub firm_gain: Curve,
    pub subtree_gain: Curve,
    pub limit: Curve,
    pub least_limit: Curve,
    pub momentum: Curve,
    pub ramp: Curve,
}

/// For nights of over 128 firms. It is cautious enough for long bands and wide meshes, whose Newton steps stay rough.
pub const LARGE: Tuning = Tuning {
    trial_bits: 11,
    pulled_steps: 70,
    knee: 1338,
    squeeze: 1,
    below_bound: 150,
    first_slack: -335,
    least_tiny_slack: -244,
    snap_gain: -216,
    snap_room: [976, 896, 1081],
    steps_on_first_tree: 3,
    calm_iterations: 1,
    more_iterations: [-9, -99, -204, -55, -44, 71, 20],
    rounds: [313, 286, 271, 288, 219, 220, 195],
    weak: [5, 141, 141, 212],
    weaker_in_turn: [127, 314, 251, -54],
    barrier: [280, -324, -674, -995, -1219, -1692, -1950],
    least_slack: [-352, -252, -257, -187, -177, -22, 266],
    keep: [168, 176, 103, 81, 80, 208, 177],
    growth: [464, 358, 453, 414, 414, 306, 236],
    rounding: [-108, 51, 250, 292, 282, 242, 263],
    scale_over: [44, 96, 54, -125],
    slack_fall: [143, 154, 242, 32],
    inward: [242, 280, 315, 255],
    boost: [-33, -4, 84, 14],
    most_pull: [258, 24, 87, -537],
    pull_over_slack: [294, 126, 157, 269],
    samples: [450, 338, 320, 440],
    learned_below: [212, 112, 205, 156],
    learned_above: [87, 73, 247, 554],
    firm_gain: [25, 22, 35, 45],
    subtree_gain: [-70, 110, 125, 134],
    limit: [-40, -82, -160, -290],
    least_limit: [-51, 218, 110, 80],
    momentum: [65, 40, 61, 52],
    ramp: [71, 46, 54, 39],
};

/// For nights so small that a few iterations solve each Newton step well.
pub const SMALL: Tuning = Tuning {
    trial_bits: 13,
    pulled_steps: 78,
    knee: 1407,
    squeeze: 1,
    below_bound: 250,
    first_slack: -273,
    least_tiny_slack: 0,
    snap_gain: -249,
    snap_room: [739, 1786, 1285],
    steps_on_first_tree: 2,
    calm_iterations: 1,
    more_iterations: [0, 0, 0, 0, 0, 0, 0],
    rounds: [200, 200, 200, 200, 200, 200, 200],
    weak: [172, 49, 150, 91],
    weaker_in_turn: [-59, -47, 26, -85],
    barrier: [395, -17, -428, -645, -861, -1491, -2120],
    least_slack: [-1011, -571, -132, -120, -108, -158, -207],
    keep: [98, 146, 194, 224, 254, 248, 241],
    growth: [624, 615, 605, 550, 494, 503, 513],
    rounding: [-233, -1, 174, 346, 381, 427, 406],
    scale_over: [144, 91, 193, 317],
    slack_fall: [68, 192, 128, 50],
    inward: [370, 476, 356, 442],
    boost: [67, 110, 107, 144],
    most_pull: [48, 47, -205, -594],
    pull_over_slack: [148, -89, 14, 60],
    samples: [400, 400, 400, 400],
    learned_below: [-64, 150, 31, 72],
    learned_above: [79, 298, -78, -57],
    firm_gain: [-26, 44, -25, 30],
    subtree_gain: [185, 214, 174, 215],
    limit: [-145, -48, -91, -56],
    least_limit: [154, 154, 154, 154],
    momentum: [41, 26, 28, -4],
    ramp: [58, 59, 59, 60],
};
