# Saves at full rate

**The question.** Are 99% of books saved within 2 s at 5,000 firms a second with two servers down, and at 500 beside two lying leaders or a server that is killed?
With its own connections a save costs each server 1.4 ms and the firm 3.7, so the first needs over 50 cores. One machine of 32 cannot answer that, nor give each server a disk of its own to slow down.

**The method.** Five servers had 8 cores each, and the two that lie or are down had 4. All that a server sends was delayed by 9 ms, so their round trip was about 20. Four machines of 8 cores ran `gridlock simulate --part I/4 --rate`,
with firms in random order, their backups, and a nightly cutoff. These were virtual machines whose traffic goes through tunnels, and whose processors differ. Each figure is from one run.

## The rush

30,000 firms of a `payments` economy in a minute, each on its own connections.

| Fault | A server's entries in flight | Within 2 s | Median | 99th percentile |
|---|---|---|---|---|
| Two leaders in a row stall, and give false receipts | 3 | 98.7% | 1.34 s | 2.19 s |
| | **12, with growing gaps** | 99.3% | 1.10 s | 1.97 s |
| | 128 KiB of cost, with growing gaps | 100% | 1.08 s | 1.73 s |
| A server is killed halfway | The same | 100% | 0.60 s | 1.21 s |

Three entries were all used just after each block, so most books waited for a further one.

When all seven disks were suddenly capped at 20 operations a second, all 150 firms that came at 5 a second were saved, the slowest in 35 s. That too was with the bound by cost.

## A country

A million members and two servers down. Firms shared connections, since their own cost those machines 8.7 ms a save. **99% within 2 s is missed.**

| Firms that send, at 5,000 a second | Build | Within 2 s | Median | 99th percentile |
|---|---|---|---|---|
| A million, with 60 invoices each | 12 entries | 17 to 21% | 7 to 9 s | 55 s |
| 240,000, with 30 each | **Large books also share a sync** | 44% | 2.1 s | 3.9 s |
| The same | That, with the bound by cost | 7% | 6.6 s | 8.7 s |

- The first row is of the two parts that finished. The books then filled the disks at 24 GB, with 14,000 firms to go, and four servers stopped. The book of 2 million invoices had no receipt by then, after minutes on connections that it shared. We do not know why.
- In that run a book above 64 KiB kept one of four turns until it was synced. It now keeps only its bytes. We did not repeat the same economy, so what that gains by itself is not measured.
- The store wrote 111 GB for its first 13, since pieces have random keys and are compacted again and again. That economy also brings each server 110 MB/s, which is all of a gigabit link.
- We guessed that twelve entries queue for room in the blocks and hold up the sightings, and bounded them by cost. That left one entry in flight, and the log carried only about 4,400 books a second. So an entry of 4,096 books seems to take most of a second.
  We kept the bound by number, which holds the rate.

Next would be to time such an entry's steps, and to keep the books' contents out of compaction.

**What holds.** A million firms were enrolled in 23 s, at 45,000 a second in the first half and 41,000 in the second. A firm's sendings beside that took 1.0 to 1.4 s. A first sending among them received 4.0 MB.
Alone, a book of 2 million invoices and 300 MB was saved in 13 s, and took a server 900 MiB.
