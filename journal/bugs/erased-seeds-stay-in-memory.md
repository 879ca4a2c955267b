# Erased seeds stayed in the servers' memory

**Found by** a model that tested the guards and the operators' tools at `aeb6ae80`, on real servers, in three tries of three.

**How it showed.** Save four books, restart all servers, and run a night with a refresh. Thirty seconds after all seven reported the old seeds erased, five to seven still had all 15 old seeds of some books in their memory. After another restart none had.

**Cause.** A seed is overwritten when it is dropped. But reading, decoding and moving it leave copies in freed buffers and on stacks, and TLS leaves more.

**Fix.** A process that has had seeds which a refresh has covered replaces itself with a fresh one, as it does when the seats are amended. Only that one says that the seeds are erased.
It waits until they are off its disk, its log passes its check, no run is in progress and five peers can be reached. The seven take turns by the clock: 2 s each, and 2 s more for every 4,096 firms.

| Option | |
|---|---|
| Overwrite the buffers that we know of | The compiler and the libraries make copies that we do not know of. One seed completes what two other servers had. |
| An allocator that overwrites what is freed | It misses stacks and live buffers, and every gigabyte of a run would pay. |
| **Start afresh** | It also clears the shares of the run. |

**Why it is safe.** Another model reviewed this. To its peers it is a crash, which any server may have at any time. The moment depends only on public things. The new process has no old seeds on its disk, and repairs none, so it does not start again. Nothing is stored or sent, so old releases are not affected.

**Our first form needed only four peers.** A model that tested it found that with two servers down the five restarts overlapped, and a sending took 22 s. If one of the five had a rotten log, it set that aside, and nothing was saved until a sixth came back.
Two older tests have only five servers, and now wait for the erasure in the logs. Another model checked that change.

That model also pointed out that workers keep shares of the books. A worker knows nothing of refreshes, so it now starts afresh whenever ten minutes have passed since its last attempt. An attempt that is given to it in that moment fails.

**Cost.** Each server is away for one start after each refresh. While two are down, the others keep the old seeds in memory, and do not say "erased". The status says "erased" up to seven turns later, which is 23 minutes at 400,000 firms.

**What stays.** The kernel does not overwrite the pages that it takes back, unless it has `init_on_free=1`.

**Tests.** `no_old_seed_is_in_the_memory_of_a_server_that_says_erased` and `five_servers_start_afresh_only_once_a_sixth_is_back`. In the simulator, `a_worker_that_has_had_shares_starts_afresh_once_and_works_again`.
