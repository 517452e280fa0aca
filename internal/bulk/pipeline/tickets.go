package pipeline

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/cluster/catalog/order"
)

// giveTickets fixes the order of files before their first try. Of two imports that correct one row, that with the later ticket wins.
func (s *sender) giveTickets(ctx context.Context, sh *sheet, taken []flight) error {
	if !s.ordered || s.serial {
		return nil
	}
	cluster, urls := s.imports.Catalog.Origins(), make([]string, len(taken))
	for i := range taken {
		f := &taken[i]
		if urls[i], f.Ticket = f.Object.URL, f.in(cluster).Ticket; f.Ticket == 0 {
			now, _, err := s.imports.Catalog.Now(ctx)
			if err != nil {
				return err
			}
			f.Ticket = order.NumberAt(now)
		}
	}
	return sh.edit(ctx, urls, func(i int, f *File) { f.Ticket, f.Cluster = taken[i].Ticket, cluster })
}

var errPassed = fault.New(fault.BadInput, "while the file was held up, later ones were loaded, and then the table was restored or replaced. "+
	"Its rows no longer show which are later, so the file could overwrite those. RETRY PIPELINE loads it all the same")

// failPassed is for when another table has taken the name, whose rows need not have their tickets. A rewrite keeps those.
func (s *sender) failPassed(ctx context.Context) error {
	table, cluster := s.defined.Import.Table, s.imports.Catalog.Origins()
	if !s.ordered || s.serial || s.ticketed == table.ID {
		return nil
	}
	err := s.history.view(ctx, func(sh *sheet) error {
		isHere := sh.Cluster == cluster
		if sh.Latest == 0 || isHere && (sh.Table == table.ID || slices.Contains(table.Lineage.FormerIDs, sh.Table)) {
			return nil
		}
		if hasRows, err := s.imports.LedgerOf(table.ID).HasRows(ctx); !hasRows || err != nil {
			return err
		}
		return sh.eachListed(ctx, kindSlot, slotLen, func(urls []string) (bool, error) {
			return true, s.update(ctx, func(sh *sheet) error {
				return sh.edit(ctx, urls, func(_ int, f *File) {
					// In another cluster it would get a new ticket, and after a setback it is no longer in its place.
					if f.State == Waiting && f.Ticket != 0 && (f.Ticket < sh.Latest || !isHere && f.Setbacks > 0) {
						f.settle(Failed, errPassed)
					}
				})
			})
		})
	})
	if err != nil {
		return err
	}
	s.ticketed = table.ID
	return s.update(ctx, func(sh *sheet) error {
		if sh.Cluster != cluster {
			sh.Latest = 0
		}
		sh.Table, sh.Cluster = table.ID, cluster
		return nil
	})
}
