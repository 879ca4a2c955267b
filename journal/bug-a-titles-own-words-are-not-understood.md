# A title's own words are not understood (open)

**How it shows.** A report titled "All amounts in forints" or "Amounts in thousands" is read as plain amounts in the cooperative's currency, without a word. The other firm's amounts then differ, so nothing is set off
unless its file has the same fault.

**Cause.** A currency is known by about thirty codes and a few signs: in an amount, a column, a header, a title or a cell's format. Words for it, and for a scale, are different in every language.

**What was tried.** Those lists, [with the other doubtful files](bug-files-are-imported-wrongly-without-a-word.md). No list is complete. A full fix would ask the firm once about each new title of its own layouts,
but most titles hold a date, and so would be new every day.

**Test.** `a_currency_or_a_scale_that_a_title_spells_out_is_seen`, which is expected to fail.
