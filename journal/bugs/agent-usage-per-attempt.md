# Each attempt was charged its agents' whole processes

**Found by** a night whose trials each reported a peak memory of 2.1 GB.

**Cause.** We suspected the shared ledger JVMs, but those were already divided. In two concurrent trials of 1.9 GB each, the ledger had 0.2 GB and the role `agent`
0.8 GB: the whole of four agents, three of which served both trials. Their CPU time was counted in the same way.

**Fix.** `SharedUsage` divides both an agent and a ledger JVM among their concurrent attempts. Two shorter trials then reported 388 and 392 MB for five agents
whose peaks added up to 793 MB. The shares are equal, whatever each attempt makes the agent do.

**Test.** `LedgerHostTest.attemptsTogetherCountTheAgentAndTheHostOnce`, `SharedUsageTest`.
