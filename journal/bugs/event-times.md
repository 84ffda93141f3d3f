# Ack events were shifted, and missing from running findings

The workers' `acks_started` events are the only evidence of a primary that restarted, served clients and ended between two
polls. The rules compare their times with the role polls. A reading of the code (by a model) suggested three defects, and `WorkerEventsTest`
reproduced each in virtual time.

| Case | Event at | Recorded at |
|---|---|---|
| The request for the events arrives 4 s late, as after a pause of the controller | 12,000 ms | 8,000 ms |
| A takeover without a surviving worker loses 10.5 s | 12,000 ms | 1,500 ms |
| The machine's clock moves 300 ms against the controller's | 1,000 ms | 700 ms |

The events were timed once, at the end, from the moment of the request. Also, the findings published after each round were
computed without any event, so an attempt with such a primary could end invalid, show no finding, and be replaced.

## Options

- **Measure the round trip of the last request.** This fixes only the first row. Not built.
- **Store each round's events in the ledger.** A takeover within the round still shifts them, and all decisions share 8 MB.
  Not built.
- **Store each controller's offsets to each machine's uptime in the ledger.** Chosen. A sample is taken every 2 s, counts only
  with an error of at most 200 ms, and is stored only if it is the first, contradicts the last or halves its error.

The first version sampled every machine. Three simulated cases then broke the invariant that a lost ledger minority changes no
verdict: trials with and without that machine no longer repeated each other. No rule reads a ledger machine's events, so its
offsets are not stored, and the three cases pass.

A publication of findings waits up to 1 s for the events. It then goes ahead with `events_missing`, and is repeated when the
transfer ends. The controller keeps the last transfer, so `events_missing` has a time and spares the earlier rounds. Each
read saves the built-in manager's events in the ledger.

A controller without a sample within the error limit stores that, and the events from its start on count as missing.
Each publication transfers the whole event files of the workers' machines; that cost was not measured.
