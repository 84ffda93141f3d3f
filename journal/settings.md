# Reading settings

## Problem

A misread setting makes a trial measure something other than what the user asked for. The defaults are safe, so a
setting that is silently dropped tends to end in a `zero_loss` that says nothing about the user's configuration.

## Choice

SnakeYAML parses to nodes, and each setting converts its own scalar from text. That keeps line numbers after the file,
profile and `--set` layers are merged, and YAML 1.1's implicit types never apply: `0600` and `off` reach a database
server unchanged. Binding with Jackson was rejected by reasoning, not built: merged trees have no source positions.

## What failed in the first loader (77d84c7)

| Defect | Found by | Now |
|---|---|---|
| `load: &a {<<: *a}` did not return within a 30 s timeout. The guess that SnakeYAML's alias limit covered it was wrong. | unit test | Cycles are refused before the merge. |
| Recorded settings did not reload: their `stages: []` conflicted with `duration`. | round-trip property | An empty list counts as unset. |
| An empty campaign file planned twelve default trials. | re-saved sample files | Refused. |
| A no-break space after a colon gave an error about something else. | re-saved sample files | Named, with its line. |
| Every mapping was flattened to dotted names, so `harness_faults={...}` was an unknown setting and `load.rate: {}` vanished. | use, code review | Only the known groups are flattened. |
| Every `--set` value was YAML, so text after ` #` was dropped. | code review | Only values that start with a bracket, brace or quote are YAML. |
| Trial seeds were `seed + index`, so campaigns with seeds 1 and 2 shared all but one. | code review | Drawn from a generator. |
| `fault.at` past the load's length extended the load beyond the disk estimate and the attempt deadline. | code review | Refused. |

A campaign's default seed is 1, not random, because `--resume` compares the resolved plan.

## Schemas

The manual's tables and the three JSON Schemas are generated from `platform/settings/reference.yaml`.

| Option | Decision |
|---|---|
| Record what the readers ask for | Rejected by reasoning. Many names are read only under a condition, and a reader has no text for the manual |
| The readers take their limits from the table | Not built. Several limits and half of the defaults depend on other settings, so the table would need expressions |
| A table beside the readers, and tests that they agree | Chosen. `SettingsReferenceTest` probes each limit, choice and literal default, and `RecordedFieldsTest` finds a setting without a row |

lossmeter converts every scalar from its text, so `"60_000"`, `SEMI_SYNC` and a list of one without brackets are valid. A schema that refused them
would mark valid files as wrong. Each type therefore also accepts a string by pattern, and the price is that such a string's range is not checked.
