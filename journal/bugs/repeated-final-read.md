# A repeated final read dropped the loss of the first

**Found by** a review (by a model) of how two versions with `FINAL_REVISION` are merged.

**How it showed.** The final read found 20 lost writes, and the controller was replaced before it had decided the recording. Its successor read again, and found no
primary, or one that had the writes. It committed a recording without the loss. With a lost machine as the cause, a rerun would have replaced the attempt.

**Cause.** A committed recording supersedes the published findings, and the successor did not know its predecessor's.

**Fix.** After a takeover, the controller fetches the agents' findings. An invalid recording keeps the final losses among them. A read that finds fewer lost or log-only
acks fails as `final_read_failed`, and keeps them too. A successor publishes nothing if the loss has moved to another round, where it would count twice.

**Refuted.** The maximum itself is right: a primary lacked each version's writes, so neither may replace the other.

**Cost.** One more request to each agent after a takeover. The repetition is staged before it is compared, so a failed one is staged twice.

**Tests.** `PublishedFindingsTest.lossOfTheFinalReadOutlastsASuccessorWhoseReadFails` and `repeatedFinalReadIsValidOnlyIfItFindsThePublishedLoss`. The simulation had skipped the counts of
`FINAL_REVISION`. It now requires them to equal the result's, and every committed recording to keep the published loss.
