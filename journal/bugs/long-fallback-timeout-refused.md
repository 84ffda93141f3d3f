# A fallback timeout of hours refused the presets

**Found by** an independent tester (a model).

**Symptom.** With a `replication.fallback_timeout` from 1 hour to 1 day, `faults: all` was refused for a step's `duration` that the
user had not written.

**Cause.** Presets outlast a timeout under a day, but a step's duration and delay were limited to 1 hour.

**Fix.** The limit is 48 hours, which also covers the varied rounds' 1.6 timeouts. Shortening the steps instead would give
`zero_loss` without reaching the fallback.

**Cost.** Such a round lasts as long as the timeout. Only `--dry-run` was run with one.

**Test.** `DerivedSettingsTest.presetOutlastsTheTimeoutsInForce`.
