package txn

import (
	"cmp"
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/precedence"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

var errReserved = fault.New(fault.Conflict, "a statement that kept losing to other writes has reserved one of the rows")

// Precedence follows the tries of one autocommit write, and can have other commits give way to it.
type Precedence struct {
	// first is the start of the first try that WasOverwritten, and owner is that once there has been a reservation.
	first, owner mvcc.Timestamp
	// rows are those of the last such try.
	rows []uint32
}

type precedenceKey struct{}

// With returns the context for the statement's commits.
func (p *Precedence) With(ctx context.Context) context.Context {
	return context.WithValue(ctx, precedenceKey{}, p)
}

// precedenceOf may return nil.
func precedenceOf(ctx context.Context) *Precedence {
	p, _ := ctx.Value(precedenceKey{}).(*Precedence)
	return p
}

// note takes the error of a commit's prewrites.
func (p *Precedence) note(commit *Protocol, err error) {
	if p == nil || !WasOverwritten(err) {
		return
	}
	p.first, p.rows = cmp.Or(p.first, commit.txn.Start), nil
	for _, mutations := range commit.mutations {
		for _, m := range mutations {
			if codec.IndexOf(m.Key) == schema.PrimaryID {
				p.rows = append(p.rows, hashOf(m.Key))
			}
		}
	}
}

// Reserve has small commits fail until release, if they write a row of the statement's last try that WasOverwritten.
func (c *Client) Reserve(ctx context.Context, p *Precedence) (release func()) {
	p.owner = p.first
	return c.catalog.Reserve(ctx, precedence.Reservation{Owner: p.owner, Rows: slices.Sorted(slices.Values(p.rows))})
}

// WasOverwritten reports whether a commit failed because another had written one of its keys first.
func WasOverwritten(err error) bool {
	return fault.Is(err, fault.Conflict) && fault.Has(err, fault.Overwritten)
}
