#!/usr/bin/env bash
# Loads 100 nights, and times incremental backups, the restore of their chain, and undoing the last night and an old one's DELETE.
# Usage: nights.sh ROWS_OF_A_NIGHT [FLAGS OF `bulkhead up`]. SHAPE is that of `bench data`.
rows=$1 shape=${SHAPE:-standard}
source "$(dirname "$0")/cluster.sh" "${@:2}"
make_night() { "$bulkhead" bench data night --rows "$rows" --files $((rows / 10000)) --night "$1" --shape "$shape" >night.sums; }
load="IMPORT INTO bench.shipments FROM 'file://night/*.csv'"
last_job() { sql "SHOW IMPORT JOBS WHERE kind = '$1' ORDER BY job_id DESC" | grep -m1 -oE '^[| ]*[0-9]+' | tr -d '| '; }
back_up() {
	local before
	before=$(du -sk backup | cut -f1)
	timed "$1" "BACKUP DATABASE bench TO 'file://backup'" | sed "s/\$/, /" | tr -d '\n'
	echo "$(($(du -sk backup | cut -f1) - before)) KiB"
}

make_night 1
first_night --shape "$shape" >/dev/null
for night in $(seq 2 99); do
	make_night "$night"
	sql "$load" >/dev/null
	rm -r night
done
first=$(first_id)
mkdir backup
back_up full-backup
back_up incremental-of-nothing
sql "UPDATE bench.shipments SET note = 'changed' WHERE id IN ($(seq -s, "$first" $((rows / 10)) $((first + 99 * rows - 1))))" >/dev/null
back_up incremental-of-990-rows
before=$(sql "$sums bench.shipments" | found)
make_night 100
timed import-night "$load"
back_up incremental-of-a-night
want=$(sql "$sums bench.shipments" | found)
timed undo-night "UNDO IMPORT JOB $(last_job import)"
[ "$(sql "$sums bench.shipments" | found)" = "$before" ]
timed delete-night "DELETE FROM bench.shipments WHERE id < $((first + rows))"
timed undo-delete "UNDO IMPORT JOB $(last_job delete)"
[ "$(sql "$sums bench.shipments" | found)" = "$before" ]
timed restore-full "RESTORE DATABASE bench AS first FROM 'file://backup' WITH backup = 1"
timed restore-chain "RESTORE DATABASE bench AS restored FROM 'file://backup'"
[ "$(sql "$sums restored.shipments" | found)" = "$want" ]
peak_memory
