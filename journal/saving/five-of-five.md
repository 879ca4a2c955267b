# Five of five

**The question for real machines.** On one machine a dead and a frozen server cost a save 10%, where real machines showed 150%. Is that a slow survivor, the firms' machines, or neither?
