# The solver's boundary

**The problem.** A run opens values in only a few places: the sort, the groups of a catch-up, the set-up of a route, and the verdict of a certificate. But every function of
the solver held a `Machine` that could open anything, so an audit of privacy had to read all of it, and again after each change to the numerical method. Checkpointed
secrets were named by 47 strings, and one read as the wrong kind was a panic in the middle of a run.

## Opening

| Option | Why or why not |
|---|---|
| Search the source for `open` in a test | It misses `route`, which opens a shuffled permutation, and whatever is added next. |
| A token that `Machine::open` asks for | Tests and rehearsals must be able to make one, so the solver could make one too, for a backend of its own, and use it on the real machine. |
| **An `Opener` that owns the machine, and lends it** | An opener is made from a backend, and a machine never gives up its backend. |

A borrowed machine can still be moved into another opener with `mem::swap`. So an opener remembers the address of its backend and refuses any other; a test does that swap.
This guards against mistakes. It is no sandbox: code in the same process can always copy its own shares.

The solver returns its verdict on optimality as a secret scalar, and clearing decides whether to open it. On the fixed schedule it never does, whatever the solver returns.

## State

| Option | Why or why not |
|---|---|
| A struct for each stage, with a derive macro | A checkpoint seals only the parts that changed, and parts are dropped one by one to bound memory. Every field would be an `Option` with a version of its own. |
| **A constant `Key<Vector>`, `Key<Scalar>` or `Key<Table>` for each part** | It is one line. A misspelt key or a read of the wrong kind does not compile, and the parts keep their names. |

Keys do not prove that a part was written before it is read, nor that two keys have different names. The tests that resume a run before every step cover the first.

## The circuit did not change

The economy was `gridlock generate --firms 200 --invoices 3000 --giants 3 --chain 40`. Before and after, `gridlock rehearse` wrote the same setoffs, and counted the same in every phase.

| Mode | AND gates | Layers |
|---|---|---|
| Fixed | 227,925,840 | 40,939 |
| `--audit` | 242,588,538 | 43,608 |
| `--until-optimal` (3 further blocks) | 631,172,381 | 156,547 |

The public cursor in a checkpoint did change, since the solver's stages are now an enum of their own. A run must not be resumed across this change.
