# An empty `agent.token` admitted callers without a secret

- **Found by** an independent tester (a model) of the operator's tools. A reading of the code added the second symptom.
- **Symptom.** An agent whose token file was empty served any loopback caller with an empty token. With a token and a key pair
  in the `--credentials` directory, the agent used the token and no TLS.
- **Cause.** Any content was accepted, and the new token was not fsynced, so a power cut could empty it. `Credentials.load`
  looked for the token first.
- **Fix.** The token is fsynced before it is linked. A file without a secret is refused by name; replacing it could give
  concurrent processes different tokens. A key pair takes precedence.
- **Tests.** `AccessControlTest.refusesTokenFileWithoutSecret` and `keyPairTakesPrecedenceOverTokenInTheSameDirectory`.
