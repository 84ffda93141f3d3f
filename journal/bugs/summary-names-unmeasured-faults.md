# A report's first sentence named faults that a profile had not run

**Found by** a reading of reports (by a model).

**Symptom.** It said that a profile lost 0 writes under all the campaign's faults, including those of other profiles and those
without a conclusive round.

**Fix.** Each profile names its own measured faults, unless they equal the preceding profile's.

**Test.** `ProfileAnswerTest.namesOnlyFaultsThatEachProfileRanInFirstSentence`.
