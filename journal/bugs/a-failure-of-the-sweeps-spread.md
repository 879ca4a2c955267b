# A failure of the sweeps spread

**Fixed.** A model that listed our known faults read it in our own pages: "Failure is not confined." It had no test. Another model then found three ways in the code, and wrote a test for each. None was seen in a whole night.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A component that balanced was split, or could be sent to the floor, with one that did not. | If a debt joined two trees that chose differently, the whole economy chose as one. The forest need not span a component, and loses a link once its pair is netted for certain. | Only the trees that a debt leaves choose together. Their union is closed under debts, so either flow is valid on it. | `nor_is_it_if_the_tree_does_not_span_the_other` |
| A component's sweeps changed with the imbalance of another. | They told wide arcs and large sinks by the mean imbalance of the whole economy. | Each tree has its own mean. | `a_component_is_swept_alike_whatever_the_imbalance_of_another` |
| In a large mesh, any imbalance at all cost far more than its own paths. | Splitting had at most 29 rounds, and drops every circle that has not closed. | The cap is gone: 39 rounds at 400,000 firms. | `the_circles_of_a_large_lattice_close_within_the_rounds_of_its_night`, which kept 65% |

We forced a lattice of 110,592 firms and single cents through the splitting, in a rehearsal. Of its optimum of 171,229 cents, 29 rounds kept 72,413, and 35 kept 171,070.

**What remains.** In a component that fails, [each cent of imbalance still costs a path](../../docs/balancing.md#limits). A second solve on what is left would win some of that back, for twice the cost of every night. Not built.

**Cost.** The six more rounds of that lattice took 0.2% more gates and 1,600 layers. The other two fixes add a few sums along the tree. Nothing new is opened.
