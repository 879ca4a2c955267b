# What a member does between its layers

**The question for five real machines.** The splitting moves 99 MB/s, where the descent moves 162. What do members do while their links idle, and what would keeping freed pages gain and cost at full size?
One machine cannot say: five such members need 40 cores and 55 GB.
