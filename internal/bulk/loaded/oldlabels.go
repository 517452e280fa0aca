package loaded

import (
	"context"

	"bulkhead/internal/data/mvcc"
)

// labelLoad stands for a label whose job can no longer be attached to, or undone.
func labelLoad(label string, job uint64) Load {
	return Load{Holding: Holding{Since: Moment{Job: job}}, Files: []File{{Aliases: []Digest{byLabel(label)}}}}
}

// visitLabels is catalog.LabelsAt for their Loads.
func (l Ledger) visitLabels(ctx context.Context, at, since mvcc.Timestamp, visit func(Load) error) error {
	return l.Catalog.LabelsAt(ctx, at, since, l.Table, func(label string, job uint64) error { return visit(labelLoad(label, job)) })
}

// KeepLabels enters the table's own labels, each with its job, so that the catalog can let go of them. It may be
// repeated. It does nothing until a job has taken in the records of earlier releases.
func (l Ledger) KeepLabels(ctx context.Context, labels map[string]uint64) (kept bool, _ error) {
	err := l.view(ctx, func(r *reader) error {
		err := r.readState(ctx)
		kept = !r.state.unconverted
		return err
	})
	if err != nil || !kept {
		return false, err
	}
	w := writer{Ledger: l}
	err = w.write(ctx, func(add func(stamp, Load) error) error {
		for label, job := range labels {
			if err := add(stamp{}, labelLoad(label, job)); err != nil {
				return err
			}
		}
		return nil
	})
	return err == nil, err
}
