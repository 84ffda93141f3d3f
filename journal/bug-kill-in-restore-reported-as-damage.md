# A node killed during its restore was reported as damaged

- **Found by** an independent tester (a model) of the core, on the built-in database and all real servers.
- **Symptom.** One SIGKILL while the restore started a node gave `damaged_node`, and the finished round became unresolved. The node's intact files were replaced.
- **Cause.** Each adapter takes a failed start for unreadable files, and only the agent knows that the exit came from outside.
- **Fix.** After an external kill or stop, the agent fails that restore instead of recording the damage. The controller's retry starts the node on its own files, so true damage still shows.
  The next round has `unplanned_database_fault`, as before.
- **Test.** `InducedExitTrialTest.killOfANodeThatTheRestoreStartsIsNoDamage`.
