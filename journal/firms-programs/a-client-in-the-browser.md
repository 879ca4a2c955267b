# A client in the browser

The problem: joining took eight steps, of which the first was to install Rust, and each day began in a terminal. A prototype had shown that the client compiles to WebAssembly and can speak the
pinned TLS through a relay. It lacked the hybrid key exchange, storage and a second night.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to reach a server | The same TLS, inside a WebSocket | WebTransport; HTTPS with signed answers | WebTransport pins only certificates of under two weeks. HTTPS would show seeds to whoever ends it, such as an inspecting proxy. |
| Where the WebSocket ends | On the public port, which tells it from TLS by the first byte | A relay beside each server | It falls under the listener's limits, and there is nothing more to run. Port 443 is left to the operator's web server. |
| The key exchange | `ring`'s X25519 and the crate `ml-kem`, joined in 40 lines | AWS-LC, as on servers | AWS-LC does not compile for this target. Only the hybrid is offered, so a handshake that ends has used it. |
| Storage | Files in memory, copied to IndexedDB after each call | Asynchronous storage throughout the client; `localStorage` | The client's code stays as it is. `localStorage` holds 5 MB. A book is sent only once it is stored. |
| Signing the page | Its hash is a term of the charter | A signed file of its own | Amendments already take five operators, and firms already compare the charter. |
| `firm ui` | The same sources, with the Rust code outside the page | Serving the built file | That would put 1.8 MB of build output into the repository, or WebAssembly tools into every build. |
| Python | A wheel of the program, and 70 lines that drive it | Bindings by PyO3, which the prototype used | The commands' JSON and codes are then the one interface, and there is no second copy of the rules about what is booked. |

The file is 1.9 MB. Two checkouts in different folders of one machine gave the same hash; two machines have not been compared. We expected the port of the client to be the hard part. It took one module for timers and tasks, and one for files.

A page opened from disk may share its storage with every other local page, which is why it asks for a password. We first made that optional, since a firm that forgets it must type its recovery code. That was wrong: in Chromium any HTML file on the disk could then take the key, so it is [now required](../checks/protocol-review.md#the-sixth-review).

Our first version sent a book before the browser had stored it. The hostile review showed that a closed tab then forgets a book that may yet be admitted, and that the next
book reuses its number. It also found that a statement, with names that other firms choose, was opened in the origin that holds the key. It is now a download.

**Not built:** asking to join through the servers. It would let anybody make them store something, so the page writes a request that the firm sends by its own means.

## One file after all

At first `firm ui` served the same sources with one script exchanged, so operators vouched for one page and some firms used another. Now the one file holds both scripts, and picks by its own address. The program serves that
file byte for byte once its hash is the charter's, and falls back to the sources only if the firm has no copy. Committing the built file would have made it always there, at 1.8 MB a change. The price is that the file's policy must allow calls to 127.0.0.1.

The page followed amendments only when a new run made it fetch, and only if the old addresses still answered. It now asks first, every minute. After 300 days a firm had to remove itself and recover. It now takes a fresh copy, behind a
question that shows the fingerprint: a dropped file is not enough, since former operators could forge a history with the right id.
