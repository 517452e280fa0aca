// Package faults breaks real clusters while jobs and clients run, and has an
// independent checker judge what the clients saw.
//
// # Trials
//
// Package workload drives a cluster through SQL alone, history records each statement and answer, and check judges that
// record against the promises. The checker's own tests doctor sound histories and sabotage a cluster, and each must be
// caught.
//
//	go test -tags gms_pure_go ./test/faults -v -timeout 28m -run Promises -faults 272 -variants 330 -clusters 3
//	go test -tags gms_pure_go ./test/disks -v -timeout 30m -turns 28 -clusters 3
//
// A trial takes a job to one of its phases, and strikes. The fault stays until the job has ended and a migration has
// had the table. A seed fixes the fault, victim, phase, data and statements, but not the timing. -first 226 -faults 1
// -variants 0 repeats one, and -only REGEXP selects by description. -variants N sets how many more seeds strike
// corrections, swaps and other variants of the job.
//
// Those trials make their imports stage files. TestPromisesHoldForInlineImports gives each kind of fault to an import
// that comes through the shards' logs, except those that damage a job's files. test/fence and the simulation's seeds
// from 500,000,000 on strike groups of batches. A failed trial leaves its logs and history in a folder that it names.
//
//   - test/faults: kills, pauses, slow processors, crash loops; partitions, slow links, lost and repeated calls; clock
//     jumps; flipped bits; empty, old and full disks; lost majorities. Needs: user namespaces, ip, tc, nsenter. Does
//     not try: lost unsynced writes; syncs that are slow but don't hang; jobs of minutes under other faults than a
//     rolling restart; seeded trials on over six nodes.
//   - test/links: slow and cut links and starved nodes, with enough data for a rate to matter. Needs: as test/faults.
//     Does not try: seeded trials.
//   - test/disks: power loss, full and hung disks, on ext4. Needs: root, loop devices, mkfs.ext4. Does not try: torn
//     blocks, a device that ignores a flush, a missing fsync of a folder.
//
// # On other machines
//
// judge runs the same clients and checker against any cluster, while something else causes the faults. Run it on a
// machine that stays well, space the faults wider than a job lasts, and end them before --for is over. It stops after
// 75 rounds, and leaves its judge_… databases and the bucket judge.
//
//	go build -o bin/judge ./test/faults/judge
//	bin/bulkhead sql 'SET GLOBAL bulk_rate_limit = 500000' 'SET GLOBAL version_retention_seconds = 5'
//	bin/judge run --addr db1:4000,db2:4000,db3:4000 --ca certs/ca.crt --password-file certs/root.password \
//	  --s3 http://store:7070 --out histories --lanes 3 --rows 30000 --for 10m
//	bin/judge check histories --faults faults.txt
//
// The settings keep a job running and runs being rewritten. --corrections also replaces and removes rows, and needs a
// testhooks build with the hook delete-as-job set. Each line of faults.txt is a fault's start and end in Unix time, its
// kind, and one if jobs must survive it or many if they may abort: 1799150400.25 1799150402.50 power-loss one.
//
// test/fleet/lostzone.py bin/bulkhead DIR runs a season on 30 processes, loses a zone, restarts another node, and
// prints what each step cost.
package faults
