#!/bin/bash
# Runs the named loads of journal/takeover-goals.md at full size, on 26 cores, and prints a line for each.
# Usage: benchmarks/takeover_goals.sh LOAD...
outage="bodega bench --json --scenario outage --sessions 4000 --nodes 6 --shards 67 --lease-seconds 20"
outage+=" --server-cpus 0-11 --client-cpus 12-25"
# The low limit makes this index of a few GB count as a large one.
large="--records 90000 --set index.direct_reads=true --set shard.memory_bytes=8000000000"
large+=" --set shard.max_takeover_read_bytes=50000000"
for load in "$@"; do
    case $load in
    outage) command=$outage ;;
    outage-kill) command="$outage --kill-server" ;;
    large) command="$outage $large" ;;
    large-kill) command="$outage $large --kill-server" ;;
    holders-5) command="$outage --live-holders 4 --waiting-records 300" ;;
    holders-50) command="$outage --live-holders 49 --waiting-records 30" ;;
    holders-2000) command="$outage --live-holders 2000 --waiting-records 1" ;;
    waiters) command="bodega bench --json --scenario mirrors --mirror-load waiters --server-cpus 0-11" ;;
    stale) command="bodega bench --json --scenario mirrors --mirror-load stale" ;;
    *) echo "unknown load: $load" >&2 && exit 2 ;;
    esac
    result=$($command | tr -d ' \n' | sed -E 's/(\.[0-9]{2})[0-9]+/\1/g')
    echo "$load after $SECONDS s: $result"
done
