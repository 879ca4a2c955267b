# A server downloaded large books for ever

**How it showed.** A server with a new disk had to copy four books of 159 MB. In 300 s it took 19 GB from its peers, and still lacked three. In the simulator, fourteen firms that sent such books to five servers did the same to the other two.

**The cause.** A book needs its contents from one peer and seeds from two more, and what one pass has gathered is dropped unless it is whole. Seeds counted against the same allowance as contents, which one such book overdraws for 19 s.
As soon as a peer had some allowance again, the next pass spent it on contents, and found the other peers overdrawn.

**The fix.** A peer that is asked for seeds alone reads only their record, and counts it against an allowance of their own. A pass first gets the contents, and then asks all peers for the seeds. So contents that have come are
not wasted while three honest holders are up. Keeping the contents and waiting for the allowance also worked, but lets a few books whose seeds are out of reach occupy every repairer for minutes.

**The test.** `books_are_copied_although_only_one_peer_at_a_time_will_send_contents`, in the simulator.
