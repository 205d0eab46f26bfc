#!/bin/bash
# usage: run_on_one_host.sh NEW_DIRECTORY sum|mean SEED DURATION_SECONDS
# The whole check on loopback. PYTHONPATH may name a modified copy of the product.
set -eu
scripts=$(dirname "$(realpath "$0")")
directory=$1 aggregation=$2 seed=$3 duration_seconds=$4
mkdir -p "$directory/members" "$directory/run"
model_options=()
if [ "$aggregation" = mean ]; then
    python "$scripts/workload.py" "$directory/initial.safetensors"
    model_options=(--model "$directory/initial.safetensors")
fi
python -m bodega init "$directory/cluster" --nodes 5 --shards 3 --registry-processes 1 --lease-seconds 10 "${model_options[@]}"
for node in "$directory"/cluster/nodes/server-*; do  # So that a short run has checkpoints, merges and segments.
    printf '[settings.shard]\ncheckpoint_log_bytes = 2000000\n' >> "$node/node.toml"
    printf '[settings.ledger]\ncheckpoint_log_bytes = 20000\nsegment_update_count = 16\n' >> "$node/node.toml"
done
for slot in 0 1 2 3 4; do
    python -m bodega member add "$directory/cluster" "member-$slot" --output "$directory/members/$slot.toml"
done
trap 'python -m bodega down "$directory/cluster"' EXIT
python -m bodega up "$directory/cluster" --detach
python "$scripts/server_faults.py" "$directory/cluster" "$seed" "$duration_seconds" "$directory/run" &
faults_pid=$!
python "$scripts/drive.py" --members "$directory/members" --history "$directory/run/local" \
    --work "$directory/work" --seed "$seed" --text-clients 2 --bulk-clients 3 --duration-seconds "$duration_seconds"
wait $faults_pid
python -m bodega model export "$directory/cluster" --output "$directory/run/model.safetensors"
python "$scripts/export_ledger.py" "$directory/cluster" > "$directory/run/ledger.json"
python -m bodega audit "$directory/cluster" --json > "$directory/run/audit.json" || echo "the audit failed"
python -m bodega down "$directory/cluster"
python "$scripts/scan_for_leaks.py" "$directory/cluster/nodes"
python "$scripts/check.py" "$directory/run"
