# `data` on a copy killed the original's running trial

- **Found by** an independent tester (a model) of the operator's tools. A second one showed that listing the directory of a
  crashed trial deleted its data. A reading of the code added `--attempt ""`.
- **Symptom.** `cp -a original backup; lossmeter data backup` killed all nine processes of the running trial. After a crash,
  a plain listing deleted the database files. `data --attempt "" --prune-all`, as an unset shell variable gives it, deleted
  every attempt.
- **Cause.** `data DIR` started an agent on the directory. A starting agent kills every registered process and stops every
  attempt that was running, and a registration did not say whose it was. `--resume` and `agent` on a copy did the same.
- **Fix.** `data DIR` works on the files alone. An agent names itself beside its registrations, and another refuses the
  directory while that process lives. An empty `--attempt` is a usage error.
- **Test.** `DataCommandTest`.
