#!/usr/bin/env bash
# Every step of machine.sh on loopback, with two stores, three nodes and 2 GB. It takes the ports from PORT to PORT + 20.
# Usage: rehearse.sh KIT BUILD PORT
set -euo pipefail
# Each background job gets a process group, by which its children are ended too.
set -m

build=$2 port=$3 scratch=$(mktemp -d)
machine=("$(dirname "$0")/machine.sh" "$1")
stores=() nodes=()
export LISTEN=127.0.0.1
trap 'for job in "${nodes[@]}" "${stores[@]}"; do kill -KILL -- "-$job" || true; done; rm -rf "$scratch"' EXIT

restart_nodes() {
    for job in "${nodes[@]}"; do kill "$job" && wait "$job"; done
    nodes=()
    for nth in 0 1 2; do
        "${machine[@]}" "$1" $nth "$build" >>"$scratch/node-$nth.log" 2>&1 &
        nodes+=($!)
    done
}

at() { echo "$LISTEN:$((port + $1))"; }

"${machine[@]}" configure "$(at 0),$(at 2)" "$(at 10),$(at 11),$(at 12)" 2 71
for nth in 0 1; do
    "${machine[@]}" generate "$scratch/logs-$nth"
    "${machine[@]}" store $nth "$scratch/logs-$nth" "$scratch/objects-$nth" &
    stores+=($!)
done
sleep 2
restart_nodes year-node
"${machine[@]}" index "$build"
"${machine[@]}" faults '"latency":"s3","error_rate":0.01'
"${machine[@]}" hunt 100 4 --mix 1000:1 --hunts-per-second 1 --evenly
restart_nodes node
"${machine[@]}" await "$build"
"${machine[@]}" land "$build" 102 10 2 "$(at 20)" &
landing=$!
"${machine[@]}" peak 101 10
wait $landing

export ESTATE_ACCOUNTS=3 ESTATE_INDICATORS=10000
restart_nodes estate-node
"${machine[@]}" await "$build"
for nth in 0 1; do "${machine[@]}" copy-index $nth "$build"; done
"${machine[@]}" estate-feed >"$scratch/feed.csv"
"${machine[@]}" estate-prepare "$build" "$(at 20)" "$scratch/feed.csv"
"${machine[@]}" estate-land "$build" 112 10 2 "$(at 20)" --json "$scratch/files.json" &
landing=$!
"${machine[@]}" estate-hunt 111 10 5 20 --json "$scratch/hunts.json"
wait $landing
python3 "$(dirname "$0")/summarise.py" "$scratch"/*.json
