# A capture's temporary files stayed in `/tmp`

**Found by:** a developer (a model), who counted the directories `lossmeter-capture*` after a test run.

**Symptom.** They accumulated, each with a node's captured settings.

**Cause.** They were deleted at the JVM's exit. The controller reads them to confirm the set-up, and its agent ends it without an orderly exit. A signal also ends a command by a halt.

**Fix.** Each process has one directory, and holds a lock on it. An agent deletes the unlocked directories of its user when an attempt ends, and so does each process that creates one.
A command deletes its own before it halts.

| Rejected | Why |
|---|---|
| The PID in the name | Containers can share `/tmp` without sharing PIDs |
| A child that deletes it when its pipe closes | It ends with the process tree |
| The attempt's directory | An inspection has no attempt, and a server's program may run as a user that cannot enter it |

**Cost.** One listing of the temporary directory for each attempt and agent. The files of a killed agent remain until the next attempt on that machine ends.

**Test.** `CaptureDirectoryTest`.
