#!/usr/bin/env bash
# Times the same rows into two tables, by two imports and by one, on three local nodes. It needs Linux and jq.
# For each way it prints the median wall time and the median processor time of all members, over the rounds.
# Usage, after make build: test/shapes/tables.sh [ROWS [FILES [ROUNDS]]]
set -euo pipefail
rows=${1:-2000000} files=${2:-80} rounds=${3:-5}
work=$(mktemp -d)
bulkhead() { "${BULKHEAD:-bin/bulkhead}" "$1" --dir "$work/cluster" "${@:2}"; }
trap 'bulkhead down >/dev/null; rm -rf "$work"' EXIT

"${BULKHEAD:-bin/bulkhead}" bench data "$work/files/night" --rows "$rows" --files "$files" >/dev/null
bulkhead up --port 0 --meta 1 --nodes 3 --memory 2GiB --file-root "$work/files" >/dev/null
bulkhead sql 'CREATE DATABASE timed' 'SET GLOBAL version_retention_seconds = 5' >/dev/null
nanoseconds() {
  for pid in $(jq '.. | .pid? // empty' "$work/cluster/cluster.json"); do cat /proc/"$pid"/task/*/schedstat; done |
    awk '{s += $1} END {printf "%.0f", s}'
}

from="FROM 'file://night/*.csv'"
in_turn() { bulkhead sql "IMPORT INTO timed.t $from" "IMPORT INTO timed.u $from"; }
side_by_side() { bulkhead sql "IMPORT INTO timed.t $from" & bulkhead sql "IMPORT INTO timed.u $from"; wait $!; }
also_into() { bulkhead sql "IMPORT INTO timed.t $from ALSO INTO timed.u $from"; }
for _ in $(seq "$rounds"); do
  for way in ${WAYS:-in_turn side_by_side also_into}; do
    bulkhead sql 'DROP TABLE IF EXISTS timed.t, timed.u' 'CREATE TABLE timed.t (id BIGINT PRIMARY KEY,
      tracking_number VARCHAR(32) NOT NULL UNIQUE, invoice_ref VARCHAR(40), customer_id BIGINT, origin CHAR(5),
      destination CHAR(5), status VARCHAR(16), weight_kg DECIMAL(12,3), charge DECIMAL(12,2), shipped_at DATETIME,
      note VARCHAR(200), KEY (customer_id, shipped_at))' 'CREATE TABLE timed.u LIKE timed.t' >/dev/null
    cpu=$(nanoseconds) began=$(date +%s%N)
    "$way" >/dev/null
    wall=$(($(date +%s%N) - began))
    sleep 0.5 # the shards link the files after the reply
    echo "[\"$way\", $wall, $(($(nanoseconds) - cpu))]"
  done
done | jq -rs 'def median(i): map(.[i]) | sort | .[length / 2 | floor] / 1e6 | round;
  group_by(.[0])[] | "\(.[0][0]): \(median(1)) ms, and \(median(2)) ms of processor time"'
