# A Redis server without AUTH printed the password

Found by an independent tester (a model) of the connectors.

**Symptom.** The refusal quoted `unknown command 'AUTH', with args beginning with:`, followed by the user and the password.

**Cause.** Both the administrative connections and the load's handshake passed the server's reply on unchanged.

**Fix.** Both remove the quoted arguments, and the driver's exception is no longer the cause of the error.

**Test.** `RedisAttachTest.shouldNotQuoteThePasswordOfAServerWithoutAuth`.
