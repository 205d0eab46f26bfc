"""The state of each tag: unclaimed, claimed or done."""
