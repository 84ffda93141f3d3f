# A capture silently omitted the isolation level and the time zone

**Found by** an independent tester (a model) of the manual.

**Symptom.** `transaction_isolation` and `time_zone` were in neither `server` nor `omitted`, and nor were PostgreSQL's `TimeZone` and `DateStyle`.

**Cause.** MySQL and MariaDB report a compiled origin for some variables that a file sets. PostgreSQL's driver sets its two parameters at every login.

**Fix.** The variables with such an origin are always captured. PostgreSQL's two cannot be read, so they are listed as omitted, and a trial takes them from the files.

**Cost.** None.

**Test.** The MySQL adapter's `CapturedFactsTest.optionsWithoutAnOriginAreCaptured`. For PostgreSQL, `parametersThatTheDriverHidesAreListedAsOmitted`.
