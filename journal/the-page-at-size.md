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

## An accountant's clients

`watch --once` took 5 s a client, nearly all of it deliberate pauses, so 25 in turn took two minutes. Each client now has a thread and connections of its own, and keeps the pace of a person's command.
One shared runtime would have been less code, but one client's hanging disk would then stop the program from ending.

A first version began the 26th client when another had ended, and asked for a client's standing after it had written its statements. A model's review found that the first let servers time that writing, and so see who had a setoff. So did the second.
Clients now begin at fixed times, and each hangs up once.

## Whom to invite

A firm's files show only its own debts. What is certain is the lesser of the two debts with a partner, so that ranks first. The rest is an upper bound, and is left out of the letter, since it would show the firm's totals.
