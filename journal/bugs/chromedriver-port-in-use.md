# A browser test failed now and then, because chromedriver did not start

**Found by** a run of `.ci/run`.

**Symptom.** `StatusPageTest` waited two minutes for chromedriver's port. The driver's log had 377 characters, and the failure did not show them.

**Cause.** With `--port=0`, the driver takes a free IPv6 port, and then needs the same number on IPv4. If a concurrent trial has that one, it exits. With the IPv4 ports occupied on purpose, its log had exactly 377 characters.

**Fix.** `Browser` starts the driver again after that message. Any other exit fails at once, with the log.
