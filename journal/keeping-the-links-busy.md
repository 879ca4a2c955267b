# Keeping links and cores busy together

**The problem.** A full-size night took 2,400 s, three times what its bytes need. A member used 2.9 of its 8 cores, and a third of its link. [Two guesses](the-floor-of-a-night.md) had failed.

**The question for five real machines.** What lies on the critical path of a step, and what does the bare network give to bursts? One machine cannot say: five members at full size need 40 cores, and loopback has neither windows nor queues.
