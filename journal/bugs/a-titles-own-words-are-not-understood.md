# A title's own words were not understood

**How it showed.** A report titled "All amounts in forints" or "Amounts in thousands" was read as plain amounts in the cooperative's currency, without a word. So was a column of rare codes such as `TRY`.

**Cause.** A currency was known by about thirty codes and a few signs. Words for it, and for a scale, are different in every language, and all text that was not understood was passed over.

**Fix.** Text that is not understood is now asked about, and the rows wait (`table/wording.rs`). The answer is kept for that wording without its digits, months and weekdays, so a daily export is asked about once.

- In a list, or in columns that the firm chose, that holds for every title and footnote, in any language, unless all its words are plain ones such as "Open items".
- Elsewhere most text is a firm's name: in the titles of Xero's and QuickBooks' reports, in headings, in a sheet's name, in the amount's header and in columns that are not read. There it takes a code of ISO 4217,
  one of about 90 words for currencies and scales, `'000`, or "in" before another word.

**A review of that fix found** that it dropped too much from a wording. Rare signs such as `₺`, the scale in `/100`, and any word that begins like a month, such as `Marka`, left a title plain, so the amounts were again read without a word.
Now every currency sign and a hundred stay in the wording, and only the name of a month or a weekday, or its beginning, is dropped. Test: `no_sign_scale_or_word_of_a_title_is_taken_for_part_of_its_date`.
A workbook of 0.9 MB that was all headings also took 24 s in a development build, about the most that the guide allows. Each heading is now looked at once, and the lists are sets, which made it 7 to 9 s. No test measures that time.

**What that left.** In those places a word that was on no list was still passed over. Asking about all of them would ask about every heading and every column.

**Tests.** `a_currency_or_a_scale_that_a_title_spells_out_is_seen`, `a_unit_is_seen_in_a_known_report_a_header_a_heading_a_column_and_a_sheets_name` and `a_title_is_asked_about_once_whatever_its_date`.

**Narrowed since.** Headings that can be no names, and titles added to a package's report, [are asked about](../checks/check-of-the-firms-side.md#units). The test that is expected to fail is now `a_unit_is_told_from_a_town`.

## A word's place as evidence

Two things were left to use. Currencies are a closed set, so the list now has the English names of ISO 4217, with more languages' short scales (`tkr`, `eFt`, `T€`). Names that towns or people share, such as Pula and Real, count only after a nationality.

And a place can show that a word is no name, in any language. These are now asked about:

- What the amount's header sets apart, by brackets, a comma or "in", unless it is a word such as "gross". So too in another column that repeats an amount.
- A heading over rows, where another such heading is a currency.
- A cell under a header such as `Scale`, or in a column of at most four values of which one is the cooperative's currency.
- An aside in lower case in a sheet's name or a sum's label.

**Dropped.** Asking about every unknown word of the amount's header would stop each firm whose columns are not in English or German, also under `watch`. Asking about a last word that two headers share would ask about "amount" in every language.

**233 fresh inputs,** model-written, found more of the kind, and one of another:

| Input | Was | Is |
|---|---|---|
| A cell's format `0.00 "T€"` | Euros | An error that shows the format |
| A sum without a label, in pounds | Taken for one more invoice, and the rows sent as euros | A total, which is checked and gives its currency |
| `AmountCents`, `Betrag Fr.`, `gbp`, the account `Payables - USD` | Euros | Asked about |
| Due dates under Polish, Finnish or Hungarian headers that were not chosen | Not read. `ł` does not decompose, so the listed Polish word never matched. | Read |
| A column filled down a whole report | "The other firm is missing", since headings had two cells | Read |

**Still open.** `Pula` as one of several headings is a town in one firm's file and a currency in another's, with the same bytes. A word of an unlisted language in that place cannot be told from a town either.

**A model's review of that change** found that the longer list had lost the yen and gained `EFT`, a bank transfer. And any full column was cleared beside headings, also where it said `USD` there. Now only one with a single value or with numbers is.

**Narrowed again.** A heading that is only such a namesake, as `Pula` or `Córdoba`, is now asked about once, unless a heading above it names the currency. That costs a firm in Pula one answer, and `a_unit_is_told_from_a_town` passes. To ask each layout for its currency would put a question to every ordinary export, and would not help where only one heading differs. So `a_unit_in_an_unlisted_language_is_told_from_a_town` is expected to fail.
