# The cluster's password stayed among the results

**Found by:** an independent tester (a model) of users' applications and existing clusters.

**Symptom.** Kept data included the application's password file. The manual also admitted that the logs held any password that a hook or a failover tool printed.

**Cause.** Nothing deleted that file, and only quoted output was masked.

**Fix.** The agent deletes the file when the attempt stops. It masks the cluster's password, or those of a failover tool, in every log that it sends, and in the files once the processes
and the `cleanup_hook` have ended. It overwrites them in place, because a pipe would end a hook's background job.

**Cost.** A running attempt's files on the agent still hold the password. An encoded or otherwise changed password is not recognized.

**Test.** `ClusterOwnerTest.passwordIsInNoExportedLogAndNoFileOfAStoppedAttempt` and `FailoverToolTest.promotesNoNodeForAToolThatOnlyPrintsItsPassword`.
