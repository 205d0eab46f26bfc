"""Changes to a running cluster's nodes, and the operator's overrides."""
