#!/usr/bin/env bash
# One machine's part in measuring the peak on many. README.md gives the order of the steps.
# Usage: machine.sh KIT STEP [ARGUMENT...]
set -euo pipefail

kit=$(realpath "$1")
step=$2
shift 2
listen=${LISTEN:-0.0.0.0}
true_year_gb=11000000
warm_up_seconds=8
# A rehearsal of the large estate lowers these.
estate_segments=${ESTATE_SEGMENTS:-38000} estate_accounts=${ESTATE_ACCOUNTS:-182} estate_indicators=${ESTATE_INDICATORS:-5000000}

# STORE:PORT,... NODE:PORT,... GIGABYTES SEED [VARIETY]. Each store also takes the port after its own.
step_configure() {
    {
        echo "store_list=$1 node_list=$2 gigabytes=$3 seed=$4 variety=${5:-3000}"
        echo "made_at=$(date +%s) secret=$(openssl rand -hex 24)"
    } >"$kit/settings"
    local address host names=()
    for address in ${1//,/ }; do
        host=${address%:*}
        if [[ $host =~ ^[0-9.]+$ ]]; then names+=("IP:$host"); else names+=("DNS:$host"); fi
    done
    # The same kind of chain as `spoor-lab store --tls-authority` makes.
    cd "$kit"
    certify root -newkey rsa:2048
    certify intermediate -newkey rsa:2048 -CA root.pem -CAkey root.key
    certify store -newkey ec -pkeyopt ec_paramgen_curve:P-256 -CA intermediate.pem -CAkey intermediate.key \
        -addext basicConstraints=CA:FALSE -addext "subjectAltName=$(IFS=,; echo "${names[*]}")"
    cat intermediate.pem >>store.pem
}

certify() {
    openssl req -x509 -nodes -days 7 -subj "/CN=spoor-lab $1" -keyout "$1.key" -out "$1.pem" "${@:2}" 2>/dev/null
}

# LOGS [OPTION...]. Every store has all the logs, so that their bytes cross the network once. The copies' times must agree.
# A machine with only a shard needs only its own, which `--share I/SHARDS` writes.
step_generate() {
    "$kit/spoor-lab" generate "$1" "${corpus[@]}" "${@:2}"
    find "$1" -type f -exec touch --date="@$made_at" {} +
}

# NUMBER LOGS OBJECTS. Starts a shard, and in front of it the process that clients reach. Both keep running.
step_store() {
    local address shards=()
    for address in "${stores[@]}"; do shards+=("${address%:*}:$((${address#*:} + 1))"); done
    address=$(IFS=,; echo "${shards[*]}")
    step_shard "$1" "$address" "$3" "$2"
    step_gateway "$1" "$address" "$3" "$2"
}

# NUMBER SHARD:PORT,... OBJECTS LOGS. It only lists the logs.
step_shard() {
    local shards
    IFS=, read -ra shards <<<"$2"
    "$kit/spoor-lab" store --shards "$2" --latency none --dir "$3/shard" --listen "$listen:${shards[$1]#*:}" \
        --preload "logs=$4" --shard "$1" &
}

# NUMBER SHARD:PORT,... OBJECTS LOGS
step_gateway() {
    "$kit/spoor-lab" store --shards "$2" --latency none --dir "$3/front" --listen "$listen:${stores[$1]#*:}" \
        --preload "logs=$4" --tls-cert "$kit/store.pem" --tls-key "$kit/store.key" &
}

# NUMBER BUILD. That gateway copies the segments and routers as they stand, and prints how many objects each were.
step_copy_index() {
    local folder
    for folder in segments blobs; do
        curl --silent --show-error --fail-with-body --data "index-$2/$folder/" "http://${stores[$1]}/_lab/copies"
    done
}

# FIELDS of the stores' faults, such as '"latency":"s3","error_rate":0.01'.
step_faults() {
    local nth
    for nth in "${!stores[@]}"; do
        curl --silent --show-error --fail --request PUT --data "{$1,\"seed\":$nth}" "http://${stores[nth]}/_lab/faults"
    done
}

# NUMBER BUILD [OPTION...]. Runs KIT/BUILD/spoor on that build's own index, in the foreground.
step_node() {
    export AWS_ENDPOINT_URL=https://${stores[$1 % ${#stores[@]}]} SSL_CERT_FILE=$kit/root.pem
    # Just after the generated year, which true sizes would merge away. Builds that lack the option pass over this.
    export SPOOR_FINISHED_BEFORE=${finished_before:-2027-01-03T00:00:00Z}
    exec "$kit/$2/spoor" node --index "s3://index-$2" --listen "$listen:${nodes[$1]#*:}" --advertise "${nodes[$1]}" \
        --cores "${CORES:-4}" --allow-plain-http --retired-grace 2m "${@:3}"
}

# NUMBER BUILD. The same with every size scaled down: for indexing the year, and for hunts with nothing landing.
step_year_node() {
    local factor=$((true_year_gb / gigabytes)) finished_before=1970-01-01T00:00:00Z
    step_node "$@" --scale-down $((factor < 700000 ? factor : 700000))
}

# BUILD
step_index() {
    local source
    step_await "$1"
    for source in "${sources[@]}"; do "$kit/$1/spoor" source add "$source" "s3://logs/$source"; done
    "$kit/$1/spoor" status --wait >/dev/null
    step_await "$1"
    # A segment is routed only once it is 10 s old.
    sleep 12
    # 3 says that some rules were refused, as a few of Sigma's are.
    "$kit/$1/spoor" rule add "$kit/rules" >/dev/null 2>&1 || [ $? = 3 ]
    step_await "$1"
}

# BUILD. Returns once all nodes have joined and owe no work, and prints the index's shape and the leader.
step_await() {
    local is_settled='
import json, sys
status = json.loads(sys.stdin.read() or sys.exit(1))
if len(status["nodes"]) != int(sys.argv[1]) or status["files_pending"] or status["merge_debt"]["segments"]:
    sys.exit(1)
leaders = [node["address"] for node in status["nodes"] if node["leader"]]
print({name: status[name] for name in ["files_indexed", "segments", "routers"]}, "led by", *leaders)'
    for _ in {1..180}; do
        if python3 -c "$is_settled" ${#nodes[@]} < <("$kit/$1/spoor" status --json 2>/dev/null); then return; fi
        sleep 1
    done
    "$kit/$1/spoor" status
    return 1
}

# BUILD RUN SECONDS FILES_PER_SECOND THIS_HOST:PORT [OPTION...]
step_land() {
    AWS_ENDPOINT_URL=http://${stores[$2 % ${#stores[@]}]} load "$2" "$3" --warm-up $warm_up_seconds \
        --hunts-per-second 0 --land "s3://live-$1" --files-per-second "$4" --webhook "$5" "${@:6}"
}

# RUN SECONDS [OPTION...]. First-time hunts, alone.
step_hunt() {
    load "$1" "$2" "${corpus[@]}" --new-share 1 --stores "http://${store_list//,/,http://}" "${@:3}"
}

# RUN SECONDS [OPTION...]. The same beside two scans of half the logs, and a sweep.
step_peak() {
    step_hunt "$@" --warm-up $warm_up_seconds --scans 2 --scan-days 182 --sweeps 1
}

# NUMBER BUILD [OPTION...]. A node of the large estate. Each third of the list is a zone.
step_estate_node() {
    step_node "$@" --zone "zone-$(($1 * 3 / ${#nodes[@]}))"
}

# NUMBER BUILD. The same for indexing its three years, so far scaled down that each block is a finished segment.
step_estate_year_node() {
    local segment_bytes=$((gigabytes * 1000000000 / estate_segments)) true_segment_bytes=$((2800 << 30))
    step_estate_node "$@" --block-bytes $((segment_bytes * 16 / 17)) --segment-bytes $((true_segment_bytes * 4 / 5)) \
        --scale-down $((true_segment_bytes * 20 / 21 / segment_bytes))
}

# Prints a feed. Its addresses are moved to where the logs have none, or they would raise thousands of alerts a second.
step_estate_feed() {
    python3 "$(dirname "$0")/../watched-lists/measure.py" feed "$estate_indicators" |
        awk -F. -v OFS=. '/,(ip|cidr),/ { $1 = 200 + $1 % 16 } 1'
}

# BUILD THIS_HOST:PORT FEED. Adds the sources that files will land in, and watches the feed.
step_estate_prepare() {
    "$kit/$1/spoor" list add feed "$3" --watch &
    step_estate_land "$1" 99 1 1 "$2"
    wait $!
}

# As `land`, in all those sources and with a notification for each file.
step_estate_land() {
    step_land "$@" --accounts "$estate_accounts" --notify --file-size "${FILE_SIZE:-10MB}" --status-every 3600
}

# RUN SECONDS HUNTS_PER_SECOND BURST [OPTION...]. Hunts with a token of their own, four fifths of them first-time.
step_estate_hunt() {
    local token
    token=$(api tokens --json "{\"name\":\"run-$1\",\"role\":\"analyst\"}" |
        python3 -c 'import json, sys; print(json.load(sys.stdin)["token"])')
    SPOOR_TOKEN=$token load "$1" "$2" "${corpus[@]}" --warm-up $warm_up_seconds --new-share 0.8 --status-every 5 \
        --hunts-per-second "$3" --burst "$4" --stores "http://${store_list//,/,http://}" "${@:5}"
}

api() {
    curl --silent --show-error --fail-with-body --oauth2-bearer "$secret" "$SPOOR_SERVER/api/v1/$1" "${@:2}"
}

load() {
    "$kit/spoor-lab" load --servers "http://${node_list//,/,http://}" --run "$1" --seconds "$2" "${@:3}"
}

if [ "$step" != configure ]; then
    declare store_list node_list gigabytes seed variety made_at secret
    # shellcheck source=/dev/null
    . "$kit/settings"
    IFS=, read -ra stores <<<"$store_list"
    IFS=, read -ra nodes <<<"$node_list"
    sources=(sysmon cloudtrail zeek okta endpoint flow firewall web syslog dns dhcp)
    corpus=(--size "${gigabytes}GB" --seed "$seed" --variety "$variety" --compression gzip:3 "${sources[@]/#/--source=}")
    export AWS_ACCESS_KEY_ID=any AWS_SECRET_ACCESS_KEY=any AWS_REGION=us-east-1 NO_PROXY='*' no_proxy='*'
    export SPOOR_CLUSTER_KEY=key-$secret SPOOR_TOKEN=$secret SPOOR_SERVER=http://${nodes[0]}
fi
"step_${step//-/_}" "$@"
