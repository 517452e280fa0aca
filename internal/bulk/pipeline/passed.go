package pipeline

import (
	"context"
	"slices"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog/order"
	"bulkhead/internal/data/mvcc"
	"bulkhead/internal/data/schema"
)

// A failed file is the only one that the pipeline's later files pass. RETRY gives it back its Place, so it must not undo what those did.
// Under 'replace' it goes with a ticket from when it failed, and so leaves the rows of all later imports alone.
// Where the rows cannot show which are later, it goes only if no file that has passed it has any of its keys.
// They never can for a file that another import has loaded, since that took no turn. Such a file can pass any other: see survey.go.

// Ticket is a failed file's place among its table's imports. See order.NumberAt.
type Ticket struct {
	_      struct{} `cbor:",toarray"`
	Number mvcc.Timestamp
	// It holds for the rows of one Table, and for one Era of the summary.
	Table schema.TableID
	Era   int64
}

// ticketNow is for a file that has just failed. Only under 'replace' has no later one with any of its keys been sent yet.
func (a attempt) ticketNow(ctx context.Context) Ticket {
	if a.Retried || a.onDuplicate != plan.Replace {
		return a.Ticket
	}
	now, _, err := a.imports.Catalog.Now(ctx)
	if err != nil {
		return Ticket{}
	}
	return Ticket{Number: order.NumberAt(now), Table: a.statement.Table.ID, Era: a.era}
}

// checkTickets takes from some flights the tickets that no longer hold. A rewrite keeps those of the rows, but a restore does not.
func (s *sender) checkTickets(sh *sheet, taken []flight) {
	table := s.defined.Import.Table
	for i := range taken {
		f := &taken[i]
		t := f.in(s.imports.Catalog.Origins()).Ticket
		isForTable := t.Table == table.ID || slices.Contains(table.Lineage.FormerIDs, t.Table)
		if f.Retried && (s.onDuplicate != plan.Replace || t.Number == 0 || t.Era != sh.Era || !isForTable) {
			f.Ticket = Ticket{}
			sh.Era++ // its rows will seem later than they are
		}
		f.era = sh.Era
	}
}

const (
	// mostPassers are read again for one file, which may have mostPassedKeys.
	mostPassers, mostPassedKeys = 1000, 1 << 20
	passedRemedy                = "To load it all the same, as the latest file, run RETRY PIPELINE with FILE"
)

// checkPassers is fault.BadInput if a file may have a key of a later one that is loaded.
func (a attempt) checkPassers(ctx context.Context) error {
	passers, err := a.passers(ctx)
	if len(passers) == 0 || err != nil {
		return err
	}
	if hasRows, err := a.imports.LedgerOf(a.statement.Table.ID).HasRows(ctx); !hasRows || err != nil {
		return err
	}
	unknown := fault.New(fault.BadInput, "later files have been loaded before this one, and may have some of its keys: "+
		"they are too many or too large to compare, or have gone or changed. %s", passedRemedy)
	own, known := a.imports.KeysOf(ctx, a.statement, a.Object, mostPassedKeys)
	if known && (own.Stopped || len(own.Hashes) == 0) { // its import will say why, or it has no key
		return nil
	} else if !known || len(passers) > mostPassers {
		return unknown
	}
	slices.Sort(own.Hashes)
	for _, later := range passers {
		keys, known := a.keysOfPasser(ctx, later.Object)
		if !known || later.wasLoaded() && later.Load.Edition != edition(later.Object) {
			return unknown
		}
		for _, key := range keys {
			if _, isShared := slices.BinarySearch(own.Hashes, key); isShared {
				return fault.New(fault.BadInput, "the later file %s has been loaded before this one, and has some of its keys. %s",
					later.Object.URL, passedRemedy)
			}
		}
	}
	return nil
}

// passers returns the loaded files that have later Places, or more than mostPassers of them. It leaves out those that the Ticket or
// the file's turn allows for. Those are the pipeline's own loads, which alone are listed with a time.
func (a attempt) passers(ctx context.Context) (files []File, _ error) {
	after := append(a.placedAs(), 0)
	unnoted, err := a.importedAfter(ctx, after) // first, since any of them may be noted meanwhile
	if err != nil {
		return nil, err
	}
	err = a.history.view(ctx, func(s *sheet) error {
		var urls []string
		err := scan(ctx, s, after, []byte{kindLoaded + 1}, func(name []byte, loadedAt int64) bool {
			if a.Retried && a.Ticket.Number == 0 || loadedAt == 0 {
				urls = append(urls, string(name[1+placeLen:]))
			}
			return len(urls) <= mostPassers
		})
		if err == nil && len(urls) > 0 {
			files, err = s.files(ctx, urls)
		}
		files = append(files, slices.DeleteFunc(unnoted, func(f File) bool { return slices.Contains(urls, f.Object.URL) })...)
		return err
	})
	return files, err
}

func loadedName(p Place, url string) []byte { return append(p.appendTo([]byte{kindLoaded}), url...) }

// loadedAs is the name by which a loaded file can be found in its order.
func (f File) loadedAs() []byte {
	if !f.wasLoaded() {
		return nil
	}
	return loadedName(f.Load.Place, f.Object.URL)
}
