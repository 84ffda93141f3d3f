# A hook's relative path started at the working directory

- **Found by** an independent tester (a model) of the connectors.
- **Symptom.** `hooks: {fault: [./fault.sh]}` beside the local configuration exited with 127 when lossmeter ran elsewhere.
- **Cause.** Every other path of that file was resolved against its directory, but not a hook's program.
- **Fix.** A program with a slash is resolved like the others. Arguments stay text, and the working directory is unchanged.
- **Test.** `HookTest.findsRelativeProgramBesideTheLocalConfiguration`.
