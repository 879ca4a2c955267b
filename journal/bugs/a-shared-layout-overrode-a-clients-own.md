# A shared layout overrode a client's own

**How it showed.** Found by a model, testing 63808975. After `clients --share`, a client that had its own layout and `dates day-first` read 12/01 as 1 December. Its bill was set off on the day before it was due, with no attention.

**Cause.** Shared layouts were appended to the client's own, which counts as "later" only among equals. One for the very header won over the client's for all files, and a layout's order of dates wins over `dates`.

**Fix.** A layout knows that it is shared, and is a candidate only if none of the client's own applies. It loses its order of dates if the client has said one. `--share` builds on the stored layouts, so that the sharer's `dates` does not strip them for all.

**Test.** `office::a_clients_own_layout_and_order_of_dates_come_before_shared_ones`.

**Cost.** A client whose own layout names no side no longer gets the shared one's, and is asked. No format changes. By reading, a shared layout with the same header for amounts still makes a client answer its question about signs once more.
