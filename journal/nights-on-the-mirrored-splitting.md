# Full-size nights after the mirrored splitting

**The questions,** which one crowded machine cannot answer: how long is a whole night far apart, near with a dead disk and a dead machine, with two liars, and on four machines an operator? Does each equal its rehearsal?
