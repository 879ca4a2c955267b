# One client, in a program and in a page

5 January 2027.

**The problem.** A bookkeeper needs a page, but whoever serves a page can read what is dropped on it. And joining took eight steps, of which the first was to install Rust.

**What we chose, and why.** The same Rust client runs in [a program for firms alone](a-program-for-firms.md), and as WebAssembly in one file, which then had 1.9 MB. The charter names that file's hash, so changing it takes five operators.
It speaks the same pinned TLS, inside a WebSocket. All figures that a firm sees come from [one view](the-pages-show-one-view.md).

| What lost | Why |
|---|---|
| A page from the cooperative's web server | That one server could send other code to one firm. |
| HTTPS with signed answers | Whoever ends the connection would see the seeds. |
| A desktop toolkit | A large dependency for each platform |
| An optional password | In Chromium, any HTML file on the disk could take the key. |
| Working out amounts where they are shown | Six places did, and 19 things on the pages misled. |

**Today** it stands. The program for Windows has run only under Wine. See [the firms' page](../../docs/the-page.md).

## The trials

- [The firm's page](the-firms-page.md)
- [A program for firms alone](a-program-for-firms.md)
- [A client in the browser](a-client-in-the-browser.md)
- [The page says only what is so](the-page-says-what-is-so.md)
- [The page at real sizes](the-page-at-size.md)
- [Where a firm stands](where-a-firm-stands.md)
- [The page shows the folder](the-page-shows-the-folder.md)
- [The pages show one view](the-pages-show-one-view.md)
- [An office's day](an-office.md)
