package sorting

import (
	"context"
	"errors"
)

// Merge emits the entries of sorted spills in order, in as many passes as the config asks for. It removes the spills.
func Merge(ctx context.Context, config Config, spills []Spill, emit func(key, value []byte) error) error {
	s := &Sorter{config: config, spills: spills}
	err := s.mergeAll(ctx, emit)
	return errors.Join(err, Remove(s.spills))
}
