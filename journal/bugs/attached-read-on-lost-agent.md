# An existing cluster's read went to a lost agent

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** With six agents and `placement: spread`, the agent that the plan named for the new primary was killed. It ran no
  process, and the cluster was healthy. The attempt ended with `final_read_failed` and an uncounted fault, which ruled out a yes.
- **Cause.** A node was always read by its planned agent, although an existing cluster's node does not run on that machine.
- **Fix.** The controller's agent reads an existing cluster. The same scenario now counts all 1,504 acknowledged writes. The read
  uses that agent's CPU and network.
- **Test.** `StoredRecordingTest.onlyAnAttachedNodeIsReadByTheControllersAgent`.
