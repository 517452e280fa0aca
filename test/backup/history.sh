#!/usr/bin/env bash
# Measures what kept versions cost: it updates skewed rows of a table with an index, and then weighs and scans it.
# Usage: history.sh RETENTION_SECONDS UPDATES [FLAGS OF `bulkhead up`].
retention=$1 updates=$2
source "$(dirname "$0")/cluster.sh" "${@:3}"
rows=1000000
"$bulkhead" bench data night --rows $rows --files 100 >night.sums
first_night >/dev/null
first=$(first_id)
sql "SET GLOBAL version_retention_seconds = $retention" >/dev/null
weigh() { echo "$1 $(du -sm cluster/node-1/store/data | cut -f1) MiB a replica"; }
read_all() {
	timed "$1-10-scans" "SELECT $(for _ in $(seq 10); do printf '(SELECT SUM(charge) FROM bench.shipments), '; done) 0"
	timed "$1-hottest-rows" "SELECT $(for id in $(seq "$first" $((first + 199))); do printf '(SELECT charge FROM bench.shipments WHERE id = %d), ' "$id"; done) 0"
}
settle
weigh before
read_all before

# Ids follow Zipf's law: half of all draws are among the first thousand. Each statement draws 200.
awk -v first="$first" -v rows=$rows -v statements=$((updates / 200)) 'BEGIN {
	srand(1)
	for (s = 0; s < statements; s++) {
		ids = ""
		for (i = 0; i < 200; i++) ids = ids (i ? "," : "") sprintf("%.0f", first - 1 + int(exp(rand() * log(rows))))
		print "UPDATE bench.shipments SET charge = charge + 1, shipped_at = shipped_at + INTERVAL 1 SECOND WHERE id IN (" ids ");"
	}
}' >updates.sql
before=$(ticks)
xargs -d "\n" -a updates.sql "$bulkhead" sql --dir cluster </dev/null >/dev/null
sleep 10
settle
echo "updates $((($(ticks) - before) / $(getconf CLK_TCK))) CPU s, $(awk -F'[(,)]' '{ delete seen; for (i = 3; i < NF; i++) n += !seen[$i]++ } END { print n }' updates.sql) rows"
weigh after
read_all after
