# `--resume` deleted kept data whose state file was missing

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom.** A copy made by another user lacks the agent's `private/` directories. A local run on it deleted `data/` when it ended.

**Cause.** The directory counted as empty if no attempt had a plan, which was meant for attempts that never started.

**Fix.** It stays if any attempt has data, a recording or a finding.

**Test.** `LocalCampaignTest.resumeKeepsTheDataOfAnAttemptWithoutItsStateFile`.
