package plan

import (
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/convert"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// mapColumns returns the positions of the columns that an import fills: the named ones, or all that it can.
func mapColumns(t *schema.Table, names []string) ([]int, error) {
	if len(names) == 0 {
		return t.Writable(), nil
	}
	columns := make([]int, 0, len(names))
	for _, name := range names {
		position, ok := t.Column(name)
		if !ok && strings.HasPrefix(name, convert.InputPrefix) {
			continue
		} else if !ok {
			return nil, fault.New(fault.BadInput, "Unknown column '%s' in the column list of IMPORT INTO %s", name, t.Name).WithCode(1054)
		}
		if slices.Contains(columns, position) {
			return nil, fault.New(fault.BadInput, "Column '%s' specified twice", name).WithCode(1110)
		}
		columns = append(columns, position)
	}
	return columns, nil
}

// NoteOrder is for the table that a statement finds.
func (s *Spec) NoteOrder(t *schema.Table) {
	if len(s.Columns) == 0 && s.Options.Dialect.NoHeader {
		s.Order = namesOf(t, t.Writable())
	}
	s.noteColumns(t)
}

func (s *Spec) noteColumns(t *schema.Table) {
	s.FoundIn, s.Found = t.FirstID(), make([]string, len(t.Columns))
	filled, _ := mapColumns(t, s.Columns) // NewRecipe reports a mistake
	for _, position := range t.Visible {
		if name := t.Columns[position].Name; slices.Contains(filled, position) || s.computesWith(name) {
			s.Found[position] = name
		}
	}
}

// computesWith reports whether SET or WHERE names a column.
func (s *Spec) computesWith(column string) bool {
	return s.Transform.Assigns(column) || len(s.Transform.Readers(column)) > 0
}

func columnChanged(name string, t *schema.Table) error {
	return fault.New(fault.Conflict, "column %s of table %s was changed while the import was planned; submit it again", name, t.Name)
}

// checkOrder allows for columns that were added at the end. After any other change the file may be in either order,
// since that may have been waiting before the import came. The error does not ask for a retry, which would pick one.
func (s *Spec) checkOrder(t *schema.Table) error {
	if now := namesOf(t, t.Writable()); len(now) < len(s.Order) || !slices.EqualFunc(s.Order, now[:len(s.Order)], strings.EqualFold) {
		return fault.New(fault.BadInput, "the columns of table %s changed their order or names after an import with no header was submitted: list the columns in the files' order", t.Name)
	}
	return s.checkColumns(t)
}

// predatesColumnsOf reports whether the table has gained columns since an import with no header found it. The files lack those.
func (s *Spec) predatesColumnsOf(t *schema.Table) bool {
	return len(s.Columns) == 0 && len(s.Order) > 0 && s.FoundIn == t.FirstID() && len(t.Writable()) > len(s.Order)
}

// checkColumns fails if one that the import fills or reads has been renamed or dropped. Columns keep their positions.
func (s *Spec) checkColumns(t *schema.Table) error {
	byHeader := len(s.Columns) == 0 && !s.Options.Dialect.NoHeader // which says for itself what it fills
	for position, was := range s.Found {
		if s.FoundIn != t.FirstID() || was == "" {
			continue
		}
		if is := t.Columns[position]; is.Name != was || is.Dropped && (!byHeader || s.computesWith(was)) {
			return columnChanged(was, t)
		}
	}
	return nil
}

func namesOf(t *schema.Table, positions []int) []string {
	names := make([]string, len(positions))
	for i, position := range positions {
		names[i] = t.Columns[position].Name
	}
	return names
}

// Replan carries an import, with its listing, over to the table that has its name now. The statement is read afresh.
// It fails if the input would mean something else in a later generation of the same table, rewritten or not.
func (p *Plan) Replan(spec Spec, current *schema.Table) error {
	isSame := current.FirstID() == p.Table.FirstID()
	if isSame && (spec.Found == nil || spec.FoundIn != p.Table.FirstID()) { // it has taken the name since the statement
		spec.noteColumns(p.Table)
	}
	if err := spec.checkOrder(current); err != nil { // before any error that asks for a retry
		return err
	}
	if isSame && len(spec.Columns) == 0 && spec.Options.Dialect.NoHeader {
		spec.Columns = namesOf(current, p.Columns) // its files lack the columns that were added since
	}
	fresh, err := NewRecipe(spec, current, p.Now)
	if err != nil {
		return err
	}
	p.Table, p.Generation, p.Columns = current, current.Generation, fresh.Columns
	p.Options.Dialect.ColumnsAdded = len(spec.Order) > 0 && len(current.Writable()) > len(p.Columns)
	if p.Removes != nil {
		_, err = sqltype.NewMatcher(current, *p.Removes)
	}
	return err
}

// Repeats says what becomes of rows that are imported twice.
type Repeats int

const (
	RepeatsLoad    Repeats = iota // no key could tell
	RepeatsMayLoad                // a key tells, but only where it has no NULL and no generated id
	RepeatsCollide                // every row would be a duplicate
)

// Repeats says whether the table's keys would notice this input a second time.
func (r *Recipe) Repeats(generatesIDs bool) Repeats {
	best := RepeatsLoad
	for _, index := range r.Table.Indexes {
		if !index.Unique || index.WriteOnly { // an unfinished index may not have the first load's rows yet
			continue
		}
		best = max(best, r.repeatsIn(index, generatesIDs))
	}
	return best
}

// GivesKeys reports whether the rows' primary keys follow from the input and the Reading alone.
func (r *Recipe) GivesKeys(generatesIDs bool) bool {
	return r.repeatsIn(r.Table.Indexes[0], generatesIDs) == RepeatsCollide
}

func (r *Recipe) repeatsIn(index schema.Index, generatesIDs bool) Repeats {
	tells := RepeatsCollide
	for _, position := range index.Columns {
		if column := r.Table.Columns[position]; !r.fills(position) {
			tells = RepeatsLoad
		} else if column.Nullable || column.AutoIncrement && generatesIDs {
			tells = min(tells, RepeatsMayLoad)
		}
	}
	return tells
}
