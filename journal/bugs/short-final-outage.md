# A final outage was omitted after a longer one

**Found by** a reading of the code (by a model).

**Symptom.** Acks stopped for 10 s, resumed, and stopped for the last 5 s. The round had a downtime of 10 s and counted as recovered.

**Cause.** To ignore the gaps of a low rate, a final gap had to exceed the longest outage.

**Fix.** It needs to exceed only 1 s and twice the longest gap before the fault. The cost is that such a round has no downtime figure.

**Test.** `DiagnosisTest.reportsFinalOutageThatIsShorterThanAnEarlierOne`, which fails without the fix.
