# A payment under another form of a name was missed, or went to a namesake

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples.

**How it showed.** A paid invoice was sent if the bank had the trading name, the surname first, or the name only in its text. `Spedition Berger` closed the bills of `Spedition Albers`, and left the bill with its account and amount.

**Cause.** A firm was the first eight letters of one name, and the first hit ended the search.

**Fix.** Names are compared word by word, all of an e-invoice's and also in texts. An account with a fitting amount beats any name but the same. A name that is only alike is asked about.

**Test.** `a_firm_is_known_by_any_form_of_its_name_and_in_a_text` and `an_account_and_an_amount_beat_a_like_name`.

**Cost.** A name that shares only its first eight letters now needs one answer, unless a number or the amount bears it out.
