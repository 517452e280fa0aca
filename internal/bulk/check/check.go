// Package check compares the rows of a live table with its indexes and constraints, for CHECK TABLE and for repairs.
// A check has no record in the catalog and no successor: it runs on the node that was asked, for as long as its caller waits.
package check

import (
	"context"
	"fmt"
	"slices"

	"bulkhead/internal/bulk/job"
	"bulkhead/internal/bulk/verify"
	"bulkhead/internal/bulk/worker"
	"bulkhead/internal/cluster/placement"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

// Service is one node's part in checks.
type Service struct{ *job.Service }

// New returns the Service for a node's runner.
func New(runner *job.Service) *Service { return &Service{runner} }

// Verdict is what a check has found. It is empty if all is well.
type Verdict struct {
	// Problems are the rows and entries that disagree. Warnings are about rows that are whole, but break a CHECK.
	Problems, Warnings []string
}

// Check runs the verifier on a snapshot of the live table, on the nodes that hold it.
func (s *Service) Check(ctx context.Context, id schema.TableID, progress CheckProgress) (verdict Verdict, err error) {
	req, release, err := s.beginCheck(ctx, id)
	if err != nil {
		return verdict, err
	}
	defer release()
	table := req.Table
	req.Constraints = true
	all, err := s.checkShards(ctx, req, progress)
	if err != nil {
		return verdict, err
	}
	verdict = Verdict{Problems: all.Problems, Warnings: constraintWarnings(table, all)}
	for _, index := range all.Report.Differing(table, req.Indexes) {
		found, err := verify.Explain(codec.New(table), index, func(probe verify.Probe) (verify.Findings, error) {
			req.Probe = &probe
			closer, err := s.checkShards(ctx, req, progress)
			return closer.Findings, err
		})
		if err != nil {
			return verdict, err
		}
		verdict.Problems = append(append(verdict.Problems, found...), all.Report.Compare(table, []int{index}).Error())
	}
	return verdict, nil
}

// brokenConstraints includes those that some row could not be judged by.
func brokenConstraints(table *schema.Table, all worker.Checked) []schema.Constraint {
	return slices.DeleteFunc(table.Constraints(), func(c schema.Constraint) bool {
		name := worker.ViolationName(c)
		return all.Violations[name] == 0 && !slices.Contains(all.Unjudged, name)
	})
}

func constraintWarnings(table *schema.Table, all worker.Checked) (warnings []string) {
	for _, c := range brokenConstraints(table, all) {
		finding := fmt.Sprintf("is broken by %d rows", all.Violations[worker.ViolationName(c)])
		if slices.Contains(all.Unjudged, worker.ViolationName(c)) {
			finding = "gives an error for some rows"
		}
		if c.NotNull {
			warnings = append(warnings, fmt.Sprintf("the %s %s, which queries may overlook: allow NULL, and then find them", c, finding))
			continue
		}
		warnings = append(warnings, fmt.Sprintf("the CHECK constraint %s %s, which may stop the restore of a dump: "+
			"find them with WHERE NOT (%s)", c.Name, finding, c.Check))
	}
	return warnings
}

// Untrue is Check for a caller that needs to know only which indexes and constraints do not match the rows.
func (s *Service) Untrue(ctx context.Context, id schema.TableID) (indexes []schema.IndexID, _ []schema.Constraint, _ error) {
	req, release, err := s.beginCheck(ctx, id)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	req.Constraints = true
	all, err := s.checkShards(ctx, req, nil)
	for _, position := range all.Report.Differing(req.Table, req.Indexes) {
		indexes = append(indexes, req.Table.Indexes[position].ID)
	}
	return indexes, brokenConstraints(req.Table, all), err
}

// CheckReplicas is a scrub.Witness.
func (s *Service) CheckReplicas(ctx context.Context, id schema.TableID, shards []int) (sound map[placement.NodeID]bool, _ error) {
	req, release, err := s.beginCheck(ctx, id)
	if err != nil {
		return nil, err
	}
	defer release()
	rest, err := s.checkShards(ctx, req, nil, shards...)
	if err != nil {
		return nil, err
	}
	sound = map[placement.NodeID]bool{}
	layout, _ := s.Catalog.Map()
	for _, node := range layout.Shards[shards[0]].Replicas {
		if report, err := s.checkOn(ctx, req, layout.Nodes[node], shards); err == nil {
			report.Merge(rest.Report)
			sound[node] = len(report.Differing(req.Table, req.Indexes)) == 0
		}
	}
	return sound, ctx.Err()
}

func (s *Service) checkOn(ctx context.Context, req worker.CheckRequest, node placement.Node, shards []int) (all verify.Report, _ error) {
	for _, req.Shard = range shards {
		checked, err := worker.Check.Call(ctx, s.Client, node.Addr, req)
		if err != nil {
			return all, err
		}
		all.Merge(checked.Report)
	}
	return all, nil
}

// beginCheck pins a snapshot until release.
func (s *Service) beginCheck(ctx context.Context, id schema.TableID) (req worker.CheckRequest, release func(), _ error) {
	now, view, err := s.Catalog.Now(ctx)
	if err != nil {
		return req, nil, err
	}
	table, err := job.TableIn(view, id)
	if err != nil {
		return req, nil, err
	}
	req = worker.CheckRequest{Table: table, At: now}
	for position, index := range table.Indexes {
		if !index.WriteOnly {
			req.Indexes = append(req.Indexes, position)
		}
	}
	release, err = s.Catalog.Pin(ctx, now, id)
	return req, release, err
}
