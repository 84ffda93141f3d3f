# Suspected: `--resume` refuses forever after `--prune-all`

**Suspected by** a review of the code (a model).

**Run.** With one agent, an async night lost 995 writes and got SIGTERM. Its directory was moved, and `data --prune-all` ran.

| Next command | Result |
|---|---|
| `--resume` at the old path, twice | Refused, naming the loss |
| `--resume` at another path, existing or not | A new campaign |
| No `--resume` at the old path | Refused as not empty, because the refused rebuild left `identity.json` |
| The same after deleting that directory | A new campaign |
| `--resume` at the old path, after moving that campaign | A new campaign |

**Result.** The refusal is [intended](rebuild-ignores-known-finding.md): renaming a directory and resuming at its path is how a
campaign is rebuilt, so a new one would hide the loss. It ends with one run without `--resume`. The message and the changelog omitted
that this run needs an empty directory, and now say so.
