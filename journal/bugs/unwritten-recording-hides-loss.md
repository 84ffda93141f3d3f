# A recording that could not be written hid the final read's loss

**Found by:** an independent tester (a model) of the operator's tools, as a lead.

**Symptom.** The controller's directory was made unwritable during a losing trial of one round. The attempt ended invalid without a
finding, although the final read had succeeded. A full disk takes the same path, and there a rerun replaces the attempt.

**Cause.** The [final losses](final-loss-before-commit.md) were published only after the files had been written.

**Fix.** They are computed from memory and sent to every agent before the write's error ends the attempt. If no agent of the attempt
can store them, they are still lost.

**Test.** `PublishedFindingsTest.lossOfTheFinalReadOutlastsAFullDiskOfTheController`.
