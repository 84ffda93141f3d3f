# A delayed link delivered its backlog while a killed server exited

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Async MySQL with 100 ms of replication lag got `zero_loss` under SIGKILL in 4 of 4 rounds. The count was true, but
  the fault was weaker than stated, so such rounds were false clean samples.
- **Cause.** The held bytes were discarded only after the server's exit, which took 200 to 3,900 ms on busy cores.
- **Failed attempt.** The controller requested the discard beside the kill. At a load average of 260 it overtook the signal by
  about 400 ms, and two trials lost 106 and 103 writes where the lag explains 20.
- **Fix.** The target's agent discards right after it has sent the signal. Only other agents, which hold a link under
  `placement: spread`, get the request beside the kill; there it can still be early or late by the difference of two requests.
- **Tests.** `SlowExitTest` and `SendSignalTest`.
- **Measured.** With the fix, two trials of that case lost 21 and 19 writes.
