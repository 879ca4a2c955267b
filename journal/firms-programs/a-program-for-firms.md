# A program for firms alone

**The problem.** A bookkeeper had to run the operators' program, which holds the server, the solver and the test cluster. It uses Unix
signals and system calls, so it does not build for Windows, and an audit of what a firm runs had to cover all of it.

| Option | For | Against |
|---|---|---|
| A Cargo feature that leaves out the server | One package | Conditional code in every command, and nothing stops a later import |
| A second binary in the same package | No move | It would still compile every dependency of the package |
| **A package of its own, whose library `gridlock` also uses** | Cargo enforces the boundary, and there is one copy of the commands | One more package |

`links_no_server_code` asks `cargo tree` for the package's dependencies, and compares ours among them with a list of eight crates.
`gridlock-firm` is not a default member of the workspace, so `cargo run --release -- demo` has one program to choose and one to link.

**What the move showed.**
- The package first compiled only beside the others: it relied on a feature of `getrandom` that another crate switched on.
- A firm was told to compare the charter's id by `gridlock charter show`, which it no longer has. `init` now prints the id.
- Hints said `gridlock firm …`. They now name the program that was run.

**What was tried on Windows.** We built `x86_64-pc-windows-gnu` with MinGW-w64, Rust 1.96 and a standard library built from source
(`-Zbuild-std`), so the `rustup` command in the guide is itself untried. No source had to change for Windows. Under Wine 8, the
unoptimised program played two firms against seven Linux servers: `init`, `send`, `statement` and `verify` succeeded, with the right
setoff. That Wine lacks `ProcessPrng`, which we supplied from `RtlGenRandom`. The web page was not tried there, and nothing was tried
on Windows itself. On Windows the client does not sync folders after a rename, and does not restrict the permissions of the key.

After the client gained the charter's amendments and refreshes, the same was done again, for a whole night of two firms. It is now `tools/night-under-wine`.

**Escaping and money.** `html-escape` replaced two escapers of our own. A template engine would escape by default, but costs a procedural
macro in every build for two short pages. The commands' own formatter of money gave way to `Money`.
