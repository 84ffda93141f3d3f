# A killed campaign's control counted against other clients

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** A control lost writes with `load.on_timeout: cancel`, and its coordinator was killed. The profile with `close` then got no `yes`, even with `--exclude`.

**Cause.** A running attempt's finding has no observed servers, and that case compared only the profile's name and its files.

**Fix.** It also compares the planned clients, as the case without a commit contract did.

**Cost.** None.

**Test.** `FingerprintTest.unobservedLossMatchesOnlyThePlannedClients` fails without the fix. The tester's script now gets `yes`.
