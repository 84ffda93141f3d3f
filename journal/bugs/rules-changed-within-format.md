# A corrected rule failed `verify` on format 4

**Found by** a developer (a model), on a recording of 9d845424 whose verdict the correction of slow starts changes.

**Cause.** `verify` names corrections only for earlier formats, and demands identical bytes from the current one.

**Fix.** New recordings and campaigns have format 5. Format 4 is that of 9d845424, and its counts may not change. Accepting corrections for any other build of the
same format was rejected, because it would accept more edits of a current result.

**Cost.** None at run time.

**Test.** `Format3Test.campaignVerifiesAndKeepsItsCounts` opens a campaign of format 4.
