package packed

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"
)

// MarkUnpacked adds the change to a batch, and returns the run as it will then be.
func (r Run) MarkUnpacked(batch *pebble.Batch) (*Run, error) {
	r.Unpacked = true
	key, value, err := r.head()
	return &r, errors.Join(err, batch.Set(key, value, nil))
}

// Store adds the records of a file to a batch, and returns its run. It must come after Within.
func (it *Iter) Store(batch *pebble.Batch) (*Run, error) {
	for valid := it.records.First(); valid; valid = it.records.Next() {
		value, err := it.records.ValueAndErr()
		if err = errors.Join(err, batch.Set(it.records.Key(), value, nil)); err != nil {
			return nil, err
		}
	}
	return it.runs.Of(it.prefix)[0][0], it.records.Error()
}
