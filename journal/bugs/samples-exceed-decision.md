# The last round's samples were stored in a ledger decision

**Found by** an independent tester (a model), by reading.

**Symptom.** Not seen in a run. A decision has at most 1 MiB, and a round can have 60,000 samples. A larger proposal fails, which would end the attempt after its load as invalid.

**Cause.** A round's report goes to a ledger stream, and its decision only names the entries. But the end of the load and a failure that ends the rounds both contain the last report,
and were ordinary decisions.

**Fix.** Both are now large values too. That [broke the failure of a final read](final-failure-after-seal.md), which is decided after the seal has closed the stream.

That decision held the last round's samples again, until it was removed. The failure now has one small decision, and a replacement controller takes the round from the end of the load.

**Cost.** One more commit of the ledger at the end of the load.

**Test.** `RoundsTest.noDecisionHoldsARoundsSamples`, and `FinalReadTest.decisionOfAFailedReadHoldsNoSamples`.
