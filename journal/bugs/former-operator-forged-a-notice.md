# Two liars and a former operator could forge a notice

**How it showed.** With the keys of two present servers and of one replaced operator, a setoff of 30 became one of 90. `verify-notice` warned, but called the notice genuine.

**Cause.** A notice had five signers, of whom three fix a polynomial, and a former operator counted as one.

**Fix.** A firm keeps up to seven attestations. A notice opens all of them, every share must lie on the polynomial, and five signers must still serve by the verifier's charter.

A genuine notice so stops verifying once fewer than five of its signers serve. The firm at first got none in its place. It now gets the notice of its book's next run that five present operators attested.

A server that was down or slow at the first fetch left the notice a signer short for good. When it attests a later statement, the firm now asks it for the earlier ones too, until the next refresh.

**After a replacement** four present signers may include two liars, so the old notice cannot be believed. Servers now [keep their roots](no-notice-after-a-refresh.md), and the firm has the present ones attest every statement that they still keep.
It then writes the notice again.

**Tests.** `two_liars_and_a_former_operator_cannot_forge_a_notice`, `servers_that_were_down_attest_earlier_statements_with_the_next` and `a_statement_has_its_own_notice_after_a_signer_is_replaced`.
