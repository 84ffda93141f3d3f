# Terms are pairs of an election and a step

## Problem

Two components allocated terms from one counter: the built-in manager, and the controller for a `promote` step. The manager deposes a primary only for one
of a higher term, so each way of sharing the counter gave a wrong result in some fault.

## Options

| The step's term | Result |
|---|---|
| The target's own term plus one | Two targets, or a target that had missed an election, shared a term with another primary. The trials were `invalid`, with `multiple_primaries` |
| 100 above the highest known term | The target outranked a later election. When it restarted, it won another one with stale rows: 5,717 writes were lost in a step on Redis, and 19,921 in a restore. lossmeter's term had caused that loss |
| The next free terms | A manager that could not reach the target chose the same term. A second target still outranked that election, and lost 4,028 writes where equal terms had lost none |
| **A pair (election, step)** | Chosen |

Only the manager raises the election, and only a `promote` step raises the step. No term is allocated twice, and every later election outranks every
earlier step. The targets of one round's steps are numbered through, because a target can die before a poll shows its term.

## Encoding

| Encoding | Why not |
|---|---|
| Two fields | Every node, protocol and third-party adapter stores and compares one number |
| The step in the high digits, with a comparator | Ordinary trials would keep the terms 1, 2, 3, but an adapter that compares numbers would order them wrongly |
| Room for steps only in trials that have such steps | The system under test would depend on the coming fault, and the simulation would not cover the other case |

A term is `10,000 * election + step`, and the first one is 1. MariaDB uses the term as its 32-bit replication domain, which leaves room for 400,000 elections.

## What remains

A target can die with a term that the manager never saw, if no election follows. Its restart would depose the primary, so the rounds end before the restore,
and the reason names the node.
