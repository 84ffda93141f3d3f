# Exemptions in the trial simulation

**Found by** a reading of the journal (by a model), which listed each case in which an invariant or the truth had been relaxed.

| Exemption | Result |
|---|---|
| A successor's acks may be lost if its predecessor was read without them (seeds 40,116 and 99,074) | Removed. It hid a [false loss](deposed-primary-read-as-new.md) |
| A pause during the first step counts as that step (seed 7,048) | Limited to 500 ms. It hid a [false `zero_loss`](pause-during-step-delivery.md) |
| A loss after the last restore belongs to the last round | Removed. It hid a [wrong round](unplanned-loss-in-finished-round.md) |
| After a machine failure, the last round may lose writes uncounted | Limited to an invalid attempt's round without a finished read |
| Open effects are not checked in varied rounds | Removed, for the first round's steps |
| Open effects are not checked with machine failures | Kept: an agent's effects end with it |
| A count need not be exact with `unread_primary` | Kept: it requires a replaced primary whose node acknowledged writes |
| The load needs 85% and not 90% | Kept: the markers only approximate the window. A second of steady load, and offers at the step `fault`, are now required too |

`FINDINGS_COVER_TRUE_LOSS` briefly exempted hidden rows that an earlier round had listed as lost (seed 2,206,647). The truth now puts them in the first round whose decided read lacked them, and the exemption is gone.
In seed 3,002,314 the simulated reader broke the contract of `countOlderRows`: it counted rows that the cursor's primary never had, which hid two missing ones. It now follows the contract.
In seed 3,022,993 an elected primary lacked 38 acks and served a client, whose machine failed before the ledger had that ack. `FINDINGS_LIST_ONLY_TRUE_LOSS` now takes service from the clients, so this published loss is true.
In campaign 103,783 the truth ended a disturbed round on a frozen restart in an old term, which had served no client. It now takes the primary of the highest term.

Seeds 2,000,000 to 2,011,999, 2,100,000 to 2,114,999 and 2,200,000 to about 2,220,000 guided fixes.
