package packed

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"bulkhead/internal/base/yield"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/pages"
)

// Measure reads one of its runs, and returns the bounds of that run's entries.
func (it *Iter) Measure(ctx context.Context, run *Run) (*columns.Bounds, error) {
	var bounds *columns.Bounds
	var unpacker pages.Unpacker
	err := it.eachRecord(run.Records(), func(key, encoded []byte) error {
		if _, isPage := run.id.keyOf(key, kindPage); !isPage {
			return nil
		}
		layout, err := pages.LayoutOf(encoded)
		if err != nil {
			return err
		}
		batch, err := unpacker.Unpack(encoded, layout.WithRest(), nil)
		if err != nil {
			return err
		}
		bounds = bounds.Widen(batch)
		return yield.Pause(ctx)
	})
	return cmp.Or(bounds, new(columns.Bounds)), err
}

// SetBounds adds the change to a batch, and returns the run as it will then be.
func (r Run) SetBounds(batch *pebble.Batch, bounds *columns.Bounds) (*Run, error) {
	r.Bounds = bounds
	key, value, err := r.head()
	return &r, errors.Join(err, batch.Set(key, value, nil))
}
