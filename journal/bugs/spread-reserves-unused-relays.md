# Spread trials reserved descriptors for relays that they never started

**Found by** an independent tester (a model) of the machines' limits.

**Symptom.** With 400 clients, `kill-9` and four agents under `ulimit -n 1024`, a campaign ran one trial at a time, and nine with 20 clients. No agent used over 139 descriptors.

**Cause.** The reservation counted two descriptors per remote connection on every database machine, although only some power cuts relay clients.

**Fix.** The reservation and the proxies use one condition, `MachineRequirements.relaysRemoteClients`. It costs nothing.

**Rerun.** The same dry run plans 16 trials at once.

**Test.** `OpenFileLimitTest.onlyATrialThatRelaysClientsReservesTheirDescriptors` failed without the fix.
