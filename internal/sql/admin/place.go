package admin

import (
	"context"

	"bulkhead/internal/cluster/catalog"
	"bulkhead/internal/cluster/catalog/fence"
	"bulkhead/internal/data/mvcc"
)

// Place is that of an autocommit DELETE, UPDATE or LOAD DATA in its table's queue: see fence.Place. Most are small
// transactions that never take it. The nil Place is that of any other statement.
type Place struct {
	catalog *catalog.Catalog
	// request is the zero value while the catalog cannot know of the write.
	request fence.Request
	number  mvcc.Timestamp
}

type placeKey struct{}

// WithPlace returns the context for all the tries and jobs of a write. The caller must Leave the place.
func (a *Admin) WithPlace(ctx context.Context) (context.Context, *Place) {
	p := &Place{catalog: a.Catalog}
	return context.WithValue(ctx, placeKey{}, p), p
}

// PlaceOf returns that of the running statement.
func PlaceOf(ctx context.Context) *Place {
	p, _ := ctx.Value(placeKey{}).(*Place)
	return p
}

// offer returns the Lender of the write's next job.
func (p *Place) offer() fence.Request {
	if p == nil {
		return fence.Request{}
	}
	if p.request.Turn == "" {
		p.request = p.catalog.WriteRequest()
	}
	return p.request
}

// noteJob takes a job that was offered the place, as it was last seen.
func (p *Place) noteJob(job catalog.Job) {
	switch {
	case p == nil || job.ID == 0:
	case job.State == catalog.Succeeded:
		p.request = fence.Request{}
	default:
		p.request.Queued, p.number = true, job.Ticket
	}
}

// IsTaken reports whether the write has its place.
func (p *Place) IsTaken() bool { return p.request.Queued }

// Number is that of the place, or 0 unless it IsTaken.
func (p *Place) Number() mvcc.Timestamp {
	if !p.IsTaken() {
		return 0
	}
	return p.number
}

// Take queues the write, unless it has its place already.
func (p *Place) Take(ctx context.Context, place fence.Place) (err error) {
	if !p.request.Queued {
		if client, has := ctx.Value(clientKey{}).(*Client); has {
			client.announce(place)
			defer client.LeaveLine() // since it must not hold up removals while it sends its file
		}
		p.number, err = p.catalog.JoinQueue(ctx, p.offer(), place)
		p.request.Queued = p.number != 0
	}
	return err
}

// Check comes before a later try. Once the place has lapsed, those that were to wait for the write may have gone on.
func (p *Place) Check(ctx context.Context) error {
	if p == nil || !p.request.Queued {
		return nil
	}
	return p.catalog.CheckPlace(ctx, p.request.Turn)
}

// Leave takes the outcome of the write.
func (p *Place) Leave(outcome error) {
	if p != nil && p.request.Turn != "" {
		p.catalog.LeaveQueue(outcome, p.request.Turn)
		p.request = fence.Request{}
	}
}

// announce keeps removals from passing an upload whose write to the queue is late.
func (c *Client) announce(place fence.Place) {
	if place.Arrival.Number == 0 || c.inLine != nil {
		return
	}
	for _, name := range place.Names() {
		c.inLine = append(c.inLine, c.admin.Bulk.Imports.Announce(catalog.Job{
			Kind: catalog.Import, Corrects: place.Corrects, Replaces: place.Replaces, Database: name.Database, TableName: name.Table,
			Sent: place.Arrival.Number,
		}))
	}
}
