# `simulate` failed firms during a replacement

**Fixed.** A model that checked the operators' tools gave the lead.

**How it showed.** Simulated firms that were sending while an operator was replaced were counted as failed.

**Cause.** A book that is sealed for the former operators is refused. A real firm's program seals it again, and a simulated firm did not.

**Fix.** It follows the amendment and seals the book again.

**Test.** `simulated_firms_seal_their_books_again_after_a_replacement`.

**Cost.** None.
