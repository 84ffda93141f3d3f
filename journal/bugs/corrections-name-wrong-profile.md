# `verify` misquoted the answers of merged variants

**Found by** an independent tester (a model) of the [pooling fix](fault-splits-profile.md), which caused it.

**How it showed.** Two variants of an earlier campaign merged, and `verify` said that the next profile had been published as `no`.

**Cause.** Published and corrected profiles were paired by index, and a row's last variant replaced the others.

**Fix.** They are paired by name, with the values of all variants.

**Cost.** None.

**Test.** `Format3Test.correctionOfMergedVariantsNamesOnlyTheirProfile`. Its fixture is the output of the tester's script, on which the unfixed `verify` printed the wrong lines.
