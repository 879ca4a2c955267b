# An IPv6 number without brackets was taken for a name

**Fixed.** Found by a model that tested the servers before 0.2.0. The guard of private networks had brought it.

**How it showed.** `server init --host fd00::1` wrote `fd00::1:7401`. An upgraded server of that cooperative refused to call its peers, as private addresses that only a name stood for.

**Cause.** The guard read addresses more strictly than the resolver.

**Fix.** It takes a number with or without brackets. `server init` now writes them, which browsers need. It costs nothing.

**Test.** `an_ipv6_number_in_the_charter_is_called_with_or_without_brackets`.
