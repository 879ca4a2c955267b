# Defaults that lost or leaked

A review listed them. A cooperative whose 21 addresses are all on loopback is a *trial*: one machine has all seven keys, so the checks for swap, proxy and page would protect nothing there.

| Default | Now |
|---|---|
| A charter's age was its file's, so copying renewed it | Its first line has a date, and `init`, `renew-charter` and the page go by it too. |
| Anybody could test whether a firm is enrolled | One refusal, after one check of a signature in either case. |
| Every firm got the list of members | A charter can withhold it. The default stays. |
| A charter need not name its page | No firm can join in a browser unless it does. |
| Only systemd forbade swap | A server does not start where it can be swapped out. |
| A book saved during a scheduled refresh kept its seeds for 30 runs | For one run, from version 2 on. |
| `web.urls` without `proxy` | The server does not start. |
| No monitor | It is on loopback. |
| A firm without a quota is sure of 60 slots among 400,000 | Not mended. |

**The date** is a comment, because f74d5809 refuses a key that it does not know, and firms upgrade when they please. It is not signed: whoever can forge a firm's first copy can forge its keys too, and the danger here is an honest copy that has grown old.
A signed date would need five servers for each renewal of a file, and none could date a founding. The price is that operators must renew the copy that they publish.

**One refusal.** It had to be `not_enrolled`, on which the page shows how to join. The rate limit used to be looked at before the signature, which would have told of a busy member, so a question now always costs one check, as a forgery did.
`wrong_key` is now the client's conclusion: no firm is ever struck off, so a folder that the servers once knew has a replaced key. A new folder with a wrong key is told `not_enrolled`, in words that name both causes.
The status still needs no key. It has counts and no names, and a firm needs it before it is enrolled.

**The list** stays on by default, since a mistyped id otherwise keeps an invoice out of every run without a word. Asking for one partner at a time would tell the servers who trades with whom. We [changed that default later](../bugs/firms-are-told-who-is-a-member.md).

**The page.** A forged page enforces nothing, of course. But no cooperative gets browsers to work without publishing the hash by which a forged one is recognised. Firms that have joined are not locked out.

**Swap.** `mlockall` would need no operator, but it takes a privilege that the unit drops, and the allocator could then give no memory back. zram counts as memory. We had no machine with swap, so the check is tested on the text of `/proc` alone.

**The second refresh** changes the rules of the log, so it waits for version 2, which new cooperatives have. It follows only if a book was saved for a later run, and has no third. The pair protects every book that was saved before the first was published.
[Its own stretch remains](../bugs/books-saved-during-a-refresh.md). By the figure in `docs/refresh.md` it costs at most two and a half minutes in 31 nights.

**The proxy.** Believing loopback by default was dropped: nginx passes a caller's own `X-Forwarded-For` on unless told otherwise, and one caller could then pose as any number. Stopping on the amended charter was dropped too, since an amendment could then keep all seven from
starting again. So the operator's own copy decides. A server that learns of `urls` from an amendment logs an error, and its signers are told beforehand.

**Quotas cannot be mended by a default.** Memory holds 72 million slots, which is 180 for each of 400,000 firms, and firms differ in size by far more than that. Any rule that promises each firm its need must know that need, and only the firm does. If its word is enough, hostile firms claim the room as they use it up now.
So somebody must vouch for a size, which is what a quota at enrolment is. Demanding one of every firm would have operators guess 400,000 numbers, each of which is also a limit. [Equal shares alone](../bugs/default-quotas-refused-honest-firms.md) refused honest firms.

**Founders who use a script** are warned of each of the two choices that they have not made, an auditor and reasons, and get neither. Refusing would make them decide, but the command in the guide of f74d5809 has neither flag and must keep working. Both are then off, which reveals nothing, and each operator sees that in `charter show`.
