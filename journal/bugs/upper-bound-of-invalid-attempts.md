# Totals gave an upper bound for attempts that have none

**Found by:** a reading of the code (by a model).

**Symptom.** A row with an unresolved invalid attempt read "lost 0" with an upper bound of 0, and one whose invalid attempt had lost 7
writes read as exactly 7. The `lost` column of `report.csv` was 0 for the latter.

**Cause.** The totals added the bounds of the rounds that were read, although nobody counted the writes after the last read. The CSV
column came from `counts`, which an invalid attempt lacks.

**Fix.** Totals count such attempts as `unbounded_attempts`. With one, reports say "at least" or "an unknown number" and leave the
upper bound empty. So does `status` for a round that is not finished. `lost` is the row's lower bound, which includes `round_loss`. An
attempt that a rerun replaces stays outside the totals, as before.

**Test.** `InvalidLossTest` and `ProgressTextTest`.
