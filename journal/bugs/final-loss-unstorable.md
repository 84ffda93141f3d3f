# A loss that no agent could store was replaced by a rerun

**Found by:** a review of the journal (by a model).

**Symptom.** In a scripted trial, the only machine's disk filled after a read that lacked acks. The attempt ended with the cause `disk_full`, which lets a rerun replace it.

**Cause.** The controller ignored that no agent had confirmed the segment.

**Fix.** An abort tries to store it again. If that fails, the controller judges the history in memory. With a finding, the abort is `final_read_failed` without a cause, which the coordinator does not attribute to the disk.

**Limit.** The attempt is unresolved, and its lost writes are not listed, because no disk holds them.

**Tests.** In `RecordedFindingsTest`: `onlyAFindingThatNoAgentCanStoreKeepsAFullDiskFromExemptingTheAttempt` and its twin for the final read.
