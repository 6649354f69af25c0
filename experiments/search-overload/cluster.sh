#!/bin/bash
# cluster.sh CORPUS RATE [options of spoor-lab load]
set -eu
[ -n "${IN_NAMESPACE:-}" ] || IN_NAMESPACE=1 exec unshare -rn "$0" "$@"
corpus=$1 rate=$2
shift 2

ip link set lo up
echo "32768 48768" >/proc/sys/net/ipv4/ip_local_port_range
tc qdisc add dev lo root handle 1: htb
tc class add dev lo parent 1: classid 1:3 htb rate "$rate" burst 1m cburst 1m
# Only for its long queue, so that replies wait and are not dropped.
tc qdisc add dev lo parent 1:3 tbf rate 100gbit burst 20m limit 1000m
tc filter add dev lo parent 1: protocol ip u32 match ip sport 9000 0xffff flowid 1:3

export AWS_ENDPOINT_URL=http://127.0.0.1:9000 AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any
export SPOOR_SERVER=http://127.0.0.1:7001
ulimit -n "$(ulimit -Hn)"
scratch=$(mktemp -d)
started=()
trap 'kill "${started[@]}"; wait; rm -r "$scratch"' EXIT

taskset -c 8-13 spoor-lab store --dir "$scratch" --listen 127.0.0.1:9000 --preload "logs=$corpus" --error-rate 0.01 &
started+=($!)
sleep 1
for node in 1 2 3; do
    taskset -c $((2 * node))-$((2 * node + 1)) \
        spoor node --index s3://index --listen "127.0.0.1:700$node" --cores 2 --segment-bytes 1000000 2>/dev/null &
    started+=($!)
done
sleep 5
for source in "$corpus"/*; do
    spoor source add "${source##*/}" "s3://logs/${source##*/}"
done
spoor status --wait
spoor-lab load --servers http://127.0.0.1:7001,http://127.0.0.1:7002,http://127.0.0.1:7003 --size 16GB \
    --stores "$AWS_ENDPOINT_URL" "$@"
