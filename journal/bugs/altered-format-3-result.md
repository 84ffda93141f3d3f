# `verify` passed altered results of format 3

- **Found by** an independent tester (a model) of the fixes, before any release: the first migration to format 4 caused it.
- **Symptom.** A `result.json` edited from `loss` to `zero_loss`, with consistent sums, passed as a "correction". So did edited
  bounds in `campaign.json`.
- **Cause.** Corrected rules can change counts, so equality is no longer required. The first condition for that held for any
  round with an intermediate read, and partly depended on the file under test.
- **Options.** Keeping the earlier rules to reproduce each file exactly would double the checker.
- **Fix.** The recording alone decides whether a corrected rule applies: a read of a former primary, published findings, or
  writes that move between rounds. The published loss is never below the current one. A campaign's entry must equal its
  attempt's current or published conclusions. Any remaining difference, also in an explanation, is named.
- **Limit.** Where such a rule applies, a consistent edit that raises the published loss is named as a correction.
- **Tests.** `Format3Test.verifyDetectsALossThatWasRemovedConsistently`, `verifyDetectsAlteredBoundsInTheCampaignFile` and
  `verifyNamesAnExplanationThatItCannotConfirm`.
