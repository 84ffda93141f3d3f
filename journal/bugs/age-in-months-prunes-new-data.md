# `data --older-than 1M --prune` deleted data that was minutes old

- **Found by** an independent tester (a model) of the operator's commands.
- **Cause.** Units ignore case, and `M` is a month in other tools.
- **Fix.** This option refuses `M` as ambiguous. No other duration can plausibly be months, so the others accept it as before.
- **Test.** `MainTest.refusesBadInputBeforeWritingAnything`.
