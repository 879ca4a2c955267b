# One way out for seeds

## The problem

Privacy at rest is one rule: no server gets a seed of a pair that it is in. A review of the structure found it written three times, in the repair of
books, the repair of a run's files and the dealing. `Seed` and `HeldSeeds` implemented `Serialize` and `Seed::expose` gave the bytes, so a fourth
message that forgot the filter would have compiled, worked, and let one server read everything. One of the [planted mistakes](../checks/planted-mistakes.md) is just that.

## Options

| Option | For | Against |
|---|---|---|
| One helper, and keep `Serialize` | The smallest change | Forgetting the helper still compiles |
| Forbid `expose` with a lint | No change of types | It does not see a derived `Serialize`, which is how both repairs sent seeds |
| Define `Seed` in the custody crate | Its bytes would be private to the crate that stores them | The firm, the MPC and the signed messages all use seeds, and would depend on a server's disk code |
| **Keep the bytes private to `sharing`, which exports one form for each recipient** | Omissions do not compile, and a search for five names finds every exit | Any crate can still name a form |

We took the last. Rust cannot make an item visible to one other crate alone, so the forms are public. `Seeds`, all 21, can still be encoded: a firm keeps its
own in a file, and a server has only released ones. Code that means to leak a seed can therefore do so, for instance by naming itself as the peer.
The types stop mistakes, and the tests of what peers are sent remain. No encoding changed, as the pinned vectors show.

Removing `expose` showed that four of its uses had nothing to do with sending. Two wanted random bytes, and two fed a hash. A fifth keyed a keystream.
They now have `random_bytes`, `hash_into` and `unlabelled_prg`.

## Two stores, in one crate

We meant to merge the two stores of seeds, and did not, because either direction changes what is synced or erased.

- Books in one file each would cost two syncs a book, of the file and of its folder. Now a whole group of writes shares one.
- A run's seeds in the books' flat file would need the list of live names on opening, since that erases all other records. The runner has no such list until
  it has caught up with the log, and must erase nothing before then, because its votes outlive a restart.

So `BookSeedFile` and `RunSeedStore` stand side by side. The second has its own folder of drafts, so the store of public blobs no longer overwrites anything.

## What is left

A book's seeds reach `BookSeedFile` as the last 480 bytes of an encoded deposit, and not as a type, because the server's store is a map of bytes that the
simulator replaces. The test `no_file_holds_a_seed_of_a_book_that_was_removed` fails if they stop being last.
