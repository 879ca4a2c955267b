# Saves at full rate

**The question.** Are 99% of books saved within 2 s at 5,000 firms a second with two servers down, and at 500 beside two lying leaders or a server that is killed?
With its own connections a save costs each server 1.4 ms and the firm 3.7, so the first needs over 50 cores. One machine of 32 cannot answer that, nor give each server a disk of its own to slow down.
