# An unbalanced quote in a Redis password gave a timeout

Found by an independent tester (a model) of the server files.

**Symptom.** `requirepass "abc` ended after 30 s with a timeout that named no line.

**Cause.** No server parses a dropped line. The access check sent the password in an inline command, at which the server closes the
connection, and the probe took that for a server that was still starting.

**Fix.** Every directive's quotes are checked, and refused by location, as a real server refuses them. In an ACL file, where a quote
is an ordinary character, it is escaped.

**Tests.** `RedisFilesTest.shouldRefuseALineByItsLocation` and `shouldAcceptAQuoteInAPasswordOfTheAclFile`.
