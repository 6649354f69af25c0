#!/bin/bash
# Usage: run.sh CORPUS SCRATCH MEASURE
# Cuts the same generated logs into tiny, ordinary and huge files, then measures each way of keeping them.
set -eu
corpus=$1 scratch=$2 measure=$3

for source in sysmon zeek web; do
    mkdir -p "$scratch"/{tiny,ordinary,huge}
    whole=$scratch/huge/$source
    find "$corpus/$source" -type f | sort | xargs zcat 2>/dev/null | head -c 200M > "$whole"
    head -c 64M "$whole" | split -C 8M - "$scratch/ordinary/$source-"
    head -c 8M "$whole" | split -C 8K -a 3 - "$scratch/tiny/$source-"
done
find "$scratch" -type f -print0 | xargs -0 -P 8 -n 4 sh -c 'zstd -q -3 "$@" && gzip -6 -n "$@"' sh

for size in tiny ordinary huge; do
    for codec in gz zst; do
        for flag in "" --copy; do
            echo "$size $codec ${flag:---auto} $("$measure" ${flag:+"$flag"} "$scratch/$size"/*."$codec")" &
        done
    done
    wait
done
