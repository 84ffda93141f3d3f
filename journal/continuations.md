# Continuing a trial whose machine was lost

## Problem

A night on 370 machines lost five. Each loss made its attempt invalid, discarded up to 119 clean rounds and started a
75-minute rerun. With six loopback agents, killing the trial's machine in round 11 of 12 discarded ten clean rounds.

## Which rounds keep their verdicts

A closed history segment has its round's read, markers, samples and roles, so the rules for evidence can run on it. It lacked
the events of machines without a worker, which it now has. A round whose segment marks a gap in them is repeated.

| Option for the ledger's majority | Result |
|---|---|
| Keep the rounds unless the reason is `ledger_majority_lost` | Rejected. When a database machine and two ledger machines fail together, the refused connection is noticed first, and the reason is `harness_failed` |
| Count the ledger nodes in the controller's last polls | Rejected. Those polls are up to 10 s old |
| The controller has the ledger decide its abort | Rejected after a first version. Nodes that return from a gap beyond `ledger.quorum_timeout` commit decisions again, and the session needs 1.2 s to report that gap. The simulated ledger never returned from a gap, so it did not show this |
| The controller waits for a majority's fresh statuses without a gap, as it does after the seal | Chosen. It costs one round trip, or 10 s without a majority. For its own aborts, the coordinator has the agents ask likewise |

The final read also checks transfers' accounts and a calibration's planted writes. No round's read does, so those attempts keep nothing.

## Which rounds are repeated

| Option | Result |
|---|---|
| Every rerun runs only as many rounds as were not conclusive | Rejected, although it needs less code. If one variant of a fault is inconclusive in 30% of the draws, two attempts reach 91%, and exit code 5 would become 0 |
| Skip the unread round too | Rejected. Three of four rounds miss the 90% rule, so a short trial would be rerun in full |
| Repeat only the unread round and those that the failure disturbed | Chosen |

A continuation uses no rerun, because each one follows at least one finished round. It has shortened settings and labels that
restore the planned ones for pooling. A round offset in the settings would have changed every reader of `fault.count`.

## The bound

An attempt and its continuations are one element of the beta-binomial sample. They run on other servers, so they are probably
less correlated than one attempt's rounds. Counting them as two trials would let lost machines bring a `yes` closer.

## Wrong guesses

- Without a final read, the classification called every unanswered write present. Findings never showed that class, but kept rounds have counts.
- Classifying those writes by their own round's read was wrong too: in 2 of 50 simulated trials, writes that waited behind a stalled
  link arrived after it. They are now present if any settled read returned them.

## Checks

The simulation ends each valid trial after its last closed segment, and compares every kept round with the same round of the real
result: verdict, reasons, bounds, and issued and acknowledged writes. 500 trial seeds and 40 campaigns with 173 attempts had no violation.

A segment that arrives after the attempt was collected [adds no round](bugs/evidence-after-last-segment.md).
