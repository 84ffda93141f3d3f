# After a controller's move, the old agent ran `cleanup_hook` during the same attempt

- **Found by** an independent tester (a model).
- **Symptom.** On an existing Redis cluster, the coordinator was partitioned from the controller's agent and moved the controller.
  After 240 s the old agent failed the cluster back under load. The report charged 3,183 lost writes to the planned fault, which
  lost 64 without the partition.
- **Cause.** The [lease](stale-cleanup-hook.md) separated a lost agent's hooks only from the next attempt. The 60 s
  lease of an isolated machine and a fault hook that is still running have the same path.
- **Fix.** On an existing cluster the controller never moves. Only its agent runs hooks, and kills it before the clean-up,
  so no controller observes a clean-up. The attempt ends with cause `agent_lost` 15 s after that agent reports it stopped, or
  after 240 s without a reply. Until then the controller can still commit its recording.
- **Rejected.** Deferring the clean-up leaves the cluster broken after a coordinator's death, and stops no running fault hook.
- **Cost.** Losing the controller's machine costs a rerun, also where a moved controller could have finished.
- **Test.** `AttemptPollTest.endsAttemptOnAnAttachedClusterInsteadOfMovingItsController`.
