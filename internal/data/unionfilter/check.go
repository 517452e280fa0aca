package unionfilter

import (
	"context"
	"errors"
)

// Check asks a filter for most of its keys, which may come in any order. They wait until the last has come, so that
// the filter is read only once.
type Check struct {
	*Builder
	filter *Filter
}

// NewCheck returns one that has the filter's groups, and holds up to so many prints in memory.
func (f *Filter) NewCheck(room int) *Check {
	c := &Check{NewBuilder(f.fs, f.path, room), f}
	for range f.groups {
		c.NewGroup()
	}
	return c
}

// Denies reports whether Ask would leave one of the keys out.
func (c *Check) Denies(ctx context.Context) (denied bool, err error) {
	own := shapeOf(c.groups)
	bits := own.blockBits - min(own.blockBits, stretchBits)
	r := c.filter.newReader(int(countOf(c.groups)))
	defer func() { err = errors.Join(err, r.close()) }()
	var s sorter
	presence := r.shape.presence()
	err = eachStretch(ctx, c.sources(), bits, func(prints []Print) error {
		s.sort(prints, bits)
		return r.visit(ctx, prints, func(b block, own []Print) { denied = denied || !r.shape.hasAll(presence, b, own) })
	})
	return denied, err
}
