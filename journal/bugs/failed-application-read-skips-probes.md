# A failed read of an application's rows hid missing probes

**Found by** a review of [the check for damage](replica-damage-erased-by-restore.md) (by a model), and reproduced with a scripted adapter.

**Symptom.** A node of an existing cluster lacked probes, and the application's `read` failed on it. No `damaged_node` was reported, and the `restore` hook could then erase the damage.

**Cause.** `DamageCheck` read the probes and the application's rows in one step, and one failure ended the whole check.

**Fix.** The probes are then judged alone. They prove the node's progress without the application's rows.

**Cost.** None.

**Test.** `DamageCheckTest.missingProbesCountAlthoughTheApplicationsReadFails`.
