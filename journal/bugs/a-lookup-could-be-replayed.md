# An operator's look-up of a firm could be replayed

**Found by** a model that read the server's requests in [the checks before 0.2.0](../checks/checks-before-0.2.0.md).

**How it showed.** Whoever had a copy of an operator's signed `Request::Member` could have any server tell it that firm's current key and quota, for as long as the signer served. A former operator has such copies.

**Cause.** The signature covered only the firm. A firm's questions also cover the server and the connection.

**Fix.** From version 3 of the charter on, so does a look-up, and servers take no other. Under earlier versions both sides use the old form, so a half upgraded cooperative is not affected. Nothing is stored or logged.
Operators' other requests are wishes that may be repeated without harm. Another model reviewed this.

**Cost.** One signature for each server. Under version 3, the commands of `aeb6ae80` can neither replace a key nor suspend a firm.

**Test.** `bad_requests_are_refused_and_change_nothing`.
