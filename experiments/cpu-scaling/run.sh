#!/bin/bash
# run.sh controls | indexing N...     from the repository's root, after `cargo build --release`
set -eu
here=$(dirname "$0") scratch=${TMPDIR:-/tmp}/cpu-scaling
mkdir -p "$scratch"

controls() {
    cc -O2 -pthread "$here/control.c" -o "$scratch/control"
    local cpu cpus files started seconds
    printf 'wide, on processor 0 and each other one: '
    for cpu in $(seq $(($(nproc) - 1))); do "$scratch/control" wide 0 "$cpu"; done | xargs
    target/release/spoor-lab generate "$scratch/sample" --size 400MB >/dev/null
    mapfile -t files < <(find "$scratch/sample" -name '*.gz')
    echo "copies wide narrow inflating_seconds"
    for copies in 1 2 4 8 16 32; do
        mapfile -t cpus < <(seq 0 $((copies - 1)))
        started=$EPOCHREALTIME
        for cpu in "${cpus[@]}"; do taskset -c "$cpu" gzip -t "${files[@]}" & done
        wait
        seconds=$(awk "BEGIN { printf \"%.2f\", $EPOCHREALTIME - $started }")
        echo "$copies $("$scratch/control" wide "${cpus[@]}") $("$scratch/control" narrow "${cpus[@]}") $seconds"
    done
}

# One node, held to its first N processors, with 2 GB of logs for each.
indexing() {
    for cores in "$@"; do
        printf '#!/bin/sh\nexec taskset -c 0-%s %s "$@"\n' $((cores - 1)) "$PWD/target/release/spoor" >"$scratch/spoor"
        chmod +x "$scratch/spoor"
        printf '%s cores: ' "$cores"
        target/release/spoor-lab bench --only index --size $((2 * cores))GB --seed 11 \
            --spoor "$scratch/spoor" | awk '/per_cpu|after_seconds|busy|peak|written/ { print $1, $2 }' | xargs
    done
}

"$@"
