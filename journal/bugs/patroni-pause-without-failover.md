# The Patroni walkthrough's `pause` often ends as `no_failover` (refuted)

**Suspected by** a developer (a model).

**Observed.** With the example's file on Patroni 3.0.2, 2 of 10 rounds had that reason. Both reruns were `zero_loss`, and so was the campaign.

**Cause.** Patroni's. In both rounds, the successor demoted itself 1.1 s after its promotion, and the resumed leader kept its role.
That version's `_update_leader` for etcd 3 overwrites the leader key without a comparison, which Patroni's pull request 2689 fixes.
The successor had acknowledged nothing, so `no_failover` is correct. Had it acknowledged writes, the round would have been a loss.

**No fix or test.** A later resume would avoid the reason, but also hide that defect.
