# A seal did not cover the kept rounds of an invalid attempt

**Found by:** a review of the code (by a model).

**Symptom.** A sealed campaign was rebuilt without an invalid attempt whose rounds had counted, although the manual says that `--resume` refuses. Rounds that a
returning machine made count could also join a sealed campaign without a follow-up. Findings were not affected, because the manifest lists those.

**Cause.** `recording_count` counts only attempts with counts, and the digest has only the ID of any other.

**Fix.** A seal also lists its `attempts_with_kept_rounds`. A rebuild refuses if one is missing, and a further one gets a follow-up.

**Rejected.** Adding such recordings to the digest. Their bytes differ after a rebuild, and the seals of 0.4.0 must stay valid.

**Cost.** One optional field.

**Test.** `FailedCollectionTest.rebuildNeedsTheKeptRoundsOfASealedCampaign`.
