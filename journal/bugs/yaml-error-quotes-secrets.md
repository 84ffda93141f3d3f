# A syntax error in the local configuration printed its line

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** The message quoted the line, with a hook's password or a literal of `load.sql`.
- **Cause.** It was the parser's own message.
- **Fix.** Every YAML error gives the problem, line and column, and no text of the file.
- **Test.** `LocalConfigurationTest.errorQuotesNoHookArgumentOrStatement`.
