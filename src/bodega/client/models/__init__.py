"""Model versions as a member holds them, and the files that users give and get."""
