"""Several ranks: their shared client, DDP, FSDP2 and Accelerate."""
