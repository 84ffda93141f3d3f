# Patroni hung as PID 1

Found by a reading of the journal (by a model).

**Symptom.** Patroni 3.0.2 twice stopped logging during set-up, and once stayed writable without its lock.

**Cause.** As PID 1 it installs a SIGCHLD handler that logs. Its main process inherits the handler, and the log queue's lock is
not reentrant. A loop that logs to Patroni's queue under such a handler deadlocked within 6 s. No stack of a hung node was captured.

**Fix.** A shell is PID 1 of the node's namespace. It reaps orphans and forwards SIGTERM.

**Test.** `PatroniRestoreTest.restoreReportsANodeThatPatroniCannotStart` requires that the handler's message is absent.
