# The oracle disputed 501 lost writes (refuted)

- **Found by** `exact_undercount` of `oracle/regressions/run`, on a machine with a load average near 100 (by a model).
- **Symptom.** lossmeter counted 831 lost writes, and the oracle 330.
- **Cause.** The oracle had not dumped a primary that lived for 1 s (`undumped_intermediate_reads` was 1). lossmeter had read it. Its link had been
  stalled for 2.0 s at 250 writes/s, which accounts for the 501 writes. They reappeared with the failback, so no other dump lacked them.
- **Decision.** The oracle keeps reporting a violation here. It may not take a loss from the program that it checks.
