# During an upgrade, the status hid servers that were catching up

**Fixed.** Found by a model, in the check of the operators' tools.

**How it showed.** Within a second of its start, an upgraded server said that it was paused for another circuit and that books were still saved, while it refused every firm. The guide has the next operator wait for just that word, so three could be out at once. And while all seven said so, `replace-key` and other proposals waited 30 s for five that take part.

**Cause.** That pause was tested before readiness, and commands took it for a server that does not answer.

**Fix.** The pause stands only in place of `serving`, and commands count such a server as up to date.

**Test.** `a_pause_for_other_releases_hides_no_server_that_is_catching_up_or_copying`. The commands' wait has none.

**Cost.** None.
