#!/bin/bash
# usage: run_on_one_host.sh NEW_DIRECTORY sum|mean SEED DURATION_SECONDS [NAMESPACE_PREFIX]
# The whole check on loopback or, with a prefix, on the network namespaces of machines.py.
# PYTHONPATH may name a modified copy of the product. GRANULARITY may be `passage`.
set -eu
scripts=$(dirname "$(realpath "$0")")
directory=$1 aggregation=$2 seed=$3 duration_seconds=$4 prefix=${5:-}
export OPENBLAS_NUM_THREADS=1  # Its idle threads spin.
mkdir -p "$directory/members" "$directory/run"
drive_options=()
if [ "$prefix" ]; then
    machines=(python "$scripts/machines.py" "$prefix")
    "${machines[@]}" describe > "$directory/machines.toml"
    node_options=(--machines "$directory/machines.toml")
    if [ "$aggregation" = mean ]; then drive_options=(--long-tasks); fi
    start_cluster=("${machines[@]}" up) stop_cluster=("${machines[@]}" down) inject_faults=("${machines[@]}" faults)
else
    node_options=(--nodes 5 --registry-processes 1)
    start_cluster=(python -m bodega up --detach) stop_cluster=(python -m bodega down)
    inject_faults=(python "$scripts/server_faults.py")
fi
model_options=()
if [ "$aggregation" = mean ]; then
    python "$scripts/workload.py" "$directory/initial.safetensors"
    model_options=(--model "$directory/initial.safetensors")
fi
python -m bodega init "$directory/cluster" "${node_options[@]}" --shards 3 --lease-seconds 10 \
    --granularity "${GRANULARITY:-record}" "${model_options[@]}"
for node in "$directory"/cluster/nodes/server-*; do  # So that a short run has checkpoints, merges and segments.
    printf '[settings.shard]\ncheckpoint_log_bytes = 2000000\n' >> "$node/node.toml"
    printf '[settings.ledger]\ncheckpoint_log_bytes = 20000\nsegment_update_count = 16\n' >> "$node/node.toml"
done
for slot in 0 1 2 3 4; do
    python -m bodega member add "$directory/cluster" "member-$slot" --output "$directory/members/$slot.toml"
done
trap '"${stop_cluster[@]}" "$directory/cluster"' EXIT
"${start_cluster[@]}" "$directory/cluster"
for name in excluder-permanent excluder-lifted; do
    python -m bodega member add "$directory/cluster" $name --output "$directory/members/$name.toml" --may-exclude
done
"${inject_faults[@]}" "$directory/cluster" "$seed" "$duration_seconds" "$directory/run" &
faults_pid=$!
python "$scripts/drive.py" --members "$directory/members" --history "$directory/run/local" --operator "$directory/cluster" \
    --work "$directory/work" --seed "$seed" --text-clients 2 --bulk-clients 3 --duration-seconds "$duration_seconds" \
    "${drive_options[@]}"
wait $faults_pid
python -m bodega model export "$directory/cluster" --output "$directory/run/model.safetensors"
python "$scripts/export_ledger.py" "$directory/cluster" > "$directory/run/ledger.json"
python -m bodega audit "$directory/cluster" --json > "$directory/run/audit.json" || echo "the audit failed"
trap - EXIT
"${stop_cluster[@]}" "$directory/cluster"
python "$scripts/scan_for_leaks.py" "$directory/cluster/nodes"
python "$scripts/check.py" "$directory/run"
