# Four false words about runs

**Found by** a model, in [a full-size night of 0.3.0](../measurements/a-night-of-0.3.0.md#false-words-and-a-tool-that-fails).

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After all seven were restarted, `status` said that a night of 3,566 s took 2,358. | A server took the moment at which it first saw a run for its close. | One that starts within a run gives the log's cutoff. | `a_server_that_starts_in_a_run_does_not_say_that_it_began_then` covers the runner's half. |
| "It takes five servers, and those ready are 5", while only server 5 was. | A list of one reads as a count. | It names those who are not ready, who are always three or more. | `a_run_that_waits_names_those_who_are_not_ready` |
| Sound servers logged "a stored book is damaged" while books came in. | By reading: a read found nothing, the book was written, and a second look found it. | A book is damaged only if it is there and nobody writes it, before and after a failed read. | `a_book_that_comes_or_goes_while_it_is_read_is_not_damaged` |
| After a restore, `simulate --steps send` was refused for every firm, and said nothing until all had failed. | It numbers books by the run, and a restored run's number is a minute since 1970, further than a book's may jump. | Such firms ask the servers for their numbers. The first failure is told at once. | `simulated_firms_send_again_after_a_restore` |

**Cost.** A damaged book is read twice. After a restore each simulated firm makes one more request to send, and one more to fetch.
