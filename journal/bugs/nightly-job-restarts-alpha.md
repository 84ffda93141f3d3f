# The nightly job started the bound's error anew each night

**Found by:** a reading of the manual's caveats and the code (by a model).

**Symptom.** `examples/nightly-job` gated on each night alone, although the bound assumes that every campaign of a system stays in the pool. A night's
uncovered rounds were forgotten on the next.

**Cause.** The job never ran `report`.

**Fix.** After tonight's campaign, it also requires a `yes` from the pool of all nights with the same trials and build.

**Cost.** The job hashes the earlier nights' recordings. After a change of the servers, it needs a new directory for the nights.

**Test.** `NightlyJobTest`.
