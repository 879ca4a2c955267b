# A notice of one line

The problem: a statement could be verified only whole, with seeds that unmask the firm's entire book. A firm had nothing to show a partner, an auditor or a court. [notices.md](../../docs/notices.md) has the result.

| Option | Why not |
|---|---|
| The firm signs the lines | It proves only that the firm says so. |
| Reveal the keystream of those lines | Nothing binds it, so any figure can be claimed. |
| A key for each line and each pair of servers | The mask is an XOR of 21 outputs, and a generalised birthday attack finds others with any sum. |
| Hash each line in the circuit | Tens of thousands of ANDs an invoice (estimated), which is most of a night. |
| A zero-knowledge proof of the unmasking | 42 AES blocks and their commitments for each line, in a browser, and a proof system in the trusted core. |
| The committee commits to its shares at publication | It has just five members, so one liar spoils every notice of the night, and unnoticed. |
| The committee commits to each of the 21 keystreams, on which holders must agree | About 800 million hashes a server on the night's critical path. |
| **Each server signs a tree over its own shares, when asked** | Chosen. It adds no gate and no stored byte to a run, and any five of seven will do. |

We first had the firm ask when it wanted a notice. That tells the servers that it had a setoff, so now it asks for every statement. We also wanted to hide a slot's name from a verifier who colludes with a server, by a shared random name.
A firm chooses its seeds, and can make such shares cancel, so the name is one that all servers can compute.

The cost of asking late is that a refresh erases the seeds. With one every 30 runs, a firm that looks weekly misses about one statement in ten. Its next statement still shows how far the invoice has fallen, so the notice has that too.

The hostile review broke exactly this fallback. A firm could send the invoice again at 1,000,000, and get a genuine notice of 999,970 open that nobody had confirmed. An open amount is now proved only beside a setoff. It also showed
that three keys suffice to forge, that former operators' keys could speak of later runs, and that the 39 hashed bits of a number let a giver smuggle in false columns. The second is mended, numbers are quoted and short, and the rest is documented.
