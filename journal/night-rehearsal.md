# One repeat of the night on 2-core machines

Commit `5811487` ran `examples/night.yaml` with one repeat on 18 machines. docs/measurements.md has the verdicts.

| Twelve full trials | Median (range) |
|---|---|
| Minutes of load | 57.8 (55.6 to 71.9) |
| CPU per write (µs) | 24.2 (21.5 to 26.0) |
| Set-up (s) | 31 (9 to 64) |
| End of load to verdict (s) | 65 (54 to 69) |
| Disk (GB); recording (MB) | 17.9 (15.9 to 18.6); 9.2 (8.4 to 10.2) |

- All trials had their ledger nodes on the same three machines, so the destroyed one took a node from each. None lost a round,
  but a second loss would have ended all twelve. Packing ledger nodes saves machines and concentrates that risk.
- Set-up is long because an agent starts three ledger nodes at a time.
- The HTML report took six minutes after the last trial, because it analyzed every recording again and decoded each step's
  markers once per range. Shorter runs had not shown this. journal/reading-a-night.md has the fix.
- Each trial logs two failed requests to the destroyed machine, which buries the results in the console output.
- Two async controls ended with unequal bounds.

## Admission on one machine

After the speed work, a 270 s trial with its ledger uses about 1.3 cores of an 8-core machine and reserves 1.7, so a campaign starts
three where five held the rate. Admitting five needs a reservation within 5% of the use, which would leave a slower machine no slack.
The estimate was left as it is.
