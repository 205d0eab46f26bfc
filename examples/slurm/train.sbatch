#!/bin/bash
# Trains in up to ten jobs, one at a time. Each resumes where the last has stopped, and ends early once
# every record is done. See docs/member-guide.md, "Batch queues".
#SBATCH --job-name=bodega-train
#SBATCH --array=1-10%1
#SBATCH --gpus=1
#SBATCH --cpus-per-task=4
#SBATCH --mem=32G
#SBATCH --time=04:00:00
#SBATCH --signal=B:USR1@180
#SBATCH --requeue
#SBATCH --open-mode=append

# "B:" sends the warning to this shell alone, and `exec` gives the shell's process id to the command.
exec bodega train --credentials member.toml corpus.jsonl --state-directory bodega-state \
    --seconds-per-update 600 "$@"
