package upload

import (
	"context"
	"log/slog"
	"maps"
	"os"
	"slices"
	"time"

	"bulkhead/internal/base/wait"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/placement"
)

const sweepEvery = 2 * time.Second

// openFiles lists those that a node has received and not released.
const openFiles wire.Method[struct{}, []string] = "upload.open"

func (s *Store) openIDs() (ids []string) {
	for id := range s.open.Range {
		ids = append(ids, id.(string))
	}
	return ids
}

// Run removes the files that no connection or job needs, until ctx ends.
func (s *Store) Run(ctx context.Context) error {
	for wait.Sleep(ctx, sweepEvery) {
		if err := s.sweep(ctx); err != nil && ctx.Err() == nil {
			slog.Warn("cannot remove clients' files yet", "error", err)
		}
	}
	return nil
}

// sweep reads the jobs after it has asked the receivers, since those release a file after its job is recorded.
func (s *Store) sweep(ctx context.Context) error {
	entries, err := os.ReadDir(s.Dir)
	if err != nil {
		return err
	}
	var ids []string
	for _, entry := range entries {
		ids = append(ids, entry.Name())
	}
	known, _ := s.Catalog.Unsettled()
	for _, job := range known {
		ids = withoutNeeded(ids, []catalog.Job{*job})
	}
	if ids = s.released(ctx, ids); len(ids) == 0 {
		return nil
	}
	jobs, err := s.Catalog.Jobs(ctx)
	if err != nil {
		return err
	}
	for _, id := range withoutNeeded(ids, jobs) {
		if err := os.RemoveAll(s.path(id)); err != nil {
			return err
		}
	}
	return nil
}

// released keeps the ids whose receivers say so, or have given up their replicas to others by staying away.
func (s *Store) released(ctx context.Context, ids []string) []string {
	layout, _ := s.Catalog.Map()
	asked := layout.Addrs(func(n placement.Node) bool {
		return n.Live && n.ID != s.Node && slices.ContainsFunc(ids, func(id string) bool { return slices.Contains(holdersOf(id), n.ID) })
	})
	open := map[placement.NodeID][]string{s.Node: s.openIDs()}
	maps.Copy(open, wire.Survey(ctx, s.Client, openFiles, asked, struct{}{}))
	return slices.DeleteFunc(ids, func(id string) bool {
		return slices.ContainsFunc(holdersOf(id), func(receiver placement.NodeID) bool {
			own, answered := open[receiver]
			node, exists := layout.Nodes[receiver]
			return slices.Contains(own, id) || !answered && exists && !node.Away && !node.GivenUp
		})
	})
}

func withoutNeeded(ids []string, jobs []catalog.Job) []string {
	for _, job := range jobs {
		var spec plan.Spec
		if len(ids) == 0 || job.Ended() || wire.Unmarshal(job.Spec, &spec) != nil { // such a job fails by itself
			continue
		}
		for _, o := range spec.Sent {
			ids = slices.DeleteFunc(ids, func(id string) bool { return id == idOf(o) })
		}
	}
	return ids
}
