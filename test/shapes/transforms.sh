#!/usr/bin/env bash
# Times imports of one night with several SET and WHERE clauses, on three local nodes. It needs Linux and jq.
# For each it prints the least wall time and the least processor time of all members, over the rounds.
# Usage, after make build: test/shapes/transforms.sh [ROWS [FILES [ROUNDS]]]
set -euo pipefail
rows=${1:-4000000} files=${2:-160} rounds=${3:-3}
work=$(mktemp -d)
bulkhead() { "${BULKHEAD:-bin/bulkhead}" "$1" --dir "$work/cluster" "${@:2}"; }
trap 'bulkhead down >/dev/null; rm -rf "$work"' EXIT

"${BULKHEAD:-bin/bulkhead}" bench data "$work/files/night" --rows "$rows" --files "$files" >/dev/null
bulkhead up --port 0 --meta 1 --nodes 3 --memory 2GiB --file-root "$work/files" >/dev/null
bulkhead sql 'CREATE DATABASE timed' 'SET GLOBAL version_retention_seconds = 5' >/dev/null
nanoseconds() {
  for pid in $(jq '.. | .pid? // empty' "$work/cluster/cluster.json"); do cat /proc/"$pid"/task/*/schedstat; done | awk '{s += $1} END {printf "%.0f", s}'
}

from="FROM 'file://night/*.csv'"
for _ in $(seq "$rounds"); do
  while IFS='|' read -r name clauses; do
    bulkhead sql 'DROP TABLE IF EXISTS timed.t' 'CREATE TABLE timed.t (id BIGINT PRIMARY KEY, tracking_number VARCHAR(32) NOT NULL UNIQUE,
      invoice_ref VARCHAR(40), customer_id BIGINT, origin CHAR(5), destination CHAR(5), status VARCHAR(16), weight_kg DECIMAL(12,3),
      charge DECIMAL(12,2), shipped_at DATETIME, note VARCHAR(200), KEY (customer_id, shipped_at))' >/dev/null
    cpu=$(nanoseconds) began=$(date +%s%N)
    bulkhead sql "IMPORT INTO timed.t $clauses" >/dev/null
    echo "$name|$(($(date +%s%N) - began))|$(($(nanoseconds) - cpu))"
  done <<CASES
none|$from
constant|SET status = 'NEW' $from
arithmetic on a field|SET weight_kg = @weight_kg / 1000 $from
arithmetic on a column|SET charge = ROUND(charge * 1.25, 2) $from
text functions|SET invoice_ref = CONCAT('n-', LOWER(TRIM(@invoice_ref))) $from
function of few values|SET status = REVERSE(@status) $from
a date's arithmetic|SET shipped_at = shipped_at + INTERVAL 1 HOUR $from
any other function|SET invoice_ref = INSERT(@invoice_ref, 1, 1, 'X') $from
WHERE that keeps all|$from WHERE status <> 'TEST'
CASES
done | awk -F'|' -v rows="$rows" '
  !($1 in wall) {names[n++] = $1; wall[$1] = $2; cpu[$1] = $3}
  $2 < wall[$1] {wall[$1] = $2}
  $3 < cpu[$1] {cpu[$1] = $3}
  END {for (i = 0; i < n; i++) printf "%-24s %7.3f s %9.0f CPU ns a row %5.2f times\n", names[i], wall[names[i]] / 1e9, cpu[names[i]] / rows, cpu[names[i]] / cpu["none"]}'
