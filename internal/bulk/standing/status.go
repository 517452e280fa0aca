package standing

import (
	"context"
	"fmt"
	"time"

	"bulkhead/internal/base/deadline"
	"bulkhead/internal/base/goroutines"
	"bulkhead/internal/base/wire"
	"bulkhead/internal/cluster/catalog/kv"
	"bulkhead/internal/cluster/catalog/tasks"
	"bulkhead/internal/cluster/placement"
)

// stuckAfter is how long a task may go without catching up before its status says so.
const stuckAfter = 2 * time.Minute

const askReports = wire.Method[struct{}, map[uint64]tasks.Report]("standing.reports")

// Status is how a task is doing.
type Status struct {
	tasks.Task
	// Node is the name of its owner, if it has one.
	Node string
	// Error is empty only if nothing is known to be wrong, and a task that should be running has been heard from.
	Error string
	// CaughtUp and Detail are as in tasks.Report.
	CaughtUp time.Time
	Detail   []byte
}

// Lag is for how long the oldest work that is not done may have been due.
func (s Status) Lag() time.Duration { return max(0, time.Since(s.CaughtUp)) }

// Decode gives what the task last passed to Run.Show. It leaves detail alone if there was nothing.
func (s Status) Decode(detail any) error {
	if s.Detail == nil {
		return nil
	}
	return wire.UnmarshalStrict(s.Detail, detail)
}

func (s *Service) reports(context.Context, struct{}) (map[uint64]tasks.Report, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	reports := map[uint64]tasks.Report{}
	for id, run := range s.runs {
		if run != nil {
			reports[id] = run.report()
		}
	}
	return reports, nil
}

// All is Statuses for every task.
func (s *Service) All(ctx context.Context) ([]Status, error) {
	all, err := s.Catalog.Tasks(ctx)
	if err != nil {
		return nil, err
	}
	return s.Statuses(ctx, all)
}

// Statuses asks the owners of some tasks. It goes by the catalog for those that have none, or a silent one.
func (s *Service) Statuses(ctx context.Context, all []tasks.Task) ([]Status, error) {
	layout, _ := s.Catalog.Map()
	answers := s.askOwners(ctx, all, layout)
	statuses := make([]Status, len(all))
	err := s.Catalog.ReadTasks(ctx, func(tx *kv.Tx) error {
		for i, t := range all {
			answer := answers[t.Owner.Node]
			report, heard := answer.reports[t.ID]
			if !heard {
				report = tasks.ReadReport(tx, t)
			}
			node := layout.Nodes[t.Owner.Node].Name
			status := Status{Task: t, Node: node, Error: report.Error, CaughtUp: report.CaughtUp, Detail: report.Detail}
			switch {
			case t.Failure != "":
				status.Error = t.Failure
			case t.Paused && t.Kind == tasks.Event: // nothing falls due
				status.CaughtUp = time.Now().Add(time.Minute)
			case t.Paused:
			case t.Owner.Lapsed(layout):
				status.Error = fmt.Sprintf("its node %s is lost, and no other has taken over yet", node)
			case answer.err != nil:
				status.Error = fmt.Sprintf("its node %s does not answer", node)
			case status.Error != "":
			case !heard && status.Lag() > stuckAfter:
				status.Error = "no node has started it yet"
			case heard && min(time.Since(report.Advanced), status.Lag()) > stuckAfter:
				status.Error = fmt.Sprintf("it has not caught up any further for %v", min(time.Since(report.Advanced), status.Lag()).Round(time.Second))
			}
			statuses[i] = status
		}
		return nil
	})
	return statuses, err
}

type answer struct {
	reports map[uint64]tasks.Report
	err     error
}

func (s *Service) askOwners(ctx context.Context, all []tasks.Task, layout *placement.Map) map[placement.NodeID]*answer {
	ctx, cancel := context.WithTimeout(ctx, deadline.Poll+deadline.Leeway(len(layout.Nodes)))
	defer cancel()
	answers := map[placement.NodeID]*answer{}
	var calls goroutines.Group
	for _, t := range all {
		if answers[t.Owner.Node] != nil {
			continue
		}
		a := new(answer)
		if answers[t.Owner.Node] = a; t.IsOwned() && layout.Nodes[t.Owner.Node].Live {
			calls.Go(func() error {
				a.reports, a.err = askReports.Call(ctx, s.Client, layout.Nodes[t.Owner.Node].Addr, struct{}{})
				return nil
			})
		}
	}
	_ = calls.Wait() // each has its own error
	return answers
}
