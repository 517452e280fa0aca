package packed

import (
	"cmp"
	"context"
	"errors"

	"bulkhead/internal/data/unionfilter"
)

// unionChecks ask some unions for the keys of the runs that they cover, once a scan has met them all.
type unionChecks struct {
	all []*unionCheck
	// keys is how many they have together.
	keys int64
	// failed is told of a union that denies a key or cannot be checked, which is then not asked again.
	failed func(*Union, error)
}

type unionCheck struct {
	union *Union
	// check is nil until it has a key.
	check *unionfilter.Check
}

// AskUnions has a Merger do for some unions what AskFilters has it do for the runs' own filters. It must come before
// Within.
func (it *Iter) AskUnions(unions []*Union, failed func(*Union, error)) {
	it.unions = unionChecks{failed: failed}
	for _, union := range unions {
		it.unions.all, it.unions.keys = append(it.unions.all, &unionCheck{union: union}), it.unions.keys+union.Keys()
	}
}

// expect takes the keys of a page, which it hashes only if it needs them.
func (u *unionChecks) expect(run *Run, page *hashedPage) {
	for _, c := range u.all {
		if !c.union.Covers(run) {
			continue
		}
		if c.check == nil {
			const least = 1 << 14
			c.check = c.union.NewCheck(int(max(c.union.Keys()*min(u.keys, unionfilter.MostPiled)/u.keys, least)))
		}
		c.check.Add(page.hashes(), c.union.groupOf(run))
	}
}

// spill keeps the waiting keys within their memory.
func (u *unionChecks) spill(ctx context.Context) error {
	return u.each(ctx, func(c *unionCheck) error { return c.check.SpillIfFull(ctx) })
}

// finish asks for them.
func (u *unionChecks) finish(ctx context.Context) error {
	return u.each(ctx, func(c *unionCheck) error {
		denied, err := c.check.Denies(ctx)
		if denied {
			err = damaged("%w: it is in %s", ErrFilter, c.union.Path())
		}
		return cmp.Or(err, c.close())
	})
}

func (u *unionChecks) each(ctx context.Context, step func(*unionCheck) error) error {
	for i := len(u.all) - 1; i >= 0; i-- {
		c := u.all[i]
		if c.check == nil {
			continue
		}
		if err := step(c); err != nil && ctx.Err() != nil {
			return err
		} else if err != nil {
			u.failed(c.union, errors.Join(err, c.close()))
			u.all = append(u.all[:i], u.all[i+1:]...)
		}
	}
	return nil
}

func (c *unionCheck) close() (err error) {
	if c.check != nil {
		err, c.check = c.check.Close(), nil
	}
	return err
}

func (u *unionChecks) close() (err error) {
	for _, c := range u.all {
		err = errors.Join(err, c.close())
	}
	return err
}
