# Verifying the results of another build of the same format

## Problem

`verify` compared a format-8 `result.json` byte for byte with the current result, and `campaign.json` entry for entry. Any correction of a rule would have made every stored campaign of 0.4.0 fail,
and `report` refuses a campaign that fails. Trusting the stored entries would have kept their false answers.

## Options

| Option | Decision |
|---|---|
| A new format number, with format 8 imported like formats 1 to 7 | Rejected. Imported recordings never support a `yes`, although these have all the observations that the rules need |
| Keep the rules of each release, and reproduce the stored bytes | Rejected. It keeps known bugs as code |
| Judge the recordings again, require equal counts, and name every other difference | Chosen |

## What is checked

The counts, the lost writes and their windows must be equal, because no correction changes how a write is classified. Each stored verdict must follow from the stored counts and reasons, each entry must repeat
its `result.json`, the sums must follow from the entries, and a stored `yes` must have no obstacle.

An edit that keeps all of that consistent, such as removing a reason and changing the verdict with it, cannot be told from an earlier rule. It has no effect: `verify` prints it as a correction, and every command uses
the current result. The files of the running build are still compared byte for byte.

## Cost

Reading another build's campaign analyzes all of its recordings, as it does for formats 1 to 7.
