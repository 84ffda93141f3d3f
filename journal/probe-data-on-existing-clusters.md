# Deleting probe data, and refusing what could harm an existing cluster

**Problem.** Every attempt left its table or keys on the user's cluster for ever, which an independent tester (a model) found by reading.

| Who deletes, and when | Result |
|---|---|
| The next attempt deletes all older tables | Could delete a running trial's data, or the evidence of a loss |
| The controller, after the final read | The recording is not durable yet, so a failure would lose both |
| The agent, after the cleanup hook | The hook may have changed the primary or left two, so the write could make a node diverge |
| The agent, at the coordinator's request, after a `zero_loss` result is durable and before the hook (chosen) | The primary is the one that was just verified. The agent takes the names from its own plan |

A replicated `DROP` stops a MySQL applier whose `PRIVILEGE_CHECKS_USER` lacks that privilege, so with such an account the command is only printed.

**Refusals.** Two harms could not be ruled out with what set-up saw, and set-up now refuses both by name.

- No statement reveals a restricted applier without `SELECT` on `replication_applier_configuration`, so that documented grant is required.
- The number of handshakes with a paused server [has no bound](bugs/handshake-probe-hides-primary.md), and a TCP proxy makes each count toward `max_connect_errors`.
  Set-up detects a proxy by the client port that the server sees. A NAT that changes ports is refused too, although it passes resets on.
