# One importer for formats 1 to 7

## Problem

Up to version 0.3.0, the current rules judged every earlier format. Five classes (1,008 lines) migrated results, and the rules had a branch
for each format that lacked a field. No rule and no recorded field could be deleted, because an old recording needed it. Format 8 replaces the
load rules and the primary rules, and old recordings lack the observations that the new ones need.

## Options

| Option | Result |
|---|---|
| Keep a frozen copy of all rules of 0.3.0 | Exact verdicts, at 5,200 lines of rules plus their types. They include the four known ways to a false `zero_loss`. Rejected |
| Show the stored `result.json`, and check only the checksums | No checksum covers that file, so an edit could remove a loss. Formats 1 and 3 also stored miscounts: 2,826 for 1,648 lost writes in one fixture. Rejected |
| Recount with every recorded read, and no roles | A deposed primary's read then loses its successor's acks, which is format 3's miscount. Rejected |
| Recount with the read selection of 0.3.0, and take the rest from the stored result | Chosen |

The first guess was that a count needs only the tables. It does not: whether an intermediate read counts depends on the role polls, the steps and the
workers' events. The importer therefore keeps that part of the old rules, on its own types: `LegacyRoles` and `LegacyReadSelection`, about 500 lines.
The whole importer has about 2,100 lines, twice as many as the migrations, but no rule depends on it. It judges no load, effect, failover or settlement, and verifies no primary. It shares `Classification`, `Cuts` and the table codecs with the current code.

## Decisions

- **Format 7 keeps its verdicts only if the stored result agrees with the recount.** Otherwise it is treated like formats 1 to 6, so no edit of
  `result.json` yields `zero_loss` over a loss or over absent uncovered writes. An edit that removes a stored reason cannot be detected.
- **Stored reasons stay,** also for formats 1 to 6, because they decide whether a round is unresolved. `legacy_format` itself hides no loss. If it did, every clean
  old attempt would rule out a "yes" for newer campaigns.
- **A campaign's entry supplies one fact:** which inconclusive rounds of format 7 a failed machine explained. Without it, such a round is unresolved, the safe side. That applied to 15 of 12,035 simulated trials.
- **Timelines are not drawn** for imported rounds. They would need the old observations in the report code. The `report.html` that was stored still has them.

## Measurements

Version 0.3.0 produced each recording and its result. The importer's whole `result.json` was compared with it.

| Input | Recordings | Differences in counts, windows or anomalies |
|---|--:|--:|
| Stored fixtures of formats 1 to 6 | 45 | 0 |
| New real trials of format 7: several rounds, losing, invalid, a calibration | 5 | 0 |
| Every recording that the rule tests of 0.3.0 build | 2,408 | 0 |
| Simulated trials of 0.3.0: each with an intermediate read, and a fifth of the others | 12,035 | 0 |

Real trials rarely reach the read selection, so 20 of its conditions were removed one at a time, and 6,029 of these recordings were recounted. That changed a count
for 13. No count of this input depends on the other 7, which stay because 0.3.0 has them.
`LegacyReadSelectionTest` keeps 137 recordings, among them one for each of the 13.
