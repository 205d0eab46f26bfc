"""Operator tools: configuration, local launcher, placement and audit."""
