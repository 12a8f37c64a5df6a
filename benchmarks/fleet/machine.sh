#!/usr/bin/env bash
# Does one machine's part of a benchmark on several machines. Run each command on all of them at the same time, in the
# repository's root. benchmarks/README.md describes the commands and the variables.
set -euo pipefail

: "${HOST:?}" "${SERVERS:?}" "${GENERATORS:?}" "${DATA_DIRECTORY:?}" "${RESULT_DIRECTORY:?}" "${CERTS_DIRECTORY:?}"
: "${ZEPHYR:=bin/zephyr}" "${FLEET:=bin/fleet}" "${WORKLOAD:=workloads/main.json}" "${LISTEN_HOST:=0.0.0.0}"
: "${LAYOUT:=colocated+witness colocated+witness colocated+witness}" "${KEY_SCALE:=0.25}" "${LEAD_SECONDS:=15}"
: "${STORE_FLAGS:=}" "${CACHE_FLAGS:=}" "${WITNESS_FLAGS:=}" "${COLOCATED_FLAGS:=}" "${FAULTS:=}" "${WAIT_SECONDS:=180}"
read -ra servers <<<"$SERVERS"
read -ra generators <<<"$GENERATORS"
read -ra layout <<<"$LAYOUT"
cell_size=${#layout[@]}
cell_count=$((${#servers[@]} / cell_size))
mkdir -p "$DATA_DIRECTORY" "$RESULT_DIRECTORY"

# find_index prints the index of HOST among its arguments, or -1.
find_index() {
  local hosts=("$@") index
  for index in "${!hosts[@]}"; do
    [[ ${hosts[index]} != "$HOST" ]] || { echo "$index"; return; }
  done
  echo -1
}
server_index=$(find_index "${servers[@]}")
generator_index=$(find_index "${generators[@]}")
cell=$((server_index / cell_size + 1))
roles=""
((server_index < 0)) || roles=${layout[server_index % cell_size]}

# list_addresses CELL PATTERN PORT [COUNT] joins the addresses of the cell's first machines whose roles match PATTERN.
list_addresses() {
  local index
  for index in "${!layout[@]}"; do
    [[ ! ${layout[index]} =~ $2 ]] || echo "${servers[($1 - 1) * cell_size + index]}:$3"
  done | sed -n "1,${4:-$cell_size}p" | paste -sd,
}
list_founders() { list_addresses "$1" 'store|colocated' 7411 3; }
# Each machine has the caches of one cell as its endpoints.
IFS=, read -ra endpoints <<<"$(list_addresses $(((server_index + generator_index + 1) % cell_count + 1)) 'cache|colocated' 7400)"
connection=(--certs-dir "$CERTS_DIRECTORY" --endpoint "${endpoints[0]}")
bench=("$ZEPHYR" bench --workload "$WORKLOAD" --key-scale "$KEY_SCALE" --certs-dir "$CERTS_DIRECTORY" "${endpoints[@]/#/--endpoint=}")

# start_process NAME COMMAND... does nothing if the process was started and not killed since.
start_process() {
  local name=$1 pid_file=$DATA_DIRECTORY/$1.pid
  shift
  [[ ! -e $pid_file ]] || return 0
  "$@" >>"$RESULT_DIRECTORY/$name.log" 2>&1 &
  echo $! >"$pid_file"
}

# start_node ROLE PORT FLAG...
start_node() {
  local role=$1 port=$2 join
  shift 2
  join=$(list_founders "$cell")
  ((cell == 1)) || join+=,$(list_founders 1)
  start_process "$role" "$ZEPHYR" "$role" --name "$role-$HOST" --machine "$HOST" --zone "zone-$((server_index % 3))" --cell "$cell" \
    --listen "$LISTEN_HOST:$((port + 1))" --advertise "$HOST:$((port + 1))" --http-listen "$LISTEN_HOST:$port" \
    --certs-dir "$CERTS_DIRECTORY" --join "$join" "$@"
}

# shellcheck disable=SC2086 # The variables with flags are split on purpose.
start_nodes() {
  local role echo_peers=""
  ((generator_index < 0)) || echo_peers=$(printf '%s:7440\n' "${servers[@]}" | paste -sd,)
  start_process monitor "$FLEET" monitor --listen "$LISTEN_HOST:7440" --peers "$echo_peers" --roles "${roles:-generator}" \
    --echo-rate $((1 + 50 * ${#servers[@]} / ${#generators[@]})) --output "$RESULT_DIRECTORY/samples.jsonl"
  for role in ${roles//+/ }; do
    case $role in
    store) start_node store 7410 --data-dir "$DATA_DIRECTORY/store" $STORE_FLAGS ;;
    colocated)
      start_node store 7410 --data-dir "$DATA_DIRECTORY/store" --cache-name "cache-$HOST" --cache-listen "$LISTEN_HOST:7401" \
        --cache-advertise "$HOST:7401" --cache-http-listen "$LISTEN_HOST:7400" $STORE_FLAGS $COLOCATED_FLAGS
      ;;
    witness) start_node witness 7420 --data-dir "$DATA_DIRECTORY/witness" $WITNESS_FLAGS ;;
    cache) start_node cache 7400 $CACHE_FLAGS ;;
    *) echo "LAYOUT has the unknown role $role" >&2 && exit 2 ;;
    esac
  done
}

# signal_processes SIGNAL PATTERN signals the processes that start_process has started, and whose names match PATTERN.
signal_processes() {
  local pid_file
  for pid_file in "$DATA_DIRECTORY"/*.pid; do
    [[ -e $pid_file && ${pid_file##*/} =~ $2 ]] || continue
    kill "-$1" "$(<"$pid_file")" 2>/dev/null || true
    [[ $1 != KILL ]] || rm "$pid_file"
  done
}

