# One failed listing of the journal of votes stalls a log of five

**How it showed.** With two servers down, a third restarted, and `opendir` failed once on its journal. The log stood still until that server was restarted again.

**The cause.** Any error was taken to mean that there is no journal. A server without one waits for the others to finish its open views, which four cannot.

**The fix.** Only a missing folder means that. After any other error the library is started, and is started again if it fails.

**The test.** `five_servers_come_back_although_their_journals_cannot_be_listed_at_first` in the simulator.
