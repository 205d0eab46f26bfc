# K93: a lease was renewed after its client had called `exec`

A model testing the client restarted a script with `os.execv` during a task. Its claims stayed held until the progress timeout, an hour by default.

**Cause.** The renewal process watched its parent's pid, which `exec` keeps.

**Fix.** The client holds a POSIX lock on the file that both share. The file closes on `exec`, and forked workers do not inherit the lock. The renewal process exits once it can take the lock.

**Test.** `test_the_lease_ends_when_its_process_calls_exec`. **Cost.** The temporary directory must support locks.