sleep_until() { until ((EPOCHSECONDS >= $1)); do sleep 0.1; done; }

# inject_faults START carries out the entries SECOND:HOSTS:ROLES:ACTION of FAULTS that concern this machine.
inject_faults() {
  local fault second hosts role_pattern action
  for fault in $FAULTS; do
    IFS=: read -r second hosts role_pattern action <<<"$fault"
    [[ $HOST =~ ^($hosts)$ ]] || continue
    sleep_until $(($1 + second))
    if [[ $action == start ]]; then start_nodes; else signal_processes "$action" "$role_pattern"; fi
  done
}

# record_phase NAME START notes that this machine has finished a phase that it began at the Unix time START.
record_phase() { echo "$1 $2 $EPOCHREALTIME" >>"$RESULT_DIRECTORY/phases.txt"; }

# wait_until COMMAND... repeats the command for up to WAIT_SECONDS.
wait_until() {
  local deadline=$((SECONDS + WAIT_SECONDS))
  until "$@" 2>"$RESULT_DIRECTORY/last-error.txt"; do
    ((SECONDS < deadline)) || { cat "$RESULT_DIRECTORY/last-error.txt" >&2 && exit 1; }
    sleep 0.5
  done
}

# agree_on_time NAME DELAY prints the Unix time DELAY seconds after generator 0 could first write to the cluster.
agree_on_time() {
  local key=zephyr-fleet/$1
  write_time() { # A put that has timed out may have been applied, and read by others.
    "$ZEPHYR" put "$key" --size $((EPOCHSECONDS + $1)) --if-absent "${connection[@]}" >/dev/null || "$ZEPHYR" get "$key" "${connection[@]}" >/dev/null
  }
  ((generator_index != 0)) || wait_until write_time "$2"
  wait_until "$ZEPHYR" get "$key" --json "${connection[@]}" | sed -nE 's/.*"size": *"?([0-9]+).*/\1/p'
}

