#!/bin/bash
# usage: unshare --net --mount run_upgrade.sh NEW_DIRECTORY OLD_PYTHON sum|mean
# An earlier version starts a run on five network namespaces and is killed. This one continues it.
set -eu
script=$(dirname "$(realpath "$0")")/../../tests/cluster/released_run.py
network=192.0.2
mkdir -p /run/netns
mount -t tmpfs tmpfs /run/netns
ip link set lo up
ip link add bridge0 type bridge
ip address add $network.254/24 dev bridge0
ip link set bridge0 up
for number in 1 2 3 4 5; do
    ip netns add machine-$number
    ip link add veth$number master bridge0 up type veth peer name eth0 netns machine-$number
    ip -netns machine-$number address add $network.$number/24 dev eth0
    ip -netns machine-$number link set eth0 up
    ip -netns machine-$number link set lo up
done
"$2" "$script" write "$1" "$3" $network
python "$script" continue "$1"
