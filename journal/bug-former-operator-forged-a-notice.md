# Two liars and a former operator could forge a notice

**How it showed.** With the keys of two present servers and of one replaced operator, a setoff of 30 became one of 90. `verify-notice` warned, but called the notice genuine.

**Cause.** A notice had five signers, of whom three fix a polynomial, and a former operator counted as one.

**Fix.** A firm keeps up to seven attestations. A notice opens all of them, every share must lie on the polynomial, and five signers must still serve by the verifier's charter.

**Test.** `two_liars_and_a_former_operator_cannot_forge_a_notice`.
