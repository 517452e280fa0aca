// Package simulation runs the protocol's real code under seeded schedules of faults,
// and checks what happened against a plain model.
//
// # What it runs
//
// It runs the catalog's transitions, the shards' state machines, the commit protocol and verification in one process,
// under a seeded schedule of deaths, delays, lost messages and replays. Every snapshot must match a plain model, and
// once the faults stop every job must end. It judges the order by outcomes, and knows none of the queue's rules: no
// later import is lost, and no batch of new keys waits for a load. test/order asks the same of the real cluster.
//
//	go test -tags gms_pure_go ./test/simulation -v -run TestSchedules -seed 1000 -schedules 20000 -timeout 1h
//
// TestBasicThemes runs the seeds from 250000000 on, which aim only at the fence, commits and corrections, or at nothing
// in particular. TestRewrites runs those from 1000000000 on, which also have rewrites of the table. -schedules 1 -seed
// N prints a schedule's steps. The test plays etcd, Raft and the network itself, so it says nothing of those, or of old
// disks, SQL, task scheduling or races between goroutines.
//
// test/mutation lists source substitutions that each take out a guard. TestEachGuardIsNeeded, under the tag testhooks,
// requires a seed that fails without each guard of the simulated packages.
//
// # Other simulations
//
// The scheduler has a model of a night (journal/idle-ends-of-a-night.md) on 399 uneven machines, in virtual time: go
// test -tags gms_pure_go ./internal/bulk/schedule -run '^$' -bench ModelledNight -benchtime 1x. A second simulation
// runs real Raft nodes and the rules for restarts, under crashes, old and empty disks and cuts. It also moves the shard
// between nodes meanwhile. It sends no snapshots, and does not cover the metas.
//
//	go test -tags gms_pure_go ./internal/storage/replica/membership -run Simulat -schedules 40000 -timeout 1h
package simulation
