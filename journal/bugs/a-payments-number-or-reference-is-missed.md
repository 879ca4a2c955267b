# A payment's number or reference was missed

**Found.** A model found it, by giving `check` made-up files after the shapes of public samples.

**How it showed.** A paid bill was sent although the payment had its number `INV-0877`, its number after byte 200 of the text, its reference padded with zeros, or its reference two days before the day of issue. A payment with one bill's reference closed all bills of that firm.

**Cause.** A number's length was taken after normalising. Texts were cut before they were searched. A reference had to equal a whole text, and pointed to a firm.

**Fix.** Texts are searched whole for numbers, references and accounts, without padding. A reference that only one invoice has names that invoice. It reaches one issued within three weeks if the amount is exact, and any other later one is asked about.

**Test.** `a_number_or_a_reference_names_its_invoice_however_it_is_written` and `an_invoice_may_be_paid_before_it_is_issued`.

**Cost.** [Matching is slower](../reading-files/cannot-tell.md#cost).
