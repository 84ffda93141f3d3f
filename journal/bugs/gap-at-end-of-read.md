# A controller that died just after a read unsettled its round

**Found by** the trial simulation: seed 2,114,968, which had guided no fix.

**How it showed.** A safe round was read and decided, and the controller's machine restarted. The round became `not_settled`, which rules out "yes".

**Cause.** The roles were saved in the millisecond in which the read ended. The successor's gap starts at that time, so the rules saw no primary at the read's end.

**Fix.** A gap that starts exactly at the end of a read does not belong to it.

**Test.** `FailoverRulesTest.gapThatStartsAtTheEndOfTheReadLeavesItSettled`.

An independent tester (a model) found the same at a read's start, with a controller that paused for 1.5 s. A settlement now outlasts a gap there, as it does during the read; the
same primary must still be seen at the end. Test: `FailoverRulesTest.gapThatStartsWithTheReadLeavesItSettled`.
