# Kept data and the drawn seed

## Problem

A full trial has 23 GB of data and the budget is 10 GB, so the all-or-nothing rule kept nothing after exactly the losses that
matter, and said nothing. What smaller trials kept stayed on the agents for good.

## Options

| Option | Result |
|---|---|
| Let the first loss exceed the budget | Not built: the budget is a promise about the disk. |
| Extract the lost rows from the old primary | Not built: it needs a reader for each stopped server's files, and the recording already names every lost write. |
| Keep whole directories in order of their value | Chosen. The node that acknowledged the lost writes comes first, and a third of 23 GB fits. |

With rounds, a restore truncates or rebuilds that node, so its directory shows only the last round. The recording and the logs
cover all rounds, and `fault.replay_round` runs one again with its data.

An agent's limit deletes only data directories. A recording on an agent may be the only copy after a coordinator's disk is lost.

## A trap in the drawn seed

`--resume` with an empty directory adopts the latest matching campaign on the agents. While users edited the seed each night,
no two nights matched. With an unchanged file, one attempt that kept its data would have made every later night resume that
campaign, with its ID and seed. A run now archives such attempts when it ends, and archived attempts identify no campaign.
A machine that is unreachable during that clean-up can still cause such a resume. The report then flags the repeated seeds.

## An agent that misses the clean-up

A marker on each kept attempt did not reach an agent that was unreachable at the end, so its attempts made the next night's
`--resume` adopt the old campaign. Retrying the clean-up cannot outlast an outage, and an age limit would refuse a legitimate late
resume. Every reachable agent now stores one empty file per ended campaign before any deletion, and one copy suffices. That
replaced the markers. If no agent is reachable at the end, the coordinator says to start the next campaign without `--resume`.
