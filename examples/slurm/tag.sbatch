#!/bin/bash
# Tags the records on a CPU node. See docs/member-guide.md, "Batch queues".
#SBATCH --job-name=bodega-tag
#SBATCH --cpus-per-task=16
#SBATCH --time=01:00:00

exec bodega tag --credentials member.toml corpus.jsonl --state-directory bodega-state "$@"
