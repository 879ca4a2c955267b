# A whole export can drop an invoice that another computer added

**How it showed.** Only by reading the code. A whole export that has moved on, but lacks an invoice that another computer added, replaces the newer book after only a warning. So does one from a new folder that never saw the earlier book.

**The cause.** The client cannot tell such an export from a true one in which that invoice was paid. Refusing them all would block true exports from restored folders.

**Open.** No fix was tried, and there is no test yet.
