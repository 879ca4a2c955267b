# A reopened page left a withdrawal unsent, and an idle one used up books

**Found by** a model, in the check of the pages' fixes.

**How it showed.** Under version 2 of the charter, an idle page sent each export that `watch` held back, up to nine tenths of a run's books. A withdrawal that was then left in the queue went only on a press, though the page said that it kept trying.

**Cause.** The page took every try for its last chance. And it knew a person's change from one of `watch` only by its own memory, which ended with it.

**Fix.** The page and `watch` ask one function, which goes by the queue: whatever a person has asked is sent at once, and files of `watch` keep their pace. The bar says when they wait.
Servers see that a person has acted, as they do of a command. Nothing depends on what a book holds.

**Test.** In `tools/browser-test`, `lasting.test.js`: "an idle page sends the files of `watch` no sooner than that would, but a person's withdrawal at once". Under version 2, `a_reopened_page_sends_a_withdrawal_from_the_books_that_are_left_for_a_person`.

**Cost.** The queue is read once more, after a quarter of a run's books.
