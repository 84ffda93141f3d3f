# A rewind on MySQL turned the times in a JSON document into strings

**Found by** an independent tester (a model) of the connectors.

**Symptom.** An application deleted such a row from a table without a key. The rewound node's applier stopped, and the restore failed after two
minutes without naming that.

**Cause.** MySQL takes a document only as text, in which a date or a time is a string. Without a key, the applier compares whole rows.

**Fix.** `JSON_SEARCH` finds only real strings, so the copy compares its result on the document with that on its text, and casts the other values
back. A restore also fails at once, with the error number, if the applier has stopped. A number that its text does not reproduce, and a binary string, are not restored.

**Cost.** Each row with such a value is copied by statements of its own.

**Tests.** `UserTableCopierTest.copiesEveryValueAndRunsNoTrigger`.
