# Campaign IDs and seals

## Problem

In 0.3.0, `--resume` meant create, continue or rebuild, and guessed which from paths, hard-link counts, inode change times and ages. The
journal has over 20 bugs of that guess, and four stayed open, because two different histories can look the same to the same command. An
archived night looks like a lost disk. A backup looks like the current directory, and gave a false `yes` on another machine.

## Decision

The user says which campaign is meant, and a campaign proves that it is whole.

- `--id` selects a campaign, and `--resume` only the one in `--output`. That removed the guess and the hard links.
- Only a sealed campaign gives a `yes`. A backup from before the seal is unsealed by construction, and needs no outside knowledge to be safe.
- A new campaign cannot absorb a lost one any more, so it lists what its agents know, and withholds the `yes`.

## Options that lost

| Question | Option | Why it lost |
|---|---|---|
| What does `--resume` take? | `--resume NAME`, which never creates | Breaks the documented nightly command |
| How are follow-ups stored? | As campaigns in subdirectories | Every reader would have to recurse, and rerun limits would have to span campaigns. One queue with a list of cumulative seals gives the same IDs and the same immutability |
| What does a seal hash? | Every attempt's recording | A rebuild writes the invalid recordings anew, so the seal would not match. Verdicts are left out too, because a later release may correct them |
| When is a new name provably new? | When every agent has replied | One dead machine of a thousand would keep every night unsealed. Half of the inventory stores the name before the first attempt, and a majority must lack it |
| Which earlier campaigns are listed? | Only unsealed and uncollected ones | The next clean night on the same agents would say `yes` to settings that are known to lose. Sealed losses are listed too, with their fingerprints |
| Do campaigns without an inventory list each other? | Yes, through the state directory | Every interrupted experiment of an account would withhold all its later answers |
| What do agents keep after a seal? | Nothing, or five days' worth | A finished night could not be rebuilt, or a weekly one only by luck. They keep seven campaigns, and every manifest |

## What could not be deleted

The comparison of a copy with the state directory's findings was meant to go, since a stale copy is unsealed anyway. But `status` on that
copy would then print fewer losses than the same machine had already established. It stays as `StaleCopyCheck`, and compares attempt IDs only.

Manifests merge by union, and a running attempt's finding can be withdrawn by later evidence. A manifest therefore also lists withdrawals.
Otherwise a loss that never happened would block its fingerprint on those agents for good.

Keeping seven campaigns first made every listing of an agent's attempts up to eight times as large. Agents now omit the recordings that a seal
covers, except from the listing for that campaign's own rebuild.

## Checks

A campaign of three real trials, of which the second lost writes, was backed up during that trial. On three agents it was then killed before the loss, after
the round that found it, and after its collection, or it ran to its seal. Without agents it was killed after the round, or ran to its seal.
Each of the six was moved, copied, restored with and without its state directory, rebuilt, pooled with a clean campaign and excluded. None of the 61
reports said `yes`, and none that included the loss or reached an agent had fewer lost writes than were established. The clean campaign alone
gave a `yes` all six times, and repeating its command left its seal unchanged.

Six defects were planted in one build: trusting a local backup, creating a name without a majority, keeping one campaign, waiting for unreachable
nodes, dropping known losses, and counting uncollected attempts as invalid. The test of each one failed.

## Limits

A state directory from the same backup looks current. A campaign that nobody names and no reachable machine knows is invisible, and so is
a follow-up to a machine that has only the copy from before it. Answers list the IDs that they cover for that reason. Only the losses of
profiles under test are listed or kept from `--exclude`, and not those of controls.
