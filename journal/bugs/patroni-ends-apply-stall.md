# Patroni ended apply-stall early

Found in campaigns under Patroni (by a model).

**Symptom.** A standby's replay resumed within 2 s, mostly unnoticed.

**Cause.** Patroni resumes a paused replay in every loop.

**Fix.** The stall is a recovery conflict on a table of its own. Pausing again would drain the backlog in each loop. The server
ends the conflict after `max_standby_streaming_delay`, by default 30 s.

**Test.** `PatroniObserverTest`.
