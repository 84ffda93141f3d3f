# Observations instead of conclusions

## Problem

Seventeen inputs gave a wrong count, a hidden loss or a false `zero_loss` on `1a0fc0f`, while the ledger and the
set arithmetic held in every one. The controller wrote booleans such as `effective` and
`new_primary_acknowledged` at the moment it stopped looking. A promotion one second later, or ten idle seconds
before the fault, left no trace, so reprocessing could only repeat the mistake.

## Decision

`trial.json` holds what was seen: every change of a node's role, each step's counts per target and peer, and the
workers' counters at four points. Pure rules derive the reasons. `RoleHistory` serves both the controller, which
uses it to decide when to read, and the rules, which check that decision again. The options below were compared
by reasoning on the failing inputs; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| What is a failover? | A higher term. A restart raises it, and an external tool has none | The node that was read is not the one that was primary at the step `fault` |
| When has a former primary returned? | Whenever it is writable again. A resumed or restarted primary is writable for a moment in `pause` and under Sentinel, although its successor stays and is read | When it is the only writable node or has the highest term |
| Does silence undo settling? | Always. A status request that times out during a read of 200 million rows would discard the trial | Only before the settle time has passed. An election or a second primary always does |
| Which peers must a link step affect? | Bytes held on every pair. An async MySQL replica sends nothing to its primary, so an inbound stall could never pass | A connection under the rule on every pair that carries traffic, both ends running, and bytes held for the target |
| How are pairs counted? | One rule per pair: 80,000 rules for `split-brain` with 400 workers | One counter per rule and direction, created when a connection first matches |
| What did a hook do? | Any later change of its target. The next step's kill would be credited to it | A change before the next injected step |
| Which acks show load? | The workers' counters, which are not durable | The ledger's acks between two markers |

Connection attempts to a dead process are held like other traffic, so a positive count does not show that a peer
was alive. The agent reports that separately.

The 90% rule alone passes a primary whose clients were cut off for the last 400 ms, which is all that an async
primary needs to lose nothing. A harness fault that stalls or resets client links inside the window therefore
gives `under_load`.

The first version of the rule on returning primaries was wrong twice, and 30,000 simulated trials found both. A
former primary took over while its isolated successor stayed writable (273 acks hidden), and another held the role
for 41 ms between two probes (31 hidden). The highest term and skipped terms now count.

## Unknown failover tools

`failover.settle_time` must exceed the tool's detection time, which lossmeter cannot ask an external tool for. The
3 s default would end a Patroni trial long before its 30 s lease. The default for `failover.manager: external` is
therefore 30 s, at the price of 45 s of settling per trial for users who state nothing.

A shorter `failover.settle_time` than the detection timeout reopened the late promotion. Refusing it would reject a
file that only wants to be quick, so it is raised to the default, which the recording shows.

Under an external manager a hook may be the failover tool itself, so at first any later change counted as its effect.
That credited a hook that did nothing with the tool's reaction to an earlier kill. A promotion now counts only if it
precedes the hook's return. The first fix still credited a repoint after the promotion, which a second model found.
