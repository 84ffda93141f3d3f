# The rounds of a trial seemed more correlated than the default allows

**Found by** a review of the journal (by a model).

**Symptom.** Fourteen simulated trials of `pause` under async replication had a correlation of 0.221 ± 0.049. The bound assumes at most 0.2.

**Cause.** The measurement, and not the harness. The simulation draws its network's latency once per trial, as up to 1, 5 or 30 ms, and the estimate pooled all three.
Their rounds lose writes at rates of 36%, 51% and 78%. Fourteen trials then overstated even that mixture, whose correlation is 0.120 ± 0.015 over 138 trials.
On any one network it is at most 0.009 ± 0.009.

**Fix.** `CorrelationSimulation` prints the latency, and `correlation.py` keeps the networks apart. The default stays, so `examples/night.yaml` is unchanged.
[The answer's rule](../answer-rule.md#how-correlated-are-real-rounds) has the table.

**Test.** None, because no product code changed.
