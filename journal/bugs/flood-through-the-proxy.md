# One flood through an operator's web server held up all firms that use a browser

**How it showed.** With a flood from the web server's address and two others, a firm behind that web server needed up to 59 s of the 60 that a sending is allowed. One that called directly needed under 1 s.

**The cause.** Connections and memory are shared out by address, and all browsers behind the web server had the same one.

**The fix.** The setting `proxy` names the web server. A WebSocket from that address, and no other, counts towards the last address in its `X-Forwarded-For`, with one IPv6 network as one address.
The totals in `docs/resources` now include the buffers of WebSockets. We have still not run a real web server in front of it.

**Test.** `a_flood_through_the_proxy_pushes_out_no_other_browser_and_only_the_proxy_is_believed`, in `crates/net/tests/calls.rs`.
