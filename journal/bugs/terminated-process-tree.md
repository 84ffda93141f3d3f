# SIGTERM to a campaign's whole process tree discarded its finished rounds

**Found by** a developer (a model), on real processes.

**Symptom.** systemd's default `KillMode` signals every process of a service. A campaign without an inventory got that after two of four rounds, and exited with 1. `--resume` ran all four again.
It erased no finding: in one run each, a loss and a failed restore counted after `--resume`.

**Cause.** The signal also ended the local agent and all ledger nodes. An attempt whose ledger cannot confirm its majority keeps no clean round.

**Fix.** The local agent and its shared ledger JVMs delay their shutdown until their parent ends them. The servers still get the signal, so the agent reports `agent_lost` for every process but the ledger nodes.
It restarts the controller, which then ends the attempt as after any lost machine: it publishes the ledger's decisions and confirms the majority.

**Rejected.** Letting the agent only outlast the signal. The replacement controller would blame the dead servers on the database, and that unresolved round would rule out a "yes".

**Cost.** The command exited after 7 to 15 s on two loaded cores, instead of 0.5 s. SIGTERM alone no longer ends the local agent or its shared ledger JVMs. The ledger nodes of a trial with `harness_faults` still exit on it.

**Test.** `InterruptedCampaignTest.signalToEveryProcessKeepsTheFinishedRounds`. Five real campaigns got the signal again. Three clean ones, one of them on PostgreSQL, kept
two rounds, and `--resume` ran the other two. A loss and a failed restore, each signalled as its proposed segment appeared, still counted.
