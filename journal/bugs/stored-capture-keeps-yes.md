# A stored campaign of 0.4.0 kept a yes from a capture

**Found by** the developer (a model) who rewrote the capture's checks.

**Symptom.** A campaign that 0.4.0 ran from a capture still answered `yes`, although that capture lacks the facts that a `yes` needs.

**Cause.** The recording did not mark the capture, and only the inspection before a trial checked its version.

**Fix.** Each server now records `capture_version`. Without that field, `LegacyCapture` adds a missing input if the replication's origin cites a capture.

A recording of Redis or Valkey cites no capture, nor does one whose deciding settings came from `database.settings`. But every capture of 0.4.0 wrote certain names even at their defaults,
and the recorded lines have them. `LegacyCapture` lists four to six for each family of servers, and takes a configuration with a whole list for a capture. That is an exception to the rule that the checker
knows no parameter of a database: the lists describe what one release wrote, and a result may not depend on an adapter. Server files without a capture now record `capture_version` 0, so the lists apply only to 0.4.0.

**Rejected.** Withholding every `yes` of 0.4.0 from server files, which punishes ordinary campaigns. Recognizing a capture by its sorted lines, which configuration tools write too.

**Cost.** One optional field. A campaign of 0.4.0 whose own files have a whole list must be run again.

**Test.** `LegacyCaptureTest`.
