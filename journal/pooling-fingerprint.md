# One fingerprint decides which losses block which profiles

## Problem

In version 0.3.0, a loss blocked another variant only if both had the same name, build and "plan". A plan was a digest of the stated
settings, minus a growing list of those that planning had observed. Four fixes each removed one more key, and one case
[remained](bugs/restated-replication-splits-plan.md): a night that restated `replication.mode` lost writes, and a night on the same servers got a
yes. Renaming a profile, changing its rate or upgrading lossmeter also escaped a loss.

## Decision

The question is now reversed. Everything may match, unless a value that both fingerprints know differs. What the user states about
their own files or cluster is never such a value. The clients' commit contract separates Redis clients that wait from those that do
not, which was the reason for keeping the mode in the plan. Clean rounds still add up only under identical settings.

| Option | Result |
|---|---|
| Only what servers and clients report | The built-in database reports no settings, and no server reports lossmeter's own failover manager. The async control would block every profile. Settings that lossmeter applies itself are therefore included |
| A control's loss blocks only profiles that run the same fault | It let a control show what a system is not meant to survive. But a pool then answered yes beside 1,380 writes that the same system had lost, and `expect: loss` was one more rename that escaped a loss. Every control's loss now blocks, and no example needed the exception |
| Uncovered rounds shared between names too | They would raise a profile's bound without bringing the other's clean rounds. They are shared only between the variants of one name |
| Comparing the digests of the user's files and SQL | An upgrade, an unrelated edit, or the capture that a yes asks for would hide a loss. Only the reported values count, and a repair that they do not show needs the old night omitted |
| Ignoring those digests altogether | A control would block its profile if only Patroni's tags or an unreported standby list make it async. Within one build, other files therefore separate systems whose wait counts differ |
| No match without a commit contract | Losses of formats 1 to 7 would never count. They are compared by their observed replication, unless their nodes differ, because it then depends on the primary |

`FingerprintTest` has a case for each. The digests of plans are gone, with the special case for the settle time of the fault `none`.
