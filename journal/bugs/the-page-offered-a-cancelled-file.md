# The page offered a cancelled run's file, and misworded two failures

**Found by** a model, testing 63808975.

**How it showed.** A second tab could still save the file of a cancelled run. "Nothing is left to pay" stood under unpaid bills, a run that was not saved said that its bills were taken out, and a lost file was hard to get back.

**Cause.** The page kept the file and its own sentences, and its list had only numbers.

**Fix.** It asks the program just before it saves, shows the program's sentence, and lists each run with its day, its sum and its file.

**Tests.** `page::a_payment_runs_file_…`.

**Cost.** One call to the servers for each file.
