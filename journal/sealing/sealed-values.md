# Sealed values: a public blob and 21 seeds

## The problem

Seven servers must hold degree-2 Shamir shares of every book, checkpoint and result. Three things make
plain shares awkward.

1. A firm may be a liar, and can deal shares that lie on no polynomial. Honest servers would then abort
   every run, with nobody to blame.
2. A server that loses its disk needs its shares back. Recomputing them is a protocol of its own, which
   must be robust against two liars and must not show the newcomer anything else.
3. A share of a bit over GF(8) is three bits, and differs for each server. So nothing can be checked by
   one hash, or fetched from whoever has it.

## Options

For a secret of n bytes. These are counts, not measurements.

| | Firm makes | Server stores | Lying dealer | Lost disk |
|---|---|---|---|---|
| Plain Shamir shares | 7 different strings of 3n | 3n | needs a check among the servers | resharing protocol |
| Verifiable sharing (Feldman, Pedersen) | the same, in a 256-bit field, with group operations for each element | n and up | caught | resharing protocol |
| Replicated sharing, in full | 21 strings of n | 15n | caught by hashes | download |
| **Replicated seeds and one blob** | one string of n, 21 seeds | n + 480 bytes, and 672 of commitments | impossible | download |

We took the last (Cramer, Damgård and Ishai, 2005). It works because 21 is a small number; at 13 servers with 4 liars
it would be 715 seeds. What it costs is that privacy of stored data rests on AES, where plain shares would be
perfectly private. The channels rest on it anyway.

## Smaller choices

- **Seeds have 256 bits, and a keystream has a secret nonce as well as its 128-bit key.** A night has 8.4 million
  seeds. With bare 128-bit keys and a public counter, finding *some* key would cost 2¹⁰⁵. It is 240 more bytes a book.
- **Every use of a seed has a label.** A book's seeds also mask the firm's statement, once for every attempt at
  publishing it. Without the attempt in the label, two sealings would share a pad.
- **Commitments name owner, object and pair**, so they cannot be copied from another firm, and a seed cannot be
  served for the wrong pair.
- **Seeds can be derived from a master seed** (`Seeds::derive`), so a firm need not store them.
- **The keystream is the `aes` crate**, not a kernel of ours. It first ran at 7.4 GB/s, and the profile showed its
  load helpers as separate functions. One code-generation unit for `gridlock-sharing` made that 13 GB/s, which
  ended the case for our own.

## Cost

One core of a 2.3 GHz Xeon with VAES, best of many repetitions.

| | |
|---|---|
| Dealing 21 seeds; committing to them | 4.2 µs; 4.5 µs |
| A server's share of a 256-byte blob; of a 2 KiB one | 3.2 µs; 5.8 µs |
| The same for a 16 MiB blob | 430 MB/s, and any range can go to another thread |

So 400,000 books of 2 KiB become shares in under 3 core-seconds. Deriving and expanding 15 keys a book, which we had feared, is about half of that.

## Sealing on shares

A checkpoint is made by opening secret ⊕ mask. The obvious checked opening sends each 3-bit share to four peers:
12 bits for every bit of state, from every server. We announce the bits through kings, unchecked, for 1.6, and then
check the whole announcement with one random linear combination (`docs/protocol.md`, section 6). That is five one-way
trips in place of one, so short columns still go the obvious way.

Left undone: only three members need to contribute to the announcement, which would make it 1.2 bits.
