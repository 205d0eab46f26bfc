"""The Trainer and the SFTTrainer of `train_task`."""
