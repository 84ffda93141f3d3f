# A failing statement's literal is in PostgreSQL's log

Suspected by an independent tester (a model) of the connectors. Reproduced, and unchanged.

Two trials had a failing `load.sql` statement with a marker literal. The marker was only in the server's own
`logs/database-1/output.log`, and not in the recording, result, report or terminal. The promise is about the recording, and holds.

`log_min_error_statement` would hide the statement, but not an error message that quotes a value. `log_min_messages` would also
hide the warning from which the report learns of a cancelled commit. Both would override the user's files.
