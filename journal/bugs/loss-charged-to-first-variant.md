# An unfinished night's loss counted against only one variant

**Found by:** a reading of the code (by a model).

**Symptom.** With two server versions in a pool, the loss of a night that had only invalid attempts went to the first variant, and the
second got "yes".

**Cause.** An invalid attempt observes no servers, and counted against other variants only within its own campaign.

**Fix.** If its whole campaign observed none, it rules out a yes for every variant with the same settings and build.

**Test.** `AnswerRulesTest.lossOfACampaignThatObservedNoServersCountsAgainstEveryVariant`.

## With another fault

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A killed night lost 260 writes under a new fault. The pooled report gave "yes" to the `redis.conf` that it ran.

**Cause.** "The same settings" included the fault's, although a profile's variants are compared without them.

**Fix.** The rule applies to all variants of the profile's plan. A lost write on unobserved servers counts against each even if its
campaign observed others, because they may have changed.

**Cost.** A pool that includes such a loss gives no "yes" to repaired servers with the same settings. Omit that night from the report.

**Test.** `AnswerRulesTest.unobservedAttemptOfAnotherFaultCountsAgainstEveryVariant`, which failed without the fix.

## With changed or partly unknown servers

**Found by** an independent tester (a model) of that fix.

**Symptom.** A Redis cluster lost writes after a `CONFIG SET` during the load, or while the account lacked `CONFIG GET`. The next
night's variant of the same servers got "yes".

**Cause.** A counted loss belonged only to the servers as set-up had described them.

**Fix.** After a change, whose time is unknown, the loss counts against every variant of the plan. With an unknown setting, it counts
against each variant that no known value distinguishes.

**Cost.** As above. An attempt's `evidence` has the new field `servers_changed`.

**Test.** `AnswerRulesTest.lossCountsAgainstTheVariantsThatItsServersMayHaveHad`, which failed without the fix.
