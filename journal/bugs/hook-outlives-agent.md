# The local agent's death left a hook running and an existing cluster faulted

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** After SIGKILL of the agent during a hook, the hook's child promoted a replica 12 s after lossmeter had exited.
  The `cleanup_hook` never ran, and nothing said so.
- **Cause.** Only a hook's first process had a parent-death signal, and nobody sampled its descendants for the watchdog. Only an
  agent runs the clean-up, and the coordinator started no other.
- **Fix.** A hook leads a process group that ends with the agent. A coordinator whose local agent has died starts another on
  the same directory, which cleans up. A daemon that a finished hook started stays, as before. A child that starts its own
  session is not reached.
- **Test.** `AttachedClusterTest.deathOfTheLocalAgentEndsTheHooksChildAndRunsTheCleanupHook`.
