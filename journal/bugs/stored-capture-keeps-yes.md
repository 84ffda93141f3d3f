# A stored campaign of 0.4.0 kept a yes from a capture

**Found by** the developer (a model) who rewrote the capture's checks.

**Symptom.** A campaign that 0.4.0 ran from a capture still answered `yes`, although that capture lacks the facts that a `yes` needs.

**Cause.** The recording did not mark the capture, and only the inspection before a trial checked its version.

**Fix.** Each server now records `capture_version`. Without that field, `LegacyCapture` adds a missing input if the replication's origin cites a capture.

**Still open.** A recording of Redis or Valkey cites no capture, nor does one whose deciding settings came from `database.settings`: the known issue `uncited-stored-capture-keeps-yes`. Guessing from the recorded lines was tried and dropped, because the checker must not know the parameters of a database.

**Cost.** One optional field.

**Test.** `LegacyCaptureTest`.
