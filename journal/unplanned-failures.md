# Signals that no fault step accounts for

## Problem

Most fault tests used `harness_faults`, whose steps the controller runs and later ends. A separate check
sent SIGKILL and SIGSTOP by PID instead, at chosen phases, and compared a wire tap and a plain dump of the
primary with each result. It used 12 clients at 1,000 writes/s on an overloaded machine.

Its first 24 scenarios misclassified no write and gave no false `zero_loss`. Eight broke other promises:

| Event | Observed | Change |
|---|---|---|
| All ledger nodes stopped | No result after 130 s | The controller asks the agents for the nodes' states. The scenario now takes 29 s |
| Controller stopped | No result after 130 s | The agent replaces it after 30 s |
| Local agent killed | Exit without `result.json` | `trial` ends as `harness_failed` |
| Controller killed (five scenarios) | The phase went back to `setup` | The agent only advances the phase |
| Controller killed after the load (two of the five) | `skipped_slots` was 0 after a failover of 3 s | The workers' totals are a ledger decision |

Reading the code found three more. A successor controller measured `under_load` from the start of the
load, which dilutes a stall in a long trial. It restarted the schedule at zero if every worker had died
with its predecessor. And nothing recorded that a replica had been paused for a few seconds.

## Options

These were compared by reasoning only.

- **A timeout on ledger silence** needs no help from the agents, but it invalidates a healthy trial whose
  controller is partitioned.
- **Process states from `/proc`**, sampled every 500 ms, are positive evidence, and serve the ledger, the
  controller and the database nodes alike. This was chosen. It can miss a pause under one second, and it
  says nothing when the agents are silent too. The attempt's deadline still covers that case.

A local agent that stayed stopped held its trial until that deadline, for over 10 minutes. Killing it at
once would end trials that survive a pause: one of 7 s still gave an exact count. Sending SIGCONT would
override whoever stopped it and keep the load running. The coordinator kills it after 30 s, as an agent does
with a controller, and the trial ends as `harness_failed`. The 30 s are 60 consecutive samples, so a pause of
the coordinator itself does not count. SIGTERM took over 40 s with a stopped agent, so the coordinator also
kills one when it exits.
