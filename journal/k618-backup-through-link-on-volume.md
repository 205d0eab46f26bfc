# K618: a path through a link on an unmounted volume began a second backup

Found by a model testing the fixes of restores.

**Symptom.** `--output mnt/current` wrote below the mount point.

**Cause.** The directory listed only the resolved location, and the path resolves differently without the link.

**Fix.** The file `backup-links` lists what the path resolves to if each of its links is missing. It is separate from `backup-locations`, because restores must be able to read every location there.

**Cost.** None.

**Tests.** `test_backup_through_a_link_on_an_unmounted_volume_is_refused`.
