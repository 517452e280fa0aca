package encode

import (
	"slices"

	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/lanes"
	"bulkhead/internal/data/schema"
)

// noteOrigins gives origins to n new rows, of which some were refused and some got generated ids. Those lists ascend.
func (r *rows) noteOrigins(n int, refused, generated []int) {
	origin := r.recipe.RowOrigin
	if r.byFile {
		origin = r.fileOrigin
	}
	origins := columns.Extend(&r.origins, n)
	lanes.Fill(origins, int64(origin))
	if slices.Contains(r.recipe.Table.Indexes[0].Columns, r.auto) {
		for _, i := range generated {
			origins[i] = int64(r.fileOrigin)
		}
	}
	for _, i := range slices.Backward(refused) {
		origins = slices.Delete(origins, i, i+1)
	}
	r.origins = r.origins[:len(r.origins)-len(refused)]
}

// originate stamps the rows that a task has made anew.
func (r *rows) originate(batch *columns.Batch) {
	r.stamper.Originate(batch, r.origins, r.recipe.Ticket)
	r.result.Origins.Count(r.origins)
}

// inherit stamps the rows of a copy, an UPDATE or a rewrite, while their stored forms are at hand.
func (c *copying) inherit(batch *columns.Batch) {
	c.sources = c.sources[:0]
	for _, place := range c.places {
		c.sources = append(c.sources, int(place.Line-1-c.before))
	}
	c.stamper.Inherit(batch, c.source, c.batch, c.sources)
	if c.from.Imports() {
		c.stamper.SetTicket(batch, c.recipe.Ticket)
		c.result.Origins.Count(c.table.ProvenanceOf(batch).Origins.Numbers)
	}
}

// originOfFile returns the origin of one piece's rows whose keys are generated.
func (r *rows) originOfFile(piece int) schema.Origin {
	if piece >= len(r.assignment.Files) { // a statement's rows
		return r.recipe.RowOrigin
	}
	return r.recipe.RowOrigin.File(r.assignment.Files[piece])
}
