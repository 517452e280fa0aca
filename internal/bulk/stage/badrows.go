package stage

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/cluster/catalog"
)

const erCheckViolated = 3819

func (l *Load) inputIsBad(t plan.Totals) bool {
	return len(t.Failures) > 0 || len(t.BadRows) > l.Plan.Options.Tolerance()
}

// refuseInput keeps the faults that were found, and returns the error that names the deciding one.
func (l *Load) refuseInput(ctx context.Context, t plan.Totals) error {
	options := l.Plan.Options
	tooMany := len(t.BadRows) > options.Tolerance()
	found := t.BadRows[:min(len(t.BadRows), options.Tolerance()+1)]
	if !tooMany {
		found = append(found, t.Failures[0])
	}
	if err := l.SaveBadRows(ctx, found); err != nil {
		return err
	}
	return quoting(found, l.errorOf(found, tooMany))
}

// quoting marks an error that names some bad rows, if their causes may have stored values.
func quoting(bad []plan.Place, err error) error {
	if slices.ContainsFunc(bad, func(p plan.Place) bool { return p.Stored }) {
		return fault.AboutStored(err)
	}
	return err
}

func (l *Load) errorOf(found []plan.Place, tooMany bool) error {
	options, last := l.Plan.Options, found[len(found)-1]
	switch {
	case options.DryRun && tooMany:
		return fault.New(fault.BadInput, "%s; the dry run stopped after %d bad rows: see SHOW IMPORT ERRORS %d", listSome(found), len(found), l.Job.ID)
	case tooMany && options.MaxBadRows > 0:
		return fault.New(fault.BadInput, "%s; that is one more bad row than max_bad_rows = %d allows: see SHOW IMPORT ERRORS %d", last, options.MaxBadRows, l.Job.ID)
	case l.Spec.Selects != nil || l.Spec.RewritePass != nil, l.Spec.IsLoadData && last.Code == erCheckViolated: // MySQL has these statements too
		return fault.New(fault.BadInput, "%s", last).WithCode(last.Code)
	}
	return fault.New(fault.BadInput, "%s", last)
}

// SaveBadRows keeps them for SHOW IMPORT ERRORS.
func (l *Load) SaveBadRows(ctx context.Context, places []plan.Place, duplicates ...catalog.BadRow) error {
	if len(places)+len(duplicates) == 0 {
		return nil
	}
	rows := make([]catalog.BadRow, len(places), len(places)+len(duplicates))
	for i, place := range places {
		rows[i] = catalog.BadRow{File: place.File, Line: place.Line, Column: place.Column, Cause: place.Cause, Text: place.Text}
		if place.Stored {
			rows[i].Redacted = "the cause needs the SELECT privilege to be shown"
		}
	}
	return l.Catalog.SaveBadRows(ctx, l.Job.Hold(), append(rows, duplicates...))
}

// listSome spells the first few, which is all that fits in an error.
func listSome[T fmt.Stringer](all []T) string {
	const few = 3
	var texts []string
	for _, one := range all[:min(len(all), few)] {
		texts = append(texts, one.String())
	}
	return strings.Join(texts, "; ")
}
