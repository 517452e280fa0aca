# Sourced by the scripts beside it. It starts a cluster in a new folder with the given flags, and times statements on it.
set -euo pipefail
bulkhead=$(realpath "$(dirname "${BASH_SOURCE[0]}")/../../bin/bulkhead") work=$(mktemp -d)
cd "$work"
trap '"$bulkhead" down --dir cluster >/dev/null; rm -rf "$work"' EXIT
"$bulkhead" up --dir cluster --file-root . "$@" >/dev/null
pids=$(grep -oE '"pid": *[0-9]+' cluster/cluster.json | grep -oE '[0-9]+')
sql() { "$bulkhead" sql --dir cluster "$@" </dev/null; }
ticks() { for pid in $pids; do cat "/proc/$pid/stat"; done | awk '{ sum += $14 + $15 } END { print sum }'; }

# settle waits for the merges that earlier jobs have left, for 20 seconds at most.
settle() {
	local before
	for _ in $(seq 10); do
		before=$(ticks)
		sleep 2
		(($(ticks) - before > 30)) || return 0
	done
}

# timed prints a name, a statement's seconds, and the CPU seconds of all members meanwhile.
timed() {
	local began before
	settle
	began=$EPOCHREALTIME before=$(ticks)
	sql "$2" >/dev/null
	awk "BEGIN { printf \"$1 %.2f s, %.2f CPU s\n\", $EPOCHREALTIME - $began, ($(ticks) - $before) / $(getconf CLK_TCK) }"
}

# first_night makes bench.shipments of the files in the folder night, which it then deletes.
first_night() {
	sync --file-system night
	"$bulkhead" bench run "file://$work/night/*.csv" --sums night.sums --dir cluster "$@" 2>&1 >/dev/null </dev/null |
		sed -nE 's/^([AC]) .* in ([0-9.]+) s, ([0-9.]+) CPU.*/\1 \2 s, \3 CPU s/p' | sed 's/^A/import/; s/^C/index/'
	rm -r night
}

first_id() { sql "SELECT MIN(id) FROM bench.shipments" | grep -oE '[0-9]+'; }
sums="SELECT CONCAT_WS(':', 'sums', COUNT(*), SUM(id), SUM(CAST(charge AS DECIMAL(18,2))), COUNT(note), SUM(CHAR_LENGTH(note))) AS s FROM"
found() { grep -oE 'sums:[0-9:.]+'; }
peak_memory() { for pid in $pids; do grep VmHWM "/proc/$pid/status"; done | sort -k2 -n | tail -n 1; }
