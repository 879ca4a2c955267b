# The firm's page

A bookkeeper needs a page, but whoever serves a page can read what is dropped on it.

| Option | Verdict |
|---|---|
| A page from the cooperative that splits in the browser | No. That one web server could send other code to one firm on one day, so it would be trusted alone. |
| A desktop toolkit | A large dependency for each platform, and printing to be done by hand. |
| **A page from `gridlock firm ui` on loopback** | Chosen. The splitting is the same Rust as on the command line, and the key never enters the browser. |

It is plain HTML, CSS and JavaScript with no build step, so what an auditor reads is what runs. Amounts reach it as
text, and text from files reaches the document only as text nodes.

## Loopback is not private

Any web site can aim requests at 127.0.0.1 or rebind its own name to it, and other users of the machine can connect.
`ui/guard.rs` demands a token, our `Host`, and our `Origin` on every change, before any routing. For the token:

- **A cookie** goes to every port of the host, so any other local server that the browser visits would get it.
- **A header**, from the link's fragment, cannot accompany a plain link, so statements would have to be opened as blobs.
- **A path prefix** (chosen) makes every relative link work. It stays in the browser's history, but dies with the process.

The link is printed and no browser is started, because other users can read a command's arguments. A request to send names
the revision that was reviewed, so a second tab cannot change what goes out.

A supplier chooses the name and number on its e-invoice, and they end up in our HTML, our CSV and our terminal. They are
escaped, kept from being formulas, and stripped of control characters.

## What the browser showed

`tools/browser-test` plays two nights in Chromium against seven real servers. It pauses three servers during a send and
checks that nothing is called saved until one returns, and it attacks the page from another origin and a rebound name. It found
no fault in the system. Only Chromium has been tried. Looking at the screenshots and following the guide found these:

- Each unknown contact was listed twice, in the form and as a wall of errors. The list now stays folded for those.
- The column dialog cut off its fifth column, and kept its error after the choice was mended.
- "What remains is carried forward" read as reassurance, where it is a duty: send again when an invoice is paid.
- A first `send`, with every contact unknown, advised emptying the book instead of naming the errors.
- The line that `firm init` prints was refused in a list with a column for quotas, which is just where the guide put it.
- A firm that recovered from its key lost its padding without a word. It still does lose it, but is told.

A statement is dated by the day it was received. The servers certify a run's number and no time, since they have no agreed
clock. A recovered statement therefore bears the day of recovery.
