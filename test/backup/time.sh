#!/usr/bin/env bash
# Times a night's import, backup, restore and exports on three nodes, and checks their sums.
# Usage: time.sh ROWS [FLAGS OF `bulkhead up`]. It needs about 450 bytes a row in TMPDIR, or 300 with FORMATS="csv parquet".
# If duckdb is on the PATH, it sums the exports.
rows=$1
source "$(dirname "$0")/cluster.sh" "${@:2}"
"$bulkhead" bench data night --rows "$rows" --files $((rows / 2500)) >night.sums
first_night
want=$(sql "$sums bench.shipments" | found)
timed backup "BACKUP DATABASE bench TO 'file://backup'"
du -sh backup
for format in ${FORMATS:-csv jsonl parquet}; do
	timed "export-$format" "EXPORT INTO 'file://$format' FROM TABLE bench.shipments WITH format = '$format'"
	du -sh "$format"
	! command -v duckdb >/dev/null || [ "$(duckdb -list -c "$sums '$format/*.$format'" | found)" = "$want" ]
	rm -r "$format"
done
timed restore "RESTORE DATABASE bench AS restored FROM 'file://backup'"
[ "$(sql "$sums restored.shipments" | found)" = "$want" ]
"$bulkhead" check --dir cluster restored.shipments >/dev/null
peak_memory
