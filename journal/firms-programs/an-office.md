# An office's day

10 January 2027.

## The problem

In [a first customer's month](../offers/a-payment-run.md#the-problem), an accountant with twelve clients typed 10 to 26 commands a working day. `clients --send` could not be told what is booked, which cost 127 answers. Layouts and non-members went client by client, January's close needed 35 statements, and firms with e-invoices could not tick off what they had booked.

## What is booked

| Option | Verdict |
|---|---|
| Keep the word for later exports | Those may show later runs too, and would then wait. The word is for one sending. |
| Believe it of every export | One that was written before the statement came cannot show it. If a payment had lowered it by as much, the setoff would be offered again. |
| Go by the time of the statement's file | A copied folder has other times, and a browser has none. |
| **The folder notes when each run was fetched** | Chosen. A note that is late only makes the word fail. |
| Send only where the word changes something | Servers would see who had a setoff. All are sent. |

A mistyped `--except` would say something false of that client, so nothing is done then. For a firm with only e-invoices the word is kept apart, and only shortens "To book".

## What is shared

An `--office` on each of `columns`, `contact` and `meaning` would have been three more ways to store a setting. One `--share` copies what a client has learnt, by command or on the page, into a file beside all folders. Names of members stay out, and so do answers about one firm's suppliers.

## A month

Our first version read each statement. For 100,000 invoices and 20 runs that took 68 s, in the development profile on a crowded machine, since each opens a book. The folder already kept each run's setoffs by their tags, so the invoices of those are now kept beside them. They have a file of their own, since every sending reads the setoffs. The month now takes 0.7 s in a release build, in which `clients --send --booked-through` takes 3.7 to 7.2 s for that firm.

## Bills that are not due

In that first month, 91% of setoffs were on bills that were not due, by 20 days on average. That put one firm's cash 5,998 lower. A model over months sets off 26.8% of all debt if bills wait until 14 days before, and 28.7% if not. So it is a choice, and off by default.

A slot has a last day and no first one, and adding one would change the circuit. So the bill offers nothing until a later sending. `watch` then sends once for every run, or servers would see when bills come due.

## Commands

[The month of payment runs](../offers/a-payment-run.md#a-month) took two commands on an ordinary day, and 2.4 on average. **It misses three a day once a week,** with up to 6 (9 with short terms, while bills drop out a week early): each client with e-invoices needs its own `confirm --all`. We added no `confirm` for all clients, since nobody would have looked.
