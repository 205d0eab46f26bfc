"""Recording what clients send and get back, and checking that record against the promises."""
