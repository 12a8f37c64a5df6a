#!/usr/bin/env bash
# Syncs a tree of files with the AWS CLI and with rclone through two gateways on one cluster, kills
# a store in the middle of each sync, and compares the results. It uses only loopback.
# It needs go, python3, aws and rclone on PATH. Usage: check-clients.sh [FILE_COUNT]
set -euo pipefail
cd "$(dirname "$0")"
file_count=${1:-10000}
work_directory=$(mktemp -d)
process_ids=()
trap 'kill "${process_ids[@]}" 2>/dev/null || true; wait; rm -rf "$work_directory"' EXIT

go build -o "$work_directory/s3gateway" .
go build -C ../.. -o "$work_directory/zephyr" ./cmd/zephyr
cd "$work_directory"

# start_server LOG COMMAND... runs COMMAND, waits for its ready line, and sets address from it.
start_server() {
  : >"$1"
  "${@:2}" >>"$1" &
  process_ids+=($!)
  until address=$(grep '^ready' "$1" | grep -o '127\.0\.0\.1:[0-9]*'); do
    kill -0 $!
    sleep 0.1
  done
}

count_blobs() { find objects -type f 2>/dev/null | wc -l || true; }

# get_node_field NAME FIELD prints a field of cluster.json, a list as one element per line.
get_node_field() {
  python3 -c 'import json, sys
nodes = json.load(open("cluster/cluster.json"))["nodes"]
value = next(node for node in nodes if node["name"] == sys.argv[1])[sys.argv[2]]
print(*(value if isinstance(value, list) else [value]), sep="\n")' "$1" "$2"
}

# sync_with_fault COMMAND... runs COMMAND, and kills the store that leads the most ranges when half
# of the files are stored. The store is restarted after COMMAND has finished.
sync_with_fault() {
  local threshold=$(($(count_blobs) + file_count / 2)) start_seconds=$SECONDS sync_id store restart_command
  "$@" &
  sync_id=$!
  while (($(count_blobs) < threshold)); do
    kill -0 "$sync_id"
    sleep 0.1
  done
  store=$(./zephyr ranges --endpoint "$endpoint" --json | python3 -c 'import json, statistics, sys
print(statistics.mode(item["leader"] for item in json.load(sys.stdin)["ranges"]))')
  kill -KILL "${restarted_ids[$store]:-$(get_node_field "$store" pid)}"
  kill -0 "$sync_id"
  wait "$sync_id"
  echo "$1 synced $file_count files in $((SECONDS - start_seconds)) s; $store was killed midway"
  mapfile -t restart_command < <(get_node_field "$store" command)
  "${restart_command[@]}" 2>>restarted.log &
  process_ids+=($!)
  restarted_ids[$store]=$!
  until ./zephyr verify --endpoint "$endpoint" >/dev/null 2>&1; do
    kill -0 "${restarted_ids[$store]}"
    sleep 1
  done
}
declare -A restarted_ids

python3 - "$file_count" <<'PYTHON'
import pathlib, random, sys
names = ["plain", "with space", "été ü", "日本語 ファイル", "файл", "a+b=c&d%20e", "🌬 wind", "..dots.."]
for index in range(int(sys.argv[1])):
    path = pathlib.Path("tree", f"{random.choice(names)} {index % 7}", f"{random.choice(names)} {index}.bin")
    path.parent.mkdir(parents=True, exist_ok=True)
    # One file in 2,500 is large enough for a multipart upload.
    path.write_bytes(random.randbytes(20 << 20 if index % 2500 == 0 else 0 if index % 100 == 1 else random.randrange(8192)))
PYTHON

export S3GATEWAY_ACCESS_KEY=check S3GATEWAY_SECRET_KEY=$RANDOM$RANDOM$RANDOM
start_server dev.log ./zephyr dev --dir cluster --port 0
endpoint=$address
for gateway in first second; do
  start_server "$gateway.log" ./s3gateway --endpoint "$endpoint" --dir objects --listen 127.0.0.1:0 --retention 0
  declare "${gateway}_url=http://$address"
  printf '%s\n' "[$gateway]" "type = s3" "provider = Other" "endpoint = http://$address" "region = us-east-1" \
    "access_key_id = $S3GATEWAY_ACCESS_KEY" "secret_access_key = $S3GATEWAY_SECRET_KEY" >>rclone.conf
done

# The clients read no other configuration, and never retry, so any failed request fails the check.
unset "${!AWS_@}" "${!RCLONE_@}"
export AWS_ACCESS_KEY_ID=$S3GATEWAY_ACCESS_KEY AWS_SECRET_ACCESS_KEY=$S3GATEWAY_SECRET_KEY AWS_DEFAULT_REGION=us-east-1 \
  AWS_EC2_METADATA_DISABLED=true AWS_CONFIG_FILE=/dev/null AWS_SHARED_CREDENTIALS_FILE=/dev/null AWS_MAX_ATTEMPTS=1 \
  RCLONE_CONFIG=$PWD/rclone.conf RCLONE_RETRIES=1 RCLONE_LOW_LEVEL_RETRIES=1 RCLONE_S3_UPLOAD_CUTOFF=8Mi

aws --endpoint-url "$first_url" s3 mb s3://by-aws
sync_with_fault aws --endpoint-url "$first_url" s3 sync --only-show-errors tree s3://by-aws
rclone check --download tree second:by-aws

rclone mkdir second:by-rclone
sync_with_fault rclone sync --transfers 16 tree second:by-rclone
rclone check tree first:by-rclone
aws --endpoint-url "$first_url" s3 sync --only-show-errors s3://by-rclone downloaded
diff --recursive tree downloaded

for index in {1..20}; do
  echo "version $index" >expected
  rclone copyto expected "first:by-aws/fresh/é $index"
  rclone lsf second:by-aws/fresh | grep --line-regexp "é $index" >/dev/null
  rclone cat "second:by-aws/fresh/é $index" | cmp - expected
done
echo "20 writes through one gateway were at once listed and read through the other"

aws --endpoint-url "$second_url" s3 cp --only-show-errors --recursive --exclude '*' --include '* 0.bin' s3://by-aws s3://by-rclone
rclone check --download --include '* 0.bin' tree first:by-rclone
rclone purge first:by-aws
rclone purge second:by-rclone
for _ in {1..60}; do (($(count_blobs) == 0)) || sleep 1; done # The collectors run in the background.
(($(count_blobs) == 0))
echo "passed: no difference, and no bytes are left after deleting both buckets"
