package packed

import (
	"context"
	"errors"

	"bulkhead/internal/data/unionfilter"
)

// unionChecks ask some unions for the keys of the runs that they cover, as a scan meets those.
type unionChecks struct {
	all []unionCheck
	// failed is told of a union that denies a key or cannot be read, which is then not asked again.
	failed func(*Union, error)
	hashes []uint64
}

type unionCheck struct {
	*Union
	*unionfilter.Check
}

// AskUnions has a Merger do for some unions what AskFilters has it do for the runs' own filters. It must come before
// Within.
func (it *Iter) AskUnions(unions []*Union, failed func(*Union, error)) {
	it.unions = unionChecks{failed: failed}
	for _, union := range unions {
		it.unions.all = append(it.unions.all, unionCheck{union, union.NewCheck()})
	}
}

// expect takes the keys of a page, which it hashes only if it needs them.
func (u *unionChecks) expect(run *Run, page *hashedPage) {
	for _, c := range u.all {
		if c.Covers(run) {
			u.hashes = append(u.hashes[:0], page.hashes()...)
			unionfilter.InGroup(u.hashes, c.groupOf(run))
			c.Expect(u.hashes, page.key)
		}
	}
}

// mostWaiting are a few megabytes of hashes, with which each of a union's segments is read about once.
const mostWaiting = 3 * unionfilter.SegmentKeys / 2

// askUntil asks for keys until no more than so many wait.
func (u *unionChecks) askUntil(ctx context.Context, most int) error {
	for {
		waiting, fullest := 0, 0
		for i, c := range u.all {
			waiting += c.Waiting()
			if c.Waiting() > u.all[fullest].Waiting() {
				fullest = i
			}
		}
		if waiting <= most {
			return nil
		}
		c := u.all[fullest]
		denied, err := c.AskSome(ctx)
		if denied {
			err = damaged("%w: it is in %s", ErrFilter, c.Path())
		}
		if denied || errors.Is(err, unionfilter.ErrUnreadable) {
			u.failed(c.Union, err)
			u.all = append(u.all[:fullest], u.all[fullest+1:]...)
		} else if err != nil {
			return err
		}
	}
}
