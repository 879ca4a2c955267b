# The Python module needed five servers for a statement

**Fixed.** Found by a review of the clients, on real servers at `640f95c`.

**How it showed.** With three servers down, `statements()` raised `servers_unreachable`, although one server is enough and the command gave the statement.

**Cause.** It took the list of runs from `status`.

**Fix.** It then takes the list from `statement`, and warns that there may be newer ones.

**The test** is `test_fewer_than_five_servers_are_enough`, among the module's tests.
