"""Who may take part: members, revocations, certificates and the tag key."""
