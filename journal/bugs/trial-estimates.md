# Two estimates of a trial were far off

**Found by:** a reading of the code (by a model).

**Symptom.** Many rounds on a short load reserved a multiple of their disk space, which could refuse a trial that fits. The duration of
a one-round trial left out its failover, so `--dry-run` and `--deadline` took a trial with a detection timeout of 5 minutes for one of
18 s.

**Cause.** A node's whole disk estimate, including its fixed part, was scaled by the ratio of the prolonged load to the configured one.
Only several rounds entered the duration.

**Fix.** The adapter estimates for the prolonged load, and the duration is at least that of one round.

**Test.** `TrialDemandTest`.
