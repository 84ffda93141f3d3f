# Suspected: losing two shared ledger machines loses findings

**Found by:** a reading of the journal (by a model).

**Suspicion.** Placement puts the ledger nodes of many trials on the same three machines.

**Run.** Five agents on one machine ran two losing trials with `placement: compact`, whose ledgers shared all three agents. Two of
those were killed once `status` showed 502 and 498 lost writes. One run.

**Result.** Both attempts ended with `ledger_majority_lost`, as docs/deployment.md says. The campaign counted exactly those losses and
exited with 3, and `verify` passed. The attempts' time is lost, but no finding, because every agent of an attempt and the coordinator
store them. The placement is unchanged. A recording that is committed but not yet collected was not tried.
