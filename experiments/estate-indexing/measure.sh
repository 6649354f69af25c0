#!/usr/bin/env bash
# What one node of the large estate spends on its share of the landing files. Prints MB a CPU-second, by kind of thread.
# Usage: measure.sh SPOOR SPOOR_LAB RULES FEED PORT [SEED [SECONDS]]
# NODE_CORES and OTHER_CORES are lists for taskset. With PROFILE, `perf` records the node in that file.
set -euo pipefail
# Each background job gets a process group, by which its children are ended too.
set -m

port=$5 seed=${6:-101} seconds=${7:-40} rate=${FILES_PER_SECOND:-10} kit=$(mktemp -d) jobs=()
trap 'kill -KILL -- "${jobs[@]/#/-}" || true; rm -rf "$kit"' EXIT
mkdir "$kit/build" "$kit/logs"
ln -s "$(realpath "$1")" "$kit/build/spoor"
ln -s "$(realpath "$2")" "$kit/spoor-lab"
cp -R "$3" "$kit/rules"
export LISTEN=127.0.0.1
machine=("$(dirname "$0")/../twelve-machines/machine.sh" "$kit")
other=(taskset -c "${OTHER_CORES:-4-7}" "${machine[@]}")
webhook=$LISTEN:$((port + 3))

"${machine[@]}" configure "$LISTEN:$port" "$LISTEN:$((port + 2))" 1 1
"${other[@]}" store 0 "$kit/logs" "$kit/objects" >"$kit/store.log" 2>&1 &
jobs+=($!)
sleep 1
taskset -c "${NODE_CORES:-0-3}" "${machine[@]}" node 0 build >"$kit/node.log" 2>&1 &
node=$!
jobs+=("$node")
"${other[@]}" index build >/dev/null
ESTATE_ACCOUNTS=${ESTATE_ACCOUNTS:-182} "${other[@]}" estate-prepare build "$webhook" "$4" >/dev/null 2>&1
"${other[@]}" faults '"latency":"s3","error_rate":0.01'
"${other[@]}" estate-land build 98 5 "$rate" "$webhook" >/dev/null

python3 "$(dirname "$0")/../twelve-machines/cores.py" "$node" $((seconds + 12)) >"$kit/cores" &
sampler=$!
if [ -n "${PROFILE:-}" ]; then perf record -q -e cpu-clock -F 1999 -o "$PROFILE" -p "$node" -- sleep $((seconds + 12)) & fi
"${other[@]}" estate-land build "$seed" "$seconds" "$rate" "$webhook" | grep -i -E 'alert|land'
wait $sampler ${PROFILE:+$!}
python3 - "$kit/cores" $(((seconds + 8) * rate * 10)) <<'END'
import collections, json, sys
ran = sum((collections.Counter(json.loads(row)["microseconds"]) for row in list(open(sys.argv[1]))[1:]), collections.Counter())
print(*(f"{name} {time / 1e6:.2f} s" for name, time in ran.most_common(5)), sep=", ")
print(f"{int(sys.argv[2]) / ran.total() * 1e6:.1f} MB a CPU-second")
END
