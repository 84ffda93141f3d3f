# Failures that end the rounds

With the seeded bug `checkpoint-records-log-end`, a round's read failed with "read 26131 of 25115 rows". The final read
succeeded, and the round was clean. The failure existed only as text, so reruns could have reached "yes".

| Option | Result |
|---|---|
| Every early end is unresolved | A deadline, a stopped worker or a lost machine would block "yes" for ever |
| Report `unread_primary` | Any machine failure up to the end of the trial excuses that reason, also one after the read |
| Record the operation and its times, with reasons of their own | Chosen. Only an event before the operation's end explains it |

The controller publishes the finding at once, so that a later loss of the ledger does not erase it. Format 2 gets the
operation from its text. Format 3 recordings without the field keep their results, because `verify` compares their bytes.

The cost: a restore that fails through an adapter's defect is unresolved too, because nothing recorded tells it from a damaged node.
