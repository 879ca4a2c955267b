# A review of the interior-point solver's privacy

A model that wrote none of the new code read it and tried to break it. No person has checked it.

**The question.** The solver is not trusted. Whatever it passes, keeps or alters, what servers open must have a distribution that depends on public sizes alone.
And no result may depend on shuffles or lanes, or a liar could abort a step and get a second verdict.

**What was read.** All of `crates/graph/src`; the changes to `crates/circuit` and `crates/kernels` since f74d5809, with `Machine`, `Opener`, `SecretState`, `Int` and `Bits` whole;
the stages of `crates/clearing`; the solver but for `bound` and `exact`; and the arguments in [forest.md](../../docs/forest.md) and [graph.md](../../docs/graph.md). The trusted core was read again at f56e5d0c, and had gained only the mend below. The backend's shuffles and its verification were taken as given.

## One hole: the solver could write the run's own secrets

The forests and orders put all that they read back from the state through a guard. The graph itself did not. The solver was lent the whole `SecretState`, and a key is only a string.
So it could write to the reverse arcs, of which a resumed run makes a route. The backend opens a route's destinations, shuffled, before it can see that they are no permutation. Whatever the solver wrote there would be opened as a multiset.

We planted one such write, of the capacities. The next resumption asked for that route, and the clear backend refused it as no permutation. In the same way the solver could raise the confirmed amounts, which the final check trusts.
A clash of two keys' names would have been enough. f74d5809 has the same hole. No solver has used it.

| Mend | |
|---|---|
| Sort by the stored reverse arcs, as a stored order does | It costs a sort of all accounts at each resumption, and leaves the confirmed amounts open. |
| A list of the run's keys, checked around each step | The next key would be forgotten. |
| **`SecretState::lend`: the solver gets only the parts that it wrote** | One flag for each part. To take another part's name is a panic before the step ends. A second model read this mend, and found no fault. |

## What held

| Part | Why, and what was tried |
|---|---|
| `Forest::new` | Heights rise strictly along links. They are compared as bit strings, so false bounds and widths up to 126 change nothing. Padding sends zeros both ways. |
| `Ranking` | Only old links keep the rank, and a cycle of those must use one link both ways. The child's raw candidate vetoes the reverse, so a veto can only be too strict. The three kinds of account exclude each other, so their XOR is an OR. Parallel accounts within an old tree are of no kind. The rank is spread by the trusted code, from the roots alone. |
| The tour | Names and rows have separate fresh shuffles, and each route has its own. No place exceeds its width. |
| Kept forests | The cache holds only what has passed a guard. A plan whose older forest was freed would ask for a forgotten route, which is a panic. |
| `to_walk`, `from_walk`, running sums, the relay | They open nothing, and the relay's destinations are public. Sums wrap at a power of two, so the lanes do not matter. |
| `Order` | A packing is a permutation for any bits, and a stored order is sorted again. The merge is a fixed network. |
| The shallow adders | Their shape follows from public lengths and depths. The depths differ after a resumption, but all members resume together. |
| The verdicts | The fixed schedule opens none. The other modes open one bit at a time, within the count, and none after a yes. The count is in the public cursor, out of the solver's reach. |
| Sizes and times | No length, branch or index follows a secret. The levels of a sort follow its shuffle. |

New tests: `crates/graph/tests/forest/sequences.rs` makes 12 forests in a row, each from an earlier one or from nothing, on random arguments, with deferred plans, other tours between, resumptions on 1 to 7 lanes and an overwritten state.
`odd_spans_and_a_forged_state_still_give_permutations` does the like for orders, with empty lanes and public bits. Neither found a fault.

## What the boundary does not enforce

- **Independence of lanes and resumptions is tested, and is not enforced.** The solver can ask for the number of lanes and for the tally, and can overwrite a stored forest so that only a resumed run sees it.
  Under the fixed schedule that would leak nothing. In the other modes each aborted attempt could then show other verdicts.
- The number of verdicts comes from the solver's own `Schedule`. It is public, but the threat model's figure rests on that file.
- Public values must be the same on all servers. The probe takes a floating-point logarithm of its number of samples. That is 4, for which the result is exact.

## The ported tests

The tests of `crates/clearing` and `crates/mpc/tests/privacy` that changed with the solver were compared with those of f74d5809. Every limit on quality is the same or stricter, and the tests that went were of deleted parts. Three things differ:

- In a sort of several levels, `oblivious.rs` does not look at what is opened. The test on 129 firms does, and asserts that it left out no level. The test of costs leaves out the splitting, which its economy did not reach before.
- No test has an account beyond what the descent sees, now 2⁵³ cents. One had, at 2⁴⁴.
- **The distinguisher's change is right.** In an opening, a coalition's two shares and a third span its own six planes and the opened bit. The planes that are now dropped are XORs of its own, so no XOR is lost.
  Every XOR that includes the opened bit still counts as foreign. What the coalition itself holds is judged by the sign of its score, over 21 pairs, as it was before.
  One case is weaker: if an opened bit were equal to one of its own planes, only that sign would show it. That takes a sharing without randomness, and this game is no longer a proof against one.
