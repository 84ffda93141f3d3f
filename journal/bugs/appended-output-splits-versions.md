# An output that got one line per trial gave each trial a new version

**Found by** an independent tester (a model) of the [fix for input names](unrecognized-input-name.md), which caused it. It was in no release.

**Symptom.** A program appended a line to an existing `failover-history.txt` when it found a new primary. Three campaigns had three digests, so their rounds did not pool.

**Cause.** Fewer than three changes under load were taken for the user's edit, and the count restarts in each trial.

**Fix.** A change that keeps the file's first 64 KiB and adds bytes is the program's write, unless the file has the extension of a configuration or template. The version keeps the digest of the earlier content,
because the program may read it.

**Not changed.** After a trial that leaves the file unchanged, its current content counts again. Otherwise two appends by the user during different trials would pool two configurations.
For the same reason, a `.json` file that the program creates only once starts one new version. The tester saw that too, and the manual now says so.

**Cost.** A user's append while a trial runs, which the manual forbids, looks like the program's write until a trial leaves the file unchanged. Those trials do not pool with the ones before it.

**Tests.** In `LocalConfigurationTest`: `outputThatGetsOneLinePerTrialKeepsItsVersion` and `appendToAnInputUnderLoadChangesTheVersion`.
