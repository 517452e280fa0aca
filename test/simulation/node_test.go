package simulation

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/cluster/catalog/past"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/storage/replica"
	"bulkhead/internal/storage/shard"
)

// A shard's log stands in for Raft: whoever has applied all of it may append.
type logEntry struct {
	command []byte
	// result is what the first replica made of it. Every other, and every replay, must agree.
	result string
}

type loadPart struct {
	load  shard.LoadID
	shard int
}

type indexVersion struct {
	prefix  string
	version mvcc.Timestamp
}

// node has a replica of every shard, which lags until something makes it catch up.
type node struct {
	disk    *vfs.MemFS
	machine *shard.Machine
	applied [shards]int
}

func stagedPath(_ int, f replica.File) string { return fmt.Sprintf("staged-%x", f.Hash) }

func (n *node) open(disk *vfs.MemFS) (err error) {
	options := mvcc.StoreOptions(0)
	options.FS, n.disk = disk, disk
	n.machine, err = shard.Open(shard.Config{Options: options, FilePath: stagedPath})
	return err
}

// keep stores a staged file durably.
func (n *node) keep(f replica.File, content []byte) error {
	file, err := n.disk.Create(stagedPath(0, f), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	dir, err := n.disk.OpenDir("")
	if err != nil {
		return err
	}
	_, err = file.Write(bytes.Clone(content))
	return errors.Join(err, file.Sync(), file.Close(), dir.Sync(), dir.Close())
}

// applyTo brings a replica up to an index of its log, and returns the last result.
func (a *actor) applyTo(n *node, id, index int) (result shard.Result) {
	for ; n.applied[id] < index; n.applied[id]++ {
		entry := &a.logs[id][n.applied[id]]
		results, err := n.machine.Apply(id, []replica.Entry{{Index: uint64(n.applied[id] + 1), Command: entry.command}})
		a.must(err)
		result = results[0].(shard.Result)
		if got := fmt.Sprint(result.Err, result.Outcome); entry.result == "" {
			entry.result = got
		} else if got != entry.result {
			a.fail("replicas differ: entry %d of shard %d gave %q, and now %q", n.applied[id]+1, id, entry.result, got)
		}
	}
	return result
}

func (a *actor) catchUp(n *node, id int) { a.applyTo(n, id, len(a.logs[id])) }

func (a *actor) appendToLog(leader *node, id int, command shard.Command) shard.Result {
	a.logs[id] = append(a.logs[id], logEntry{command: command.Encode()})
	result := a.applyTo(leader, id, len(a.logs[id]))
	if d := command.Decide; d != nil && result.Outcome.Commit != 0 {
		a.transactions[d.Start].committed = result.Outcome.Commit
	}
	if won := result.Load; won != nil {
		part := loadPart{won.ID(), id}
		if first, known := a.prepares[part]; known && !slices.Equal(first, won.Files) {
			a.fail("published is not verified: the files of job %d on shard %d changed after their prepare", won.Job, id)
		}
		a.prepares[part] = won.Files
	}
	return result
}

// crash loses all that the node has not synced, and replays the logs. How much that is
// depends on Pebble's background work, so the replay ends where the node had been.
func (a *actor) crash(n *node) {
	a.count("replica crashed")
	survivor := n.disk.CrashClone(vfs.CrashCloneCfg{})
	a.must(n.machine.Close())
	a.must(n.open(survivor))
	for id, reached := range n.applied {
		applied, err := n.machine.Applied(id)
		a.must(err)
		n.applied[id] = int(applied)
		a.applyTo(n, id, reached)
	}
}

// rewriteRuns turns one in so many of a node's runs into plain entries, and merges
// most of the others that have settled. No other node does at that time.
func (a *actor) rewriteRuns(n *node, oneIn uint64) {
	salt := a.rand.Uint64()
	a.must(n.machine.RewriteRuns(a.ctx, func(stack shard.Stack) (picked shard.Rewrites) {
		for i, run := range slices.Concat(stack.Settled, stack.Recent) {
			if run.Erased > 0 && run.Erased < run.Entries {
				a.count("run with a rewritten page")
			}
			if !run.Version().IsLoad() { // a merge made it
				a.merged[indexVersion{string(run.Prefix()), run.Version()}] = true
			}
			if lot := xxh3.HashSeed(run.First, salt); lot%oneIn == 0 {
				a.count("run unpacked")
				picked.Unpack = append(picked.Unpack, run)
			} else if i < len(stack.Settled) && lot%5 > 0 {
				a.count("run merged")
				a.merged[indexVersion{string(run.Prefix()), run.Version()}] = true
				picked.Merge = append(picked.Merge, run)
			} else if i >= len(stack.Settled) && run.Version().IsLoad() && lot%5 > 1 && oneIn > 1 {
				a.count("recent run merged")
				a.merged[indexVersion{string(run.Prefix()), run.Version()}] = true // a later merge may take its version off
				picked.MergeRecent = append(picked.MergeRecent, run)
			}
		}
		if oneIn > 1 && salt%2 == 0 && len(stack.Lists) > 1 {
			a.count("lists merged")
			picked.MergeLists = stack.Lists
		}
		return picked
	}))
	a.must(n.machine.UniteFilters(a.ctx, 1))
	a.must(n.machine.Reclaim(a.ctx))
}

// contentOf is a replica's snapshot. Below the safe point, entries that a merge read or wrote lack
// their version, and count once: a crash may have left both. All else is as stored. Each key's newest value is listed
// once more, since replicas with the same entries could still rank them differently.
func (a *actor) contentOf(n *node, id int) (content []string) {
	garbage, err := n.machine.Garbage(id, past.SafePoints{})
	a.must(err)
	rest := a.snapshotOf(n, id)[1:]
	field := func() []byte {
		size, head := binary.Uvarint(rest)
		field := rest[head:][:size]
		rest = rest[head+int(size):]
		return field
	}
	var previous []byte
	for len(rest) > 0 {
		if stored := field(); len(stored) > 0 {
			key, version := mvcc.Decode(stored)
			if version != 0 && version < garbage.Reachable[codec.TableOf(key)] && a.merged[indexVersion{string(key[:codec.PrefixLen]), version}] {
				stored = mvcc.Bare(key)
			}
			value := field()
			if content = append(content, fmt.Sprintf("%x=%x", stored, value)); !bytes.Equal(key, previous) {
				content = append(content, fmt.Sprintf("newest of %x=%x", key, value))
			}
			previous = key
		}
	}
	slices.Sort(content) // a version that was taken off no longer says where its entry stands among those of its key
	return slices.Compact(content)
}

func (a *actor) snapshotOf(n *node, id int) []byte {
	a.catchUp(n, id)
	snapshot, err := n.machine.Snapshot(id)
	a.must(err)
	var content bytes.Buffer
	a.must(errors.Join(snapshot.Write(&content), snapshot.Close()))
	return content.Bytes()
}

// rebuild replaces a replica with the other's snapshot, under whoever is using it.
func (a *actor) rebuild(n *node, id int) {
	if len(a.logs[id]) == 0 {
		return
	}
	a.count("replica rebuilt")
	other := a.nodes[(slices.Index(a.nodes, n)+1)%len(a.nodes)]
	incoming, err := n.machine.Receive(id, uint64(len(a.logs[id])), bytes.NewReader(a.snapshotOf(other, id)))
	a.must(err)
	a.must(errors.Join(incoming.Install(), incoming.Close()))
	n.applied[id] = len(a.logs[id])
}

func (a *actor) breakNode() {
	if n := pick(a.rand, a.nodes...); a.chance(0.6) {
		a.crash(n)
	} else {
		a.rebuild(n, a.rand.IntN(shards))
	}
}
