# The whole night

This night ran on `ff28a870`, a development build that never landed. Its speed work, its changes to placement and to the oracle,
and the commits named below are not in this history; its bug fixes were taken over one by one. On 370 two-core machines, 299 of 300 trials finished in 88 minutes, with 35,920 of 35,937 rounds conclusive and none with loss. [A later night](where-the-time-goes.md) has the current figures. The machines were held for about 870 core-hours, and each fault's 25 machines were
released when their trials had ended.

## What rehearsals at the night's density found

One repeat had put at most 15 ledger nodes on a machine. With 21, two attempts lost their majority at the start. Each attempt was also charged the whole CPU time of its ledger machines' agents. After both fixes, no
attempt of the night failed in its set-up.

## What the night showed

- Four of 370 machines vanished, all after the first half hour. Two held running trials. One of those had finished its 120 rounds, and
  a rerun starts from the beginning, so the campaign was stopped with that trial unfinished.
- Ten rounds were `under_load`, and three `fault_missed` because `link-delay-current-primary-to-former-primary` held no bytes. One such
  round makes its trial `inconclusive`, so 285 of 296 first attempts that kept their machine were conclusive: 96.3% against a target of 99%.
  None needed a rerun. The missed step's cause was not traced.

## The oracle at full size

Four trials of 200 million writes and 120 rounds ran under `oracle/run trial` on one busy 32-core machine: safe `split-brain` and
`power-cut` and async `replica-lag` on `ff28a870`, and safe `crash-restart` on `1cec2404`. None had a misclassified write, but each had violations.

- All four: "without a settled single primary". In the two examined, the only role changes after the verdict were between writable and
  unreachable, while the oracle's own final dump saturated the primary. That dump took about 7 minutes or more.
- The async one: the oracle had no dump after the cut of 24 rounds, and found more loss than the bounds in 18 rounds that directly follow
  those. The trial's totals are equal, so it probably attributes an undumped round's loss to the next one.

A clean pass needs a final dump that leaves time for the role polls, and idle cores.

## The last simulated seeds

Of 40,000 seeds from 1,000,001 on `1e0fc69c`, 26 published more lost writes in their running findings than were lost. Seed 1032673 gave
`zero_loss` to a round whose short load window began just after a controller gap. A gap in the 5 s before a planned fault now gives the
window its full length. A worker's or the ledger's stall during a restore may do the same to rounds less than 5 s apart; that was not tried.
