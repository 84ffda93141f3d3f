# A truncated segment ended its attempt's collection

**Found by** the twin runs, once they [included the collection](../failed-calls.md#tests).

**Symptom.** The download of a segment that was no ZIP archive threw a `ProviderNotFoundException`. The coordinator then tried no other agent's copy.

**Cause.** The JDK reports a malformed archive as a `ZipException` only if its name ends in `.zip`, and a download has a temporary name.

**Fix.** `RecordingArchive` reports both as damage.

**Cost.** None.

**Test.** `TwinScenarioTest.failedCollectionAfterARestartOnlyDelaysTheLoss`.
