# Replacing a lost ledger node

## Problem

The ledger nodes of many trials share machines, and a lost one was never replaced. For the rest of a 75-minute attempt, the loss of
either other machine made it invalid.

## Choice

A replacement is the existing restart with an empty disk. Catch-up already announces a new start number to a majority, and replies count
together only within one epoch. Two assumptions of a restart no longer hold:

| Assumption | What replaces it |
|---|---|
| One agent numbers all starts | The number is the count of replacements times 2²², plus the starts on that machine. Asking the survivors for the highest number was rejected, because the former agent can restart the node after they have replied |
| The former process is dead | It stops when an epoch has a higher number for its own index. It used to merge that epoch, and would then have voted in the replacement's name |

Two coordinators could each start a replacement with the same number. The plan therefore goes to a majority of the ledger's machines
first, and an agent refuses a plan that lacks a ledger node of the one that it has.

| Option for spreading the address | Result |
|---|---|
| Restart the controller and the workers with the new plan | Rejected. A takeover during a fault costs that round, and a worker's exit leaves writes uncovered |
| Gossip it in the ledger's messages | Rejected. It changes the protocol, and the controller also needs the new agent, which must get the recording |
| The agent passes the plan to its processes on their control pipe | Chosen |

The coordinator waits 4 s of failed polls, instead of the 15 to 18 s after which a machine is lost. Replacing a live node is
safe, and costs only the redundancy during its catch-up. For that reason no second node is replaced until the first is in service.

## Many attempts at once

In [a whole night](where-the-time-goes.md), one destroyed ledger machine took a node from 20 attempts, and 17 of them became invalid. All 20
replacements began within a second and copied 15 minutes of entries from the same two 2-core machines. Those went from 35% idle to none for
10 s, and the survivors missed each other's heartbeats for just over the 2 s limit. Without replacement, the same loss had cost nothing.

A machine now serves one catch-up per usable core. The last attempt therefore stays without redundancy for longer. Throttling the bytes of each
fetch was rejected, because the same code serves a lagging node and the seal, and 20 throttled copies would all end late instead of in turn.

## Checks

The ledger's simulation replaces nodes whose former process is dead and restarting, paused, partly cut off, or healthy. Each participant
learns the new address after its own delay of up to 4 s, and the former machine never does. Of 1,000 seeds, 710 sealed, after 4,046
replacements, and the others lost the majority by design. None violated an invariant. Without the check of its own index, the
simulation finds the former process's vote. The runs without replacements are unchanged.
