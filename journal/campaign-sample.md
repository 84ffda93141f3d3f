# Which rounds a campaign counts

## Problem

A round left the sample whenever its bounds were 0 to 0 and it had no anomaly. A stale replica that served clients and
died before its read gives exactly such a round, so the rounds that lost writes were the ones that left. One campaign
answered "yes, at most 0.94%" where 3.6% of the rounds lost writes. The answer also failed the other way: an
interrupted control's expected loss, or one unstarted trial, blocked a yes for a profile that lost nothing.

## Options

| Option | Result |
|---|---|
| Add `unread_primary` to the reasons that keep a round | Fixes the case, but the next new reason leaves the sample by default. |
| Count every inconclusive round as a loss | Safe. But one missed step in 120 rounds raises the bound from 2.5% to 3.9%, although that round verified every write. |
| List the reasons that may leave, with bounds of 0 to 0 (chosen) | A new reason is unresolved until someone lists it. A test runs over every reason. |

## Decisions

- Uncovered, absent writes count as a loss in the bound and do not rule out a yes, if the harness is known to have
  failed. For a worker the ledger is the evidence: each such client has a successor.
- The same holds for an unverified primary in a round during which a required machine failed. An anomaly is never excused.
- An invalid attempt contributes its rounds with findings and none of its clean ones, so it can only raise a bound.
- A log-only ack gives the answer "no" with the verdict `inconclusive`. The verdict `loss` would call a write lost that
  is on the primary.
- A control that finished no trial has no effect, unless no control of the profile's campaigns has passed. Ignoring it
  always would allow a yes from a night that was cut off before its only control.
- A rerun derives its seed from the trial's seed and its attempt number, so a resumed coordinator draws the same one.
- A `campaign.json` of an earlier format is recomputed from its recordings. Trusting its tallies would be faster, but
  they hold the wrong exclusions.

Mutation testing (`-Pmutation`) first left 10 of 366 mutants of these rules alive, among them the row for a fault that
a variant never ran.
