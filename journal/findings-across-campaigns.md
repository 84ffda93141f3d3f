# What one campaign found counts against the next

## Problem

In 0.4.0, four ordinary events turned a known finding into a `yes` for the same system: replacing the agents, running without an inventory, an
unresolved round instead of a loss, and a damaged manifest. Each was a filter on which manifests count. [Campaign IDs and seals](campaign-identity.md)
had rejected the state directory for local campaigns, because every interrupted experiment would withhold all later answers.

## Decision

A manifest has two effects, and they have different scopes.

- Its **findings** count wherever the manifest is found. They only block matching fingerprints, so other systems' findings do no harm.
- Being **unsealed** counts only on the agents that know the campaign, because only those can hold evidence that nobody has collected.

## Options that lost

| Question | Option | Why it lost |
|---|---|---|
| How do new agents learn of a loss? | Each manifest repeats its `earlier_campaigns` | Forgetting a false loss would mean editing every later manifest. A copy of `campaigns/ID.json` keeps one file name to delete |
| Which manifests are copied to agents? | All in the state directory | Two fleets may use the same date as an ID. A copy would make it exist on both. Only manifests that an agent of the fleet already has are copied |
| Which version does the state directory's copy get? | The agents' | The state directory vouches that a campaign's list of attempts is complete, and an agent's copy may be stale. The copy gets version 0 |
| Does `report` read the state directory? | No, it covers only its arguments | Leaving the losing night out would be an undocumented way to a `yes` |
| Does an unsealed local campaign block its own system? | Yes | Concurrent experiments would block each other, with no finding. Its findings are published while it runs instead |
| Where are unresolved rounds stored? | In `known_losses`, with a flag | Programs that read that field would report losses that never happened |
| What about an unresolved round of 0.4.0, which has no fingerprint? | Match it by the profile's name | A renamed profile would get a `yes`. It matches every system, and can be excluded |

## Check on real processes

An independent model ran these on `779ac274`, on two cores:

- 54 sequences of `benchmarks/operator_sequences.py`, with 94 clean campaigns, gave no `yes`. They cover a loss and an unresolved round, with and without an inventory. Two began with eight further campaigns.
  Eight ran through the script itself, and the others on its snapshots. In each of the four setups, other settings got their `yes`, and so did the system once its finding was forgotten.
- The nine testers' scripts on answers were right, and so were their controls.
- On MySQL, a stall of 31 s before the fault left a downtime of 3.53 s, and `compare` listed only the settings that had changed. Each of those two campaigns had one round.

## Limits

Two accounts or machines without a common agent share no finding. A round that a killed local coordinator had not yet copied from its agent counts only
after `--resume`.
