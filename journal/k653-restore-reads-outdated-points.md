# K653: a read error on an outdated restore point failed a restore

**Found by** a model reading the restore code.

**Cause.** After a resumption, a restore read every restore point to find the resumed run's last one.

**Fix.** It reads them newest first, and stops once it has found that one. A read error before that still fails it, because the unread point may hold the exclusions that it needs.

**Cost.** None.

**Test.** `test_restore_after_a_resumption_needs_no_outdated_restore_point`.
