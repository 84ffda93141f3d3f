# SIGTERM to a campaign's whole process tree discards its finished rounds

**Reproduced** on real processes by a developer (a model). **Not fixed.**

**Symptom.** systemd's default `KillMode` signals every process of a service. A campaign without an inventory got that after two of four rounds, and exited with 1. `--resume` ran all four again.
No round became unresolved.

**Cause.** The signal also ends the local agent and all ledger nodes. An attempt whose ledger cannot confirm its majority keeps no clean round.

**Why it stays.** The agent and the ledger nodes would have to ignore SIGTERM, which `harness_faults` can send them on purpose. The database servers would still get it, as an unplanned fault during
the round that is being finished. That was not tried. With `KillMode=mixed`, only the coordinator gets the signal.
