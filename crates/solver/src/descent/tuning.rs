//! The constants of the descent. `tests/search.rs` has the method that found them, and `journal/the-descent.md` its story.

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
    pub knee: i32,
    pub squeeze: usize,
    pub below_bound: i32,
    pub first_slack: i32,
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
    pub least_scale: Curve,
    pub scale_fall: Curve,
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
    pub lead: Curve,
}

/// For nights of over 128 firms. It is cautious enough for long bands and wide meshes, whose Newton steps stay rough.
pub const LARGE: Tuning = Tuning {
    knee: 868,
    squeeze: 1,
    below_bound: 235,
    first_slack: -146,
    snap_gain: -220,
    snap_room: [1006, 864, 908],
    steps_on_first_tree: 5,
    calm_iterations: 2,
    more_iterations: [-106, -220, -60, 31, 1, 69, 246],
    rounds: [300, 330, 280, 240, 240, 220, 200],
    weak: [65, 167, 116, 198],
    weaker_in_turn: [467, 528, 147, 227],
    barrier: [260, -242, -602, -958, -1214, -1644, -2163],
    least_slack: [-317, -400, -359, -310, -310, -149, 112],
    keep: [108, 69, 117, 127, 166, 216, 236],
    growth: [542, 465, 492, 553, 540, 512, 507],
    rounding: [-200, 0, 150, 250, 250, 200, 200],
    least_scale: [-27, 107, 314, -25],
    scale_fall: [436, 348, 453, 450],
    scale_over: [41, 49, 50, -116],
    slack_fall: [108, 94, 210, 110],
    inward: [193, 279, 287, 249],
    boost: [-9, 22, 62, 25],
    most_pull: [221, -34, 65, -473],
    pull_over_slack: [273, 181, 173, 212],
    samples: [458, 370, 373, 517],
    learned_below: [235, 255, 215, 197],
    learned_above: [70, 88, 75, 139],
    firm_gain: [20, 38, 40, 77],
    subtree_gain: [-65, 119, 126, 211],
    limit: [-143, -69, -234, -195],
    least_limit: [56, 140, 171, 144],
    momentum: [65, 53, 55, 50],
    ramp: [61, 62, 62, 62],
    lead: [207, 31, 99, -117],
};

/// For nights so small that a few iterations solve each Newton step well.
pub const SMALL: Tuning = Tuning {
    knee: 1407,
    squeeze: 1,
    below_bound: 247,
    first_slack: -320,
    snap_gain: -242,
    snap_room: [660, 1844, 1449],
    steps_on_first_tree: 2,
    calm_iterations: 1,
    more_iterations: [0, 0, 0, 0, 0, 0, 0],
    rounds: [200, 200, 200, 200, 200, 200, 200],
    weak: [133, 126, 122, 64],
    weaker_in_turn: [-63, -69, 121, -144],
    barrier: [392, -8, -408, -647, -886, -1543, -2199],
    least_slack: [-966, -555, -144, -119, -93, -160, -227],
    keep: [63, 115, 168, 214, 259, 260, 260],
    growth: [678, 674, 670, 601, 533, 545, 557],
    rounding: [-200, 0, 150, 250, 300, 300, 300],
    least_scale: [357, 337, 134, 361],
    scale_fall: [554, 876, 504, 592],
    scale_over: [139, 120, 208, 303],
    slack_fall: [58, 192, 125, 70],
    inward: [335, 492, 378, 415],
    boost: [73, 98, 87, 150],
    most_pull: [93, 35, -194, -619],
    pull_over_slack: [92, -92, -12, 32],
    samples: [400, 400, 400, 400],
    learned_below: [-32, 250, 114, 102],
    learned_above: [129, 171, 20, -37],
    firm_gain: [-30, 53, -33, 47],
    subtree_gain: [142, 242, 185, 243],
    limit: [-180, 17, -61, -54],
    least_limit: [104, 104, 104, 104],
    momentum: [32, 31, 31, -3],
    ramp: [51, 51, 52, 53],
    lead: [54, 10, -88, -34],
};
