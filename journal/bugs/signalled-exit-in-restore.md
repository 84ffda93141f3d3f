# SIGHUP to a node that the restore was starting counted as planned

- **Found by** an independent tester (a model) of the fixes, before any release: the fix of the restore's exits caused it.
- **Symptom.** Exit code 129 was recorded with `planned: true`, and no round had `unplanned_database_fault`.
- **Cause.** Only SIGKILL and SIGTERM were known to come from outside.
- **Fix.** Every signal does, except the five with which a server crashes by itself, as it may on damaged files.
- **Test.** `InducedExitsTest.signalFromAnotherProcessIsNoOwnExit`.
