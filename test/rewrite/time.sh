#!/usr/bin/env bash
# Times a night's import, a backfill and some rewrites of its table on three nodes, and checks their sums.
# Usage: time.sh ROWS [FLAGS OF `bulkhead up`]. It needs about 1,000 bytes a row in TMPDIR.
rows=$1
shift
source "$(dirname "$0")/../backup/cluster.sh"
"$bulkhead" bench data night --rows "$rows" --files $((rows / 2500)) >night.sums
first_night
want=$(sql "$sums bench.shipments" | found)
rewrite() {
	timed "$1" "ALTER TABLE bench.shipments $2"
	[ "$(sql "$sums bench.shipments" | found)" = "$want" ]
}
sql "ALTER TABLE bench.shipments ADD hub CHAR(2)" >/dev/null
timed backfill "UPDATE bench.shipments SET hub = LEFT(origin, 2) WHERE hub IS NULL"
[ "$(sql "$sums bench.shipments WHERE hub = LEFT(origin, 2)" | found)" = "$want" ]
sql "ALTER TABLE bench.shipments DROP hub" >/dev/null
rewrite force "FORCE"
rewrite scale "MODIFY charge DECIMAL(14,4) NOT NULL"
rewrite key "DROP PRIMARY KEY, ADD PRIMARY KEY (customer_id, id)"
rewrite collation "CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"
"$bulkhead" check --dir cluster bench.shipments >/dev/null
peak_memory
