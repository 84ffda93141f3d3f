# A control that never finished did not prevent "yes"

**Found by:** a reading of the journal (by a model).

**Symptom.** A campaign with two controls said "yes" when one had passed and the other had no complete attempt. The manual requires all
to pass. The same held for calibrations.

**Cause.** `AnswerRules` exempted an unfinished control once another of its kind had passed.

**Fix.** The exemption is gone. A night that is cut off before a control's first trial needs `--resume`, or a pooled night in which
that control passed.

**Test.** `AnswerRulesTest.unstartedControlIsAwaitedUntilItHasPassed`. It replaces a test that asserted the exemption, and expects
`not_yet` where that one expected `yes`.
