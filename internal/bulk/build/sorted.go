package build

import (
	"errors"

	"bulkhead/internal/data/columns"
)

// Sorted writes the files of the index at a position, given entries that ascend. It needs no Sort or Indexes.
func Sorted(config Config, position int, produce func(add func(*columns.Batch) error) error) error {
	files := newFiles(&config, position)
	err := produce(files.add)
	return errors.Join(err, files.finish())
}
