# Two liars and a former operator could forge a notice

**How it showed.** With the keys of two present servers and of one replaced operator, a setoff of 30 became one of 90. `verify-notice` warned, but called the notice genuine.

**Cause.** A notice had five signers, of whom three fix a polynomial, and a former operator counted as one.

**Fix.** A firm keeps up to seven attestations. A notice opens all of them, every share must lie on the polynomial, and five signers must still serve by the verifier's charter.

A genuine notice so stops verifying once fewer than five of its signers serve. The firm at first got none in its place. It now gets the notice of its book's next run that five present operators attested.

A server that was down or slow at the first fetch left the notice a signer short for good. When it attests a later statement, the firm now asks it for the earlier ones too, until the next refresh.

**Still open.** If a signer is replaced before that, or two servers never attest, the later notice is all there is. It gives the setoff only within a sum, and there is none if the book had ended. Four present signers may include two liars, so the old one cannot be believed. A replacement brings a refresh, so
the servers [cannot attest the old statement again](bug-no-notice-after-a-refresh.md).

**Tests.** `two_liars_and_a_former_operator_cannot_forge_a_notice`, `servers_that_were_down_attest_earlier_statements_with_the_next` and `a_notice_that_has_lost_a_signer_is_given_again_from_a_later_run`. Expected to fail: `a_statement_has_its_own_notice_after_a_signer_is_replaced`.
