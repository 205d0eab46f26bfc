"""Takes a run from an earlier release to this one."""
