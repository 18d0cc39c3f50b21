# Ticket11: The runbook's line revoked the operator's token, and left the leaked one

2027-01-10. Fixed. Found by an independent tester, a model, that was trying to break [Clerk6's first fix](bug-clerk6-two-tokens-of-one-name.md), which had caused it.

**How it showed.** Two tokens had one name, and the operator used one of them. The command revoked that first, and then got 401.

**Cause.** It took several IDs, in the list's order.

**Fix and test.** Those of [Ticket9](bug-ticket9-another-name-was-revoked.md).

**Cost.** That of Ticket9.
