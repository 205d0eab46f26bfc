"""Tags, and what is stated about records: exclusions, attestations and contributions."""
