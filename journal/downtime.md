# Measuring downtime and latency

## Problem

No report gave write downtime, a timeline or latency, so the price of a safe setting was invisible. Downtime had to agree
with the wire within 100 ms, for each of 120 rounds, under clock skew.

## Options

| Option | Result |
|---|---|
| The controller's counter samples | Not built. They are 250 ms apart and were thinned to 600 per trial: 5.6 s at full size. |
| Recent ack gaps in each worker's status, merged by the controller | Not built. A successor controller has none of its predecessor's, unless each round stores them in the ledger. The figure would also lie outside the recording, where `verify` cannot check it. |
| Workers record the start and stop of each node's acks as events | Chosen. Events survive the death of any process and are in the recording. The same events show which node acknowledged when, which the causes need. |

Events had no times, so they could not be assigned to rounds either. They now carry `/proc/uptime` and the boot ID.
`System.nanoTime` is the same clock on Linux, but libfaketime can offset it per process. The agent reports ages relative to the
arrival of the request, and the controller adds its send time: the request is small, and the reply can have megabytes.

## Costs

- The resolution is 10 ms, and a gap under 80 ms is not recorded. A lower threshold would record every slow group commit.
- Workers on different machines are aligned once, at the end, so their clocks' drift over the trial adds to the error. That
  was not measured.
- Latency is the highest of the workers' percentiles. Merging histograms would be exact, but would put encoded histograms
  into a plain-text recording.

## The total beside the longest gap

The first definition was the longest gap. A round with two outages read "down for at most 8.94 s" where clients had had no ack for 11.5 s.

| Option | Result |
|---|---|
| Redefine `write_downtime_millis` as the sum | Not built. It would change a documented field, and the oracle checks the longest gap. |
| Add the sum of all gaps of 80 ms or more | Not kept in this form. At 2 writes/s every interval between writes is such a gap, so the whole round would be downtime. |
| The same, but after five or more gaps in the 5 s before the fault, only gaps twice as long as those | Chosen. The longest gap always counts. |

On an overloaded machine the sum includes scheduling stalls: a demo's async profile, which otherwise has 0 s, showed 379 ms.
