package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/base/headroom"
	"bulkhead/internal/base/wait"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/storage/damage"
	"bulkhead/internal/storage/replica"
)

// A damaged store is never patched. It serves what it can read until the other nodes are
// known to have everything. Then it is emptied, and comes back as any node with an empty disk does.

// ErrDamaged marks a failure of Open that only Condemn gets past.
var ErrDamaged = errors.New("the store is too damaged to open")

// unopened marks a failure of Open, if it comes from damage.
func unopened(err error) error {
	if pebble.IsCorruptionError(err) || fault.Is(err, fault.Corrupt) {
		return errors.Join(ErrDamaged, err)
	}
	return err
}

// errInData marks a failure of Open that came before it touched the logs or the Server.
var errInData = errors.New("open the data")

// Condemn waits until a store that Open failed on with cause is redundant, and has the next Open empty it. The process must then
// start anew. It tells waiting each reason to wait. If it has to wait and the logs are whole, it runs those, and calls serve to start the Server.
func Condemn(ctx context.Context, c Config, cause error, serve func(), waiting func(reason string)) error {
	watch, err := damage.Open(c.Dir)
	if err != nil {
		return err
	}
	peers, logsRun := hostConfig(c, watch), errors.Is(cause, errInData)
	condemn := func() error { return watch.Condemn(c.PeersIndependent(ctx)) }
	try := func() error {
		if err := replica.CheckRedundant(ctx, peers, logsRun); err != nil {
			return err
		}
		return condemn()
	}
	if err = try(); err != nil && logsRun {
		host, err := replica.OpenLogs(peers)
		if logsRun = err == nil; logsRun {
			serve()
			try = func() error {
				if err := host.CheckRedundant(ctx); err != nil {
					return err
				}
				return host.Retire(ctx, condemn)
			}
			defer func() {
				if ctx.Err() != nil {
					_ = host.Close() // the process ends, and all that counts is synced
				}
			}()
		}
	}
	for ; err != nil; err = try() {
		if waiting(err.Error()); !keep(ctx, watch, err) {
			return ctx.Err()
		}
	}
	return nil
}

// recompareAfter spares the disks, since each try reads every replica of the node's shards.
const recompareAfter = 10 * time.Second

// AwaitRepair returns nil once the store is damaged and redundant, and the next Open will empty it.
// The process must then start anew. An error of dispensable keeps the store. It calls windDown just before.
func (s *Store) AwaitRepair(ctx context.Context, dispensable func(context.Context) error, windDown func(context.Context)) error {
	for {
		if !s.damage.Record().Damaged() {
			select {
			case <-s.damage.Found():
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		err := headroom.ForFiles().Check(s.dir) // or the snapshots would not fit
		if err == nil {
			err = s.host.CheckRedundant(ctx)
		}
		if err == nil {
			if err = dispensable(ctx); err != nil && keep(ctx, s.damage, err) {
				wait.Sleep(ctx, recompareAfter)
			}
		}
		if err == nil {
			windDown(ctx)
			err = s.host.Retire(ctx, func() error { return s.damage.Condemn(s.peersIndependent(ctx)) })
		}
		if err == nil {
			return nil
		} else if !keep(ctx, s.damage, err) {
			return ctx.Err()
		}
	}
}

// keep waits a random time, so that two damaged nodes don't keep asking at once. It reports false if ctx ends.
func keep(ctx context.Context, watch *damage.Watch, reason error) bool {
	if ctx.Err() == nil {
		watch.Keep(reason)
	}
	return wait.Sleep(ctx, time.Second/2+rand.N(time.Second))
}

// Damage returns what is known of the store's damage.
func (s *Store) Damage() damage.Record { return s.damage.Record() }

// setAside is replica.Config.SetAside.
func (s *Store) setAside(checkpointHost func(dir string) error) error {
	return s.damage.SetAside(func(dir string) error {
		if err := checkpointHost(raftDir(dir)); err != nil {
			return err
		}
		return s.machine.Checkpoint(dir)
	})
}

// AsideFolders lists the earlier states of the store that were kept for the operator.
func (s *Store) AsideFolders() []string { return s.damage.AsideFolders() }

// Quarantine stops the use of a replica that differs from the others, and has the store repaired.
func (s *Store) Quarantine(id int) {
	s.host.Quarantine(id)
	s.damage.NoteQuarantine(id)
}

// ReadFiles checks every block of the data and of the Raft logs, and has the store repaired if one is damaged.
// It tells pace of the bytes that it reads.
func (s *Store) ReadFiles(ctx context.Context, pace func(ctx context.Context, bytes int) error) error {
	return s.use(ctx, func(ctx context.Context) error {
		paced := func(bytes int) error { return pace(ctx, bytes) }
		if err := s.host.ReadLogFiles(paced); err != nil {
			return err
		}
		return s.machine.ReadFiles(paced)
	})
}

// NoteScrubbed is damage.Watch.NoteScrubbed.
func (s *Store) NoteScrubbed(damagedBefore []string) error {
	return s.damage.NoteScrubbed(damagedBefore)
}

// elsewhere sends a caller that has met damage to another replica, if there are any.
func (s *Store) elsewhere(err error) error {
	if !pebble.IsCorruptionError(err) {
		return err
	}
	layout, _ := s.catalog.Map()
	kind := fault.Corrupt
	if slices.ContainsFunc(layout.Shards, func(place placement.Shard) bool { return len(place.Replicas) > 1 }) {
		kind = fault.NotLeader
	}
	return fault.New(kind, "a file on %s is damaged: see bulkhead status", layout.Nodes[s.node].Name)
}

func raftDir(dir string) string { return filepath.Join(dir, "raft") }
