#!/bin/bash
# usage: run_upgrade.sh NEW_DIRECTORY OLD_CHECKOUT rolling|crash SEED
# An earlier release creates the cluster and runs the clients. Under their load, the servers are upgraded
# to this checkout: one node at a time, or all at once after SIGKILL.
# Clients of 0.1.0 do not read the freed tags, so they may break P4 for a tag that they only registered.
set -eu
scripts=$(dirname "$(realpath "$0")")
directory=$1 old_checkout=$(realpath "$2") mode=$3
old_source=$old_checkout/src new_source=$scripts/../../src
export PYTHONPATH=$old_source
declare -A group_ids

start_node() { # NODE_DIRECTORY SOURCE_DIRECTORY
    PYTHONPATH=$2 setsid python -m bodega serve "$1" >> "$directory/serve.log" 2>&1 &
    group_ids[$1]=$!
}

wait_until_healthy() {
    for _ in $(seq 60); do
        PYTHONPATH=$new_source python -m bodega status "$directory/cluster" > "$directory/status.txt"
        grep -q ": healthy$" "$directory/status.txt" && return
        sleep 1
    done
    cat "$directory/status.txt"
    return 1
}

mkdir -p "$directory/members" "$directory/run"
python -m bodega init "$directory/cluster" --registry-processes 1 --key-processes 1 --lease-seconds 15
for slot in 0 1 2 3 4; do
    python -m bodega member add "$directory/cluster" "member-$slot" --output "$directory/members/$slot.toml"
done
trap 'kill "${group_ids[@]}" $(jobs -p)' EXIT
for node in "$directory"/cluster/nodes/*; do
    # So that the old release leaves checkpoints and merged runs as well as logs.
    printf "[settings.%s]\ncheckpoint_log_bytes = %d\n" shard 300000 ledger 4000 >> "$node/node.toml"
    start_node "$node" "$old_source"
done
wait_until_healthy
python "$old_checkout/benchmarks/independent_check/drive.py" --members "$directory/members" \
    --history "$directory/run/local" --work "$directory/work" --seed "$4" --text-clients 2 --bulk-clients 3 &
driver_id=$!
sleep 20
if [ "$mode" = crash ]; then
    for node in "${!group_ids[@]}"; do kill -KILL "${group_ids[$node]}" $(pgrep -P "${group_ids[$node]}"); done
    sleep 1
fi
for node in "${!group_ids[@]}"; do
    [ "$mode" = crash ] || { kill "${group_ids[$node]}" && wait "${group_ids[$node]}"; }
    start_node "$node" "$new_source"
    echo "$(date -u +%T) upgraded $node"
    [ "$mode" = crash ] || { wait_until_healthy && sleep 8; }
done
wait_until_healthy
sleep 10
touch "$directory/run/local/STOP"
wait $driver_id
export PYTHONPATH=$new_source
python -m bodega model export "$directory/cluster" --output "$directory/run/model.safetensors"
python "$scripts/export_ledger.py" "$directory/cluster" > "$directory/run/ledger.json"
python -m bodega audit "$directory/cluster" --json > "$directory/run/audit.json" || echo "the audit failed"
python "$scripts/check.py" "$directory/run"
