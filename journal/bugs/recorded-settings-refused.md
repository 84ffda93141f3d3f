# Recorded settings were no valid input file

**Found by** an independent tester (a model) of the campaigns.

**Symptom.** `trial` refused the `settings` of a MariaDB recording, for `database.sizes` or `load.auto_rate`.

**Cause.** Those two and `database.unread_files` were serialized but not read. The round-trip test never set them.

**Fix.** The reader ignores the two observations, which the inspection repeats. `load.auto_rate` measures the rate with `load.rate`
as its limit, unless a later layer sets `load.rate`.

**Cost.** None.

**Test.** `RecordedFieldsTest`, which failed without the fix. It also fails if a group gains a property that none of its cases serializes.
