# The page at real sizes

## The problem

With 100,000 invoices the page of `f74d5809` took 39 s where the command line took 7. Its lists stopped at 500 rows, and from disk it froze while it worked, since the WebAssembly ran in the page's own thread.

## What was done

`tools/browser-test/speed.js` times three sendings each way, by turns. The servers, the browsers and the client shared five cores of a busy machine.

| Step | From disk: reading the file | Sending |
|---|---|---|
| A worker thread, code compiled for speed and not for size, and ChaCha20 for TLS. These were not timed apart. | 3.2 to 5.1 s | 22.7 to 24.4 s |
| No `Blob` for each message | 2.6 to 3.5 s | 4.3 to 5.0 s |
| A long CSV file is not first read by the spare copy of the program | 1.5 to 1.8 s | 3.7 to 4.4 s |

The command line took 2.5 to 3.8 s for both in that last run, when the machine was less busy. Compiling for speed took the file from 2.3 to 3.2 MB.

**A wrong guess.** We expected the 21 keystreams of AES in software to be the bottleneck, and had begun to plan for WebCrypto. A profile gave them 0.3 s. The WebSocket library made a `Blob` of every message of 16 KiB.
That took 3.9 s of the worker's own time, and the browser took longer still to read them back.

**Lists.** The program reads the book once and searches it, and the page holds 100 rows. Handing the page all rows would have put 20 MB of JSON through its thread at every change (estimated).

## The upload

The command line then became quicker, and the page from disk misses twice its time unless the link is the limit. These runs shared four cores of a machine with a load of 55 to 100. A page's time includes the review.

| 100,000 invoices | Command line | Served by `firm ui` | From disk | From disk, by ratio |
|---|---|---|---|---|
| `3e5e08e9`, loopback, three rounds | 3.3 to 4.4 s | 2.1 to 4.1 s | 5.6 to 8.6 s | 1.6 to 2.3 |
| `3e842847`, loopback, six rounds | 1.6 to 3.3 s | 2.4 to 4.0 s | 5.7 to 6.5 s | 1.7 to 4.0 |
| `dd124bf6`, 100 Mbit/s towards the servers, three rounds | 10.7 to 11.2 s | 10.6 to 12.7 s | 14.7 to 16.9 s | 1.3 to 1.5 |

At a load of 120 to 170, six rounds of `dd124bf6` on loopback gave 2.1 to 4.2.

A trace of one sending from disk has 1.7 s for the review, 0.2 s before the first request, 1.7 s for sealing and its rounded pause, and 2.6 s for the upload. A book is 16.2 MB, so seven copies are 113 MB. One thread encrypts them in WebAssembly and hands the browser 7,000 messages, where the program uses all cores and their instructions for AES.

| Tried | Result |
|---|---|
| Less work for each row: no search of lists for a label, one allocation for a key | In one profile each, labels fell from 308 to 75 ms. Kept. The command line gains too. |
| `+simd128`, with BLAKE3's `wasm32_simd` | ChaCha20 264 to 242 ms and AES 220 to 210, which is noise. Dropped. |
| Blaming IndexedDB for the idle time after sealing | Wrong. It takes 60 to 100 ms, and the rest is the pause. |
| Limiting all of loopback to 100 Mbit/s | 24 to 26 s, which looked like a second upload. A trace showed one. The servers' own traffic and the test's line to the browser shared that limit. |

What would close the gap changes the protocol, and was not tried: sending the body to fewer servers and letting the others fetch it, or messages above 16 KiB, which `f74d5809` refuses.

## An accountant's clients

`watch --once` took 5 s a client, nearly all of it deliberate pauses, so 25 in turn took two minutes. Each client now has a thread and connections of its own, and keeps the pace of a person's command.
One shared runtime would have been less code, but one client's hanging disk would then stop the program from ending.

A first version began the 26th client when another had ended, and asked for a client's standing after it had written its statements. A model's review found that the first let servers time that writing, and so see who had a setoff. So did the second.
Clients now begin at fixed times, and each hangs up once.

## Whom to invite

A firm's files show only its own debts. What is certain is the lesser of the two debts with a partner, so that ranks first. The rest is an upper bound, and is left out of the letter, since it would show the firm's totals.
