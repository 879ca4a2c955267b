# After a restore, a true notice was called not genuine

**Found by** a model, upgrading seven servers from 63808975.

**How it showed.** A restore begins an epoch, and servers attest anew in it. A reader whose charter lacked the restore knew no keys for that epoch, and said "NOT genuine".

**Fix.** For an epoch that it has not heard of, a reader takes its own latest operators. If five of them have not signed, it says that its copy cannot tell (`charter_too_old`).

**Why that is sound.** A reader already assumes that at most two of its copy's operators lie. Five of their signatures include three honest ones, whatever epoch they name. Whoever held five of those keys could as well name the copy's own last epoch, which by that copy has not ended. The firm's own fetching of attestations still takes no unknown epoch.

**Not chosen.** The reader could ask the servers for amendments. That needs a network, and its timing would tell them that the firm has got a notice.

**Tests.** `a_notice_from_after_a_restore_holds_for_a_reader_who_has_not_heard_of_that`, and `an_epoch_that_the_reader_has_not_heard_of_needs_five_of_its_own_operators`.

**Cost.** None. Readers of 0.3.0 keep the fault until they have heard of the restore.
