"""The life of a task: its records, its steps and its update."""
