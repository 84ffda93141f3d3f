# One owner agent for each existing cluster

## Problem

An existing cluster is shared state that lossmeter cannot fence. A paused agent once returned during a later attempt and ran its old
`cleanup_hook`, and that attempt was reported as `zero_loss` ([the bug](bugs/stale-cleanup-hook.md)). Version 0.3.0 answered with leases.
Any agent could run a controller, so a renewal or a clean-up without the coordinator needed the approval of every agent. Later fixes
brought that to 582 lines in seven classes and twelve agent operations, and two known issues remained. A trial stopped after 4 minutes
if its coordinator was dead and any agent unreachable. A rebooted agent did not clean up while any agent, or every node, was unreachable.

## Options

| Option | Result |
|---|---|
| Leases with a majority's approval | Removes one dead agent as a cause. It keeps the clock assumption, the 400 s wait and all operations |
| A lock inside the tested database | The fault under test can lose it |
| One agent runs every controller and hook (chosen) | Exclusion becomes a file lock on one machine, and needs two operations |

The owner needs nobody's permission, so an unattended attempt finishes and a restart cleans up. The price is that a dead owner stops its
cluster's trials until an operator names another. Only the operator can know that it is dead and not paused.

## Choosing the owner without a setting

Existing configurations have no `owner`, and had to keep working.

| Default | Why not |
|---|---|
| Refuse an inventory of several agents | Breaks documented configurations |
| The inventory's first host | Reordering the inventory after a crash gives two owners, and a dead first host stops everything |
| The first host that replies | Two runs that reach different agents choose different owners |

So the first agent that replies is chosen only if a majority replies, and a majority stores the choice before an attempt starts. Every
later majority contains one agent that knows it. The choice is cleared when the owner confirms its clean-up at the end of a run, so
removing an idle machine needs no setting. An agent also stores whether it is the owner itself, which survives a change of its address.

## What stayed

The first plan was to clean up at once after a restart. But an operator may have replaced the owner meanwhile, and its stale configuration
does not say so. That is the original bug again. So a clean-up that no coordinator asked for still waits while a reachable node shows
lossmeter's sessions. Unreachable nodes no longer block it, because the attempt's own fault is their usual cause. Before each attempt,
the coordinator also has every reachable agent finish its pending clean-ups.

A replaced owner that was only paused or partitioned could still run its attempt's fault hooks. It now [asks the attempt's agents](bugs/paused-owner-runs-hooks.md) first.

## Tests

`ClusterOwnerTest` covers the lock and the clean-up on an agent, `ClusterOwnersTest` the choice, and `AttachedInventoryTest` both on Redis.
