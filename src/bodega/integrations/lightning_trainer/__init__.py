"""The loops and the options of `fit_task`."""
