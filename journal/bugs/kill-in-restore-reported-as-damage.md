# A node killed during its restore was reported as damaged

- **Found by** an independent tester (a model) of the core, on the built-in database and all real servers.
- **Symptom.** One SIGKILL while the restore started a node gave `damaged_node`, and the finished round became unresolved. The node's intact files were replaced.
- **Cause.** Each adapter takes a failed start for unreadable files, and only the agent knows that the exit came from outside.
- **Fix.** After an external kill or stop, the agent fails that restore instead of recording the damage. The controller's retry starts the node on its own files, so true damage still shows.
  The next round has `unplanned_database_fault`, as before.
- **Second fix.** A tester (a model) of that fix showed the same after SIGTERM and after a kill of PostgreSQL's startup process, where the exit code is the server's own.
  Unless a step wiped the disk, a failed start is now damage only if the next one fails too. Otherwise it is an unplanned exit. True damage costs one more start.
- **Tests.** `InducedExitTrialTest.killOfANodeThatTheRestoreStartsIsNoDamage` and `failedStartIsDamageOnlyIfItRepeats`.
