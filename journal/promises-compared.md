# Promises compared with 0.2.0

A developer (a model) compared the passages of the manual that read narrower than in `11a4a526`. Only the second row involved trials.

| Promise of 0.2.0 | Today's addition | Decision |
|---|---|---|
| Remote trials continue when the coordinator is killed | On an existing cluster, only while the agents reach each other | **Weaker.** [A fix was reverted](bugs/lease-stops-unattended-attempt.md): `unattended-lease-expires` |
| Steps run with `duration_from` | Refused on a stop of the controller | **Was weaker.** [Accepted again](bugs/duration-from-promotion.md), and the text is restored. The agent now sees the promotion |
| `cleanup_hook` runs after every attempt | Deferred after a reboot or long pause | **Was weaker.** It now [runs once the agents and the cluster are idle](bugs/cleanup-awaits-next-run.md). Running it at once [gave a wrong verdict](bugs/stale-cleanup-hook.md). Remainder: `cleanup-awaits-next-run` |
| Only the marked presets accept a recovery | Varied `flapping-link` is marked under Patroni | The rule holds, but **the marked set grew**. Kept, because Patroni [rightly promotes no standby](bugs/varied-presets-under-patroni.md) there, and recoveries alone give no "yes" |
| A killed harness process restarts, and the controller always does | The same refusal | Not weaker: a stop is no kill |
| A restarted built-in node has no vote until it has caught up or all nodes report | A node with an empty disk can win | Not weaker. It adds nothing to the quorum, and wins only once all nodes have reported and its log is strictly the newest, so it has nothing left to catch up on. Excluding it [lost acks](bugs/catching-up-replica-acks.md) |
| The listed commands, with replies up to 64 MiB | `BUSY` while other clients leave 128 MiB unread for 10 s | Not weaker. Commands and sizes are unchanged, and unlimited unread replies [ended the node](bugs/unread-replies.md) |
| Ten anomalies are detected | Uncovered writes are exempt from `log_only` | Not weaker. Such a write may be unanswered, which was exempt, and it [still rules out `zero_loss`](bugs/uncovered-log-only.md) |
| Every primary is verified, or the round is `unread_primary` | A deposed primary needs no acks of its successor | Not weaker. It is still verified for its own tenure, and a silent successor is a further cause of `unread_primary` |
| Files have the documented columns and properties | Format 4 | Not weaker. Properties were added and none removed; the changelog names the CSV values that changed |
