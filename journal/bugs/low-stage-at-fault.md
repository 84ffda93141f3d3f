# Refuted: a low `load.stages` rate at the fault gives a false `zero_loss`

**Suspected by** an independent tester (a model).

An async trial fell from 1,000 to 1 write/s about a second before its kill, and was `zero_loss`. The primary had the load that the
settings schedule, as with `load.rate: 1`, and a result holds only for the settings that ran. Nothing was changed.