# The machines without a store generate the imported keys, or all if there is none. A slow one then delays only its share.
importers=()
for index in "${!layout[@]}"; do [[ ${layout[index]} =~ store|colocated ]] || importers+=("$index"); done
((${#importers[@]} > 0)) || importers=("${!layout[@]}")

create_cell() {
  local join=()
  ((cell == 1)) || join=(--join "$(list_founders 1)")
  wait_until "$ZEPHYR" init --certs-dir "$CERTS_DIRECTORY" --stores "$(list_founders "$cell")" "${join[@]}"
}

# import_share INDEX FLAG... imports the share with INDEX of the cell's keys.
import_share() {
  local index=$(((cell - 1) * ${#importers[@]} + $1))
  shift
  has_all_caches() { (($("$ZEPHYR" status "${connection[@]}" | grep -c '^ *cache-') >= $(tr ' +' '\n' <<<"$LAYOUT" | grep -cE 'cache|colocated') * cell_count)); }
  wait_until has_all_caches
  record_phase start "$command_start"
  local import_start=$EPOCHREALTIME
  "${bench[@]}" --preload-only --import --settle-timeout 10s --generator-count $((cell_count * ${#importers[@]})) --generator-index "$index" "$@"
  record_phase preload "$import_start"
}

preload_cells() {
  local index
  ((server_index < 0 || server_index % cell_size > 0)) || create_cell
  for index in "${!importers[@]}"; do
    ((server_index < 0 || server_index % cell_size != importers[index])) || import_share "$index" "$@"
  done
  for ((index = 0; generator_index == 0 && index < cell_count * ${#importers[@]}; index++)); do
    wait_until "$ZEPHYR" get "zephyr-bench/preload/$index" "${connection[@]}" >/dev/null
  done
}

# fetch_from_nodes PATH SUFFIX saves the response of each local node.
fetch_from_nodes() {
  local port
  for port in 7400 7410 7420; do
    curl -sf --max-time 12 --cacert "$CERTS_DIRECTORY/ca.crt" --cert "$CERTS_DIRECTORY/admin.crt" --key "$CERTS_DIRECTORY/admin.key" \
      --output "$RESULT_DIRECTORY/$port-$2" "https://$HOST:$port$1" &
  done
  wait
}

# observe_nodes NAME START SECONDS saves the metrics of the local nodes, and without faults a CPU profile in the first cell.
observe_nodes() {
  sleep_until "$2"
  fetch_from_nodes /metrics "$1-before.metrics"
  ((cell > 1)) || [[ -n $FAULTS ]] || fetch_from_nodes "/debug/pprof/profile?seconds=$(($3 < 10 ? $3 - 1 : 9))" "$1.pprof"
  sleep_until $(($2 + $3))
  fetch_from_nodes /metrics "$1-after.metrics"
}

# run_load NAME WARMUP_SECONDS SECONDS FLAG...
run_load() {
  local name=$1 warmup=$2 duration=$3 start
  shift 3
  start=$(agree_on_time "$name" "$LEAD_SECONDS")
  if ((generator_index < 0)); then
    observe_nodes "$name" $((start + warmup)) "$duration" &
    local observer=$!
    inject_faults $((start + warmup))
    wait "$observer"
    return
  fi
  echo "$((start + warmup)) $((start + warmup + duration))" >"$RESULT_DIRECTORY/$name.interval"
  [[ ! -e $RESULT_DIRECTORY/weight.txt ]] || set -- --generator-weight "$(<"$RESULT_DIRECTORY/weight.txt")" "$@"
  local bench_start=$EPOCHREALTIME
  "${bench[@]}" --skip-preload --limits loaded-fleet --warmup "${warmup}s" --duration "${duration}s" --start-at "$start" \
    --generator-count ${#generators[@]} --generator-index "$generator_index" --result "$RESULT_DIRECTORY/$name.json.gz" "$@" \
    >/dev/null 2>"$RESULT_DIRECTORY/$name.log" || { tail -n 3 "$RESULT_DIRECTORY/$name.log" >&2 && exit 1; }
  record_phase "$name" "$bench_start"
  ((generator_index > 0)) || "$ZEPHYR" status --events "${connection[@]}" >"$RESULT_DIRECTORY/$name.status"
}

# balance_generators NAME sets the weights of later runs from the steal during the run NAME.
balance_generators() {
  local prefix=zephyr-fleet/$1-capacity/ capacity total
  ((generator_index >= 0)) || return 0
  capacity=$("$FLEET" capacity "$RESULT_DIRECTORY" "$1")
  wait_until "$ZEPHYR" put "$prefix$generator_index" --size "$capacity" "${connection[@]}" >/dev/null
  sum_capacities() {
    "$ZEPHYR" list "$prefix" "${connection[@]}" | awk -v count=${#generators[@]} '{ sum += $2 } END { if (NR < count) exit 1; print sum }'
  }
  total=$(wait_until sum_capacities)
  awk "BEGIN { print $capacity * ${#generators[@]} / $total }" >"$RESULT_DIRECTORY/weight.txt"
}

command_start=$EPOCHREALTIME
command=${1:?expected start, preload, run, balance, stop or erase}
shift
case $command in
start) start_nodes ;;
preload) preload_cells "$@" ;;
run) run_load "$@" ;;
balance) balance_generators "$@" ;;
stop) signal_processes KILL . ;;
erase) signal_processes KILL . && sleep 1 && rm -rf "$DATA_DIRECTORY/store" "$DATA_DIRECTORY/witness" ;;
*) echo "unknown command $command" >&2 && exit 2 ;;
esac
