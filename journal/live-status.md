# Live status, metrics and hooks

A running campaign had only a text status, and nothing told a team of a loss. Whatever is added must not be able to change a result.

| Option | Decision |
|---|---|
| The scheduler pushes its state to listeners | Rejected. A slow listener delays trials, and `status` in another process would need a second code path for the same numbers |
| Every view reads the output directory | Chosen. JSON, `--watch`, the page and `--metrics` format one `CampaignStatus`, which comes from the snapshot that `report` also uses |

Reading costs more than pushing, so `StatusSource` reuses a reading for four times as long as it took. Inside the coordinator it must not probe
the directory's lock, because closing any channel of a file releases the process's POSIX lock on it. `MonitoringTest` checks the lock after a scrape.

The finding's hook polls the manifest, which is small, and holds a finding durably before anything prints it. A hook's output goes to a pipe
that is drained and dropped. A log file could fill the output volume, and in a refused run's directory it would block the next start. The end's
hook runs outside the shutdown timeout, which would otherwise turn a slow hook after a signal into exit code 1.

The page is rendered by the server with the reports' escaping templates. A script only swaps in the new rendering. A refresh header would need no
script, but closes what the reader has opened, and replaces the last known state with the browser's error page when the server is gone.
