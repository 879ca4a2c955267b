# In GnuCash, a loose payment passed for a setoff

Found by a model, testing 63808975.

**How it showed.** A register's entry paid a bill, and a fee on an expense account named `Gridlock`. The bill stayed on offer, and a run paid it again. So it did if the payment lay beside an equal loose debt.

**Cause.** Any account with that name made a transaction a setoff, and loose entries that summed to zero were passed over.

**Fix.** A setoff names its run, and moves only the clearing account. Any other payment on no invoice holds back its side, unless it is in a closed lot.

**Test.** Three tests in `test_offers.py`.

**Cost.** An opening balance that was paid in the register must be put into a lot, once.
