# Silent calls to the run port took eight times the stated memory

**How it showed.** At `07b5525`, 1,024 connections to the run port that sent nothing took 2.4 GiB, where the documents allowed 300 KiB each. Two lying servers can make such calls through any firewall.

**The cause.** Each call got a thread at once, and the allocator gives every thread a huge page of 2 MiB.

**The fix.** Four threads take all callers through the handshake and their first words, without blocking. Only a server that has proved its key and said what it wants gets a thread (`crates/runner/src/links/tls_network.rs`). The same 1,024 calls then took 12 MiB.
At first a panic in a handshake would have ended one of those threads for good. It costs only that call again (`a_panic_in_a_handshake_costs_only_that_call`).

**Test.** `silent_calls_to_the_run_port_take_no_thread_and_no_more_memory_than_is_stated`, in `bin/gridlock/tests/cooperative/hostile_requests.rs`.
