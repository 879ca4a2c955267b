# `--time-zone UTC+1` closed runs two hours late

**Fixed.** Found by a model that tested the operators' tools of aeb6ae80. Another found it among the libraries' conventions.

**How it showed.** With `--nightly 22:00`, runs closed at 23:00 UTC, and `charter show` said "22:00 UTC".

**Cause.** A charter holds a POSIX rule, in which `UTC+1` is a zone called UTC an hour west. `show` printed the zone's name.

**Fix.** `assemble`, `amend` and `sign` refuse an offset after UTC or GMT, and a plus after any name, which no real zone's rule has. They ask for the zone's name. `show` prints the offset.
A charter that has such a zone keeps its meaning, since servers must agree on it, and can be amended. The cost is that a true POSIX rule such as `EST+5` must be written `EST5`.

**Test.** `a_zone_whose_offset_would_be_read_the_wrong_way_round_is_refused_unless_it_is_in_force`.
