#!/usr/bin/env bash
# Times a night's import, backup, restore and exports on three nodes, and checks their sums.
# Usage: time.sh ROWS [FLAGS OF `bulkhead up`]. It needs about 450 bytes a row in TMPDIR.
# Each line has a job, its seconds, and the CPU seconds of all members. If duckdb is on the PATH, it sums the exports.
set -euo pipefail
bulkhead=$(realpath "$(dirname "$0")/../../bin/bulkhead") rows=$1 work=$(mktemp -d)
shift
cd "$work"
trap '"$bulkhead" down --dir cluster >/dev/null; rm -rf "$work"' EXIT
"$bulkhead" bench data night --rows "$rows" --files $((rows / 2500)) >night.sums
sync --file-system night
"$bulkhead" up --dir cluster --file-root . "$@" >/dev/null
pids=$(grep -oE '"pid": *[0-9]+' cluster/cluster.json | grep -oE '[0-9]+')
sql() { "$bulkhead" sql --dir cluster "$@" </dev/null; }
ticks() { for pid in $pids; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }
timed() {
	local began=$EPOCHREALTIME before
	before=$(ticks)
	sql "$2" >/dev/null
	awk "BEGIN { printf \"$1 %.2f s, %.2f CPU s\n\", $EPOCHREALTIME - $began, ($(ticks) - $before) / $(getconf CLK_TCK) }"
}
sums="SELECT CONCAT_WS(':', 'sums', COUNT(*), SUM(id), SUM(CAST(charge AS DECIMAL(18,2))), COUNT(note), SUM(CHAR_LENGTH(note))) AS s FROM"
found() { grep -oE 'sums:[0-9:.]+'; }

"$bulkhead" bench run "file://$work/night/*.csv" --sums night.sums --dir cluster 2>&1 >/dev/null </dev/null |
	sed -nE 's/^([AC]) .* in ([0-9.]+) s, ([0-9.]+) CPU.*/\1 \2 s, \3 CPU s/p' | sed 's/^A/import/; s/^C/index/'
rm -r night
want=$(sql "$sums bench.shipments" | found)
timed backup "BACKUP DATABASE bench TO 'file://backup'"
du -sh backup
for format in csv jsonl parquet; do
	timed "export-$format" "EXPORT INTO 'file://$format' FROM TABLE bench.shipments WITH format = '$format'"
	du -sh $format
	! command -v duckdb >/dev/null || [ "$(duckdb -list -c "$sums '$format/*.$format'" | found)" = "$want" ]
	rm -r $format
done
timed restore "RESTORE DATABASE bench AS restored FROM 'file://backup'"
[ "$(sql "$sums restored.shipments" | found)" = "$want" ]
"$bulkhead" check --dir cluster restored.shipments >/dev/null
for pid in $pids; do grep VmHWM "/proc/$pid/status"; done | sort -k2 -n | tail -n 1
