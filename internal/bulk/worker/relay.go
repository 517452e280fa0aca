package worker

import (
	"context"
	"errors"

	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/bulk/shuffle"
)

// relay gathers some shards' entries from several workers into one output here.
func (s *session) relay(ctx context.Context, req RelayRequest) (Relayed, error) {
	release, err := s.reserve(ctx, int64(3*s.blockSize()))
	if err != nil {
		return Relayed{}, err
	}
	defer release()
	out := s.outputs.NewWriter(s.blockSize())
	defer out.Close()
	in := &intake{session: s, add: out.AddFrame}
	err = s.pullAll(ctx, req.Sources, req.Shards, pullsAtOnce, func(frame shuffle.Frame) error { return in.receive(ctx, frame) })
	if missing, ok := errors.AsType[*Missing](err); ok {
		return Relayed{Missing: missing}, nil
	} else if err = errors.Join(err, in.err); err != nil {
		return Relayed{}, err
	}
	output, _, err := out.Finish()
	return Relayed{Source: plan.Source{Holder: s.holder, Outputs: []int{output}}}, err
}
