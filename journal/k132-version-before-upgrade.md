# K132: The first update after an upgrade from 0.1.0 evicted the only earlier version

Found by a model testing upgrades.

**Symptom.** After one update there was no version to roll back to.

**Cause.** Format 1 kept no list of retained versions, and the list started with the first version published after the upgrade.

**Fix.** From rule version 4, a publication that finds the list empty first adds the version that it follows.

**Test.** tests/ledger/test_retained_models.py.

**Cost.** One of the retained versions is the one from before the upgrade.
