package worker

import (
	"context"
	"errors"

	"bulkhead/internal/bulk/plan"
)

// Encoded names the outputs of a job's tasks.
type Encoded struct {
	Job, Encoding uint64
	Sources       []plan.Source
}

// CopyOutputs makes all of another job's outputs that of one task of this node's. It returns what it knows of the result.
func (w *Worker) CopyOutputs(ctx context.Context, order Order, task int, from Encoded) (plan.Result, error) {
	return inSession(w, func(s *session, ctx context.Context, _ Order) (plan.Result, error) {
		return s.copyOutputs(ctx, task, from)
	})(ctx, order)
}

func (s *session) copyOutputs(ctx context.Context, task int, from Encoded) (plan.Result, error) {
	result, out := plan.Result{Task: task, Producer: s.producer}, s.outputs.NewDraft()
	defer out.Close()
	layout, _ := s.Catalog.Map()
	shards := s.recipe.Table.ShardIDs()
	for _, source := range from.Sources {
		req := pullRequest{Job: from.Job, Encoding: from.Encoding, Shards: shards, Outputs: source.Outputs}
		stream, err := pull.Open(ctx, s.Client, layout.Nodes[source.Producer.Node].Addr, req)
		if err != nil {
			return result, err
		}
		if err := errors.Join(out.Receive(stream, shards), stream.Close()); err != nil {
			return result, err
		}
	}
	result.Bytes, result.Shards = out.Seal(result.Output()), out.Shards()
	return result, nil
}
