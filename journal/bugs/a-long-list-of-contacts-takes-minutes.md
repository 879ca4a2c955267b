# A long list of contacts took minutes

**How it showed.** `contact --from` had not read 20,000 contacts after 20 s. And if the list gave one name to two firms, the later one silently got the invoices of both.

**Cause.** Each contact was compared with all earlier ones, to find another spelling of its name.

**Fix.** A list is learnt in one pass. A name with two ids is forgotten, and so is asked about.

**Test.** `a_long_list_of_contacts_is_learnt_but_for_a_name_that_two_firms_have`, with 100,000. It takes under a second. With the contacts learnt one by one again, it had not ended after 100 s.
