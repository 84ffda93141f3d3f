# The load does nothing safer than the application

**Problem.** `replication.mode` defaulted to `semi-sync` for every database. On Redis that mode is no server setting: the load appended
`WAIT 1 0` to each write. An independent tester (a model) ran a stock `redis.conf` under three Sentinels through a one-way partition. The report
said "Observed replication: semi-sync" and `zero_loss`, although an application without `WAIT` loses every write that the isolated primary accepts.

| Option | Result |
|---|---|
| Keep the default and add a note | The default answer stays wrong |
| Refuse a Redis trial without `replication.mode` | Refuses the most ordinary input, whose meaning is clear |
| Default to `async` where the clients decide the mode (chosen) | The default can only overstate a loss |

**What the first version missed.** A report's rerun command lists the settings that differ from the built-in database's defaults, so it dropped
`replication.mode=semi-sync`, and a rerun would have lost its `WAIT`. "Test the fix" also removed the mode whenever the fix had a server setting.
Both now keep it. Each server's description records the clients' commit contract, so that results with and without `WAIT` do not pool.

**The SQL loads**, by reading every statement that they send:

| Statement | Judgement |
|---|---|
| PostgreSQL sets no `synchronous_commit`, and refuses a session whose level is weaker than the trial's | Kept |
| MySQL sets `autocommit` and `completion_type` | Kept: they make a reply mean a commit, and an application that commits explicitly gets the same durability |
| MySQL switched `sql_log_bin` on if `init_connect` had switched it off | Removed: the load replicated where the application did not. Such a session is now refused, as the same line in a server file already was |
