# An edit of an imported package kept an application's version

**Found by** an independent tester (a model) of the application's version.

**Symptom.** A program had `import billing`. After `billing/__init__.py` went from `synchronous_commit = on` to `local`, the digest was the same, so the unsafe version inherited clean rounds.

**Cause.** A word named a module only as one file with the importer's extension, beside the importer or in the working directory. That also missed `from billing import pool`, `from ..options import x`,
`PYTHONPATH=src`, a Python script without an extension, Perl's `use Billing::Pool` in a `.pl` file, and Node's `index.js`.

**Fix.** `ModuleResolver` follows a word through directories, and counts each module and package entry file on the way. A directory that a word names is searched for the file's other words.
The directories that the command and the entry scripts name are also searched for the modules that they import.

**Rejected.** Counting all code below a named directory: a word such as `tests` or `.` would start a new version with each unrelated edit. Letting every module extend the search path: on 928 files
of Python libraries, that took 14 s.

**Cost.** Such an application or failover tool has a new digest once. A program that reaches 825 of those files takes 3 s of CPU on a busy machine, twice per trial. In an imported module outside the working directory,
only a quoted name with an extension is observed as a future output. Another output of such a module counts as an input until a later trial sees the program write it.

**Not covered.** Sources that only a build tool finds, as with `go run .`, and a search path that one library module sets for another. No word names them, so they are `undeclared-program-input`.

**Tests.** In `LocalConfigurationTest`: `applicationsDigestFollowsTheImportedModulesOfAPackage` and `modulesOfAPackageImportFromTheScriptsDirectory`.
