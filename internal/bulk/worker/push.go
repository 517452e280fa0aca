package worker

import (
	"context"
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/shuffle"
	"bulkhead/internal/placement"
	"bulkhead/internal/wire"
)

const push = wire.Upload[Order, plan.Source]("bulk.push")

// Destination is a node and the shards that it is expected to build.
type Destination struct {
	Node   placement.NodeID
	Shards []int
}

// pushOutput sends each destination its part of an output, while other tasks still parse.
func (s *session) pushOutput(ctx context.Context, req EncodeRequest, output int) ([]plan.Source, error) {
	layout, _ := s.Catalog.Map()
	pushed := make([]plan.Source, len(req.Push))
	var group errgroup.Group
	group.SetLimit(pullsAtOnce)
	for i, to := range req.Push {
		if to.Node == s.Node {
			pushed[i] = plan.Source{Holder: s.holder, Outputs: []int{output}}
			continue
		}
		group.Go(func() (err error) {
			r, w := io.Pipe()
			sent := make(chan struct{})
			go func() {
				defer close(sent)
				w.CloseWithError(s.outputs.Send(w, []int{output}, to.Shards))
			}()
			pushed[i], err = push.Send(ctx, s.Client, layout.Nodes[to.Node].Addr, req.Order, r)
			<-sent
			return err
		})
	}
	return pushed, group.Wait()
}

func (w *Worker) servePush(ctx context.Context, order Order, r io.Reader) (plan.Source, error) {
	return inSession(w, func(s *session, _ context.Context, _ Order) (plan.Source, error) {
		out := s.outputs.NewWriter(s.blockSize())
		defer out.Close()
		in := &intake{session: s, buffer: out.Buffer}
		if err := errors.Join(shuffle.Receive(r, in.receive), in.err); err != nil {
			return plan.Source{}, err
		}
		output, _, err := out.Finish()
		return plan.Source{Holder: s.holder, Outputs: []int{output}}, err
	})(ctx, order)
}
