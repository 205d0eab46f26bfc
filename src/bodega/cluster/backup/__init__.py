"""Online backups, and new runs that are restored from them. See docs/backups.md."""
