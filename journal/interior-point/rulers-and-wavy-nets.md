# Rulers and wavy nets

10 January 2027.

**The problem.** After [the hold](flows-that-wait-for-their-prices.md), 9,000 colluders whose debts follow a ruler's marks left honest firms as little as 52%, and a wavy net 33%.

**The cause.** The hold delays a ruler's giants by four steps, and they then lack the steps to find their bottleneck. Early trials were also too coarse. So all nights of over 2,048 firms get 31 steps, and trials that are 1.5 bits wider at first.
