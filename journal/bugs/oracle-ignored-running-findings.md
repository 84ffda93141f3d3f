# The oracle did not check running findings

**Found by** an independent tester (a model) of the verdicts, whose three wrong answers in
[findings-second-calculation.md](findings-second-calculation.md) had all passed the oracle.

**Cause.** The oracle read a trial's files after its result, when `round-findings/` is already deleted.

**Fix.** It copies each version while the trial runs. No version may list a write that its round did not lose according to the
dumps. The last version of each round but the final one must count all of them, and its upper bound must hold what unread primaries
lacked. A campaign's attempt may list no write twice. A version that exists for under 50 ms can be missed, and the versions of an
invalid trial are not checked, because it has no final dump.

**Tests.** `EvidenceChecksTest.comparesRunningFindingsWithTheTrueLoss`, and `OracleTrialTest` for the copying.

On version 0.2.0, three rounds with a wiped primary and a failback now give four violations, such as a published lower bound of
6,497 for 3,111 lost writes. In `oracle/run promises` on the fixed build, 37 trials published a loss, without a violation.
