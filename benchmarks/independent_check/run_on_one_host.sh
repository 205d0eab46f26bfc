#!/bin/bash
# usage: run_on_one_host.sh NEW_DIRECTORY SEED DURATION_SECONDS
# The whole check on loopback, with client faults only. PYTHONPATH may name a modified copy of the product.
set -eu
scripts=$(dirname "$(realpath "$0")")
directory=$1
mkdir -p "$directory/members" "$directory/run"
# With five nodes, clients relay their updates through the ledger's followers.
python -m bodega init "$directory/cluster" --nodes 5 --shards 3 --registry-processes 1 --key-processes 1 --lease-seconds 10
for slot in 0 1 2 3 4; do
    python -m bodega member add "$directory/cluster" "member-$slot" --output "$directory/members/$slot.toml"
done
trap 'python -m bodega down "$directory/cluster"' EXIT
python -m bodega up "$directory/cluster" --detach
python "$scripts/drive.py" --members "$directory/members" --history "$directory/run/local" \
    --work "$directory/work" --seed "$2" --text-clients 2 --bulk-clients 3 --duration-seconds "$3"
python -m bodega model export "$directory/cluster" --output "$directory/run/model.safetensors"
python "$scripts/export_ledger.py" "$directory/cluster" > "$directory/run/ledger.json"
python -m bodega audit "$directory/cluster" --json > "$directory/run/audit.json" || echo "the audit failed"
python -m bodega down "$directory/cluster"
python "$scripts/scan_for_leaks.py" "$directory/cluster/nodes"
python "$scripts/check.py" "$directory/run"
