# A delay of one worker excused the silence of all

**Found by** a reading of the code (by a model). The controller's scripted tests have one worker, so they could not show it.

**Symptom.** With `link-delay` of 2 s between the primary and worker-1, no worker's load had to arrive for 8.5 s. A hung commit of
worker-2 also counted as load. The replicas catch up meanwhile, so the round could be `zero_loss`.

**Cause.** The limit and the planned times belonged to the primary, although a link step concerns single workers.

**Fix.** Both are per worker. Silence is compared with each worker's own limit, and includes that of the workers with shorter delays.
A `link-limit` on every worker's link still raises the limit by the time that 64 KiB take: that wait is the planned fault, as a delay is.

**Test.** `DelayedWorkerTest`.
