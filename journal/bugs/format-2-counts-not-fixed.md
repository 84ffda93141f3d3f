# The manual no longer promised the same counts for formats 1 and 2

**Found by:** a comparison of the manual with that of 0.2.0 (by a model).

**Symptom.** The manual allowed corrected counts for every earlier format. `verify` accepted another classification in a format 2
result if its recording had the read of an intermediate primary.

**Cause.** The [exception for format 3](altered-format-3-result.md) applied to format 2 too.

**Refuted.** No count of format 2 was seen to change. The corrected rules discard reads of deposed or restarted primaries, and its
controller read only the latest elected one. Six trials of `df14437` with such primaries kept their counts. Format 1 has no such reads.

**Fix.** That exception needs format 3, and the manual has its promise again. It costs nothing.

**Test.** `Format2TrialTest.intermediateReadsAllowNoOtherClassification`, which failed without the fix.
