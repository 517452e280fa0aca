package format

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

// jsonRows matches the members of one JSON object after another to a target.
type jsonRows struct {
	scan, again jsonScanner
	// keys has the names that were met, and first stands before each object's first.
	keys  map[string]*jsonKey
	first jsonKey
	// remembered is the length of those names.
	remembered int
	// object counts the objects, and filledIn has for each column the last that had it.
	object   int64
	filledIn []int64
	// missing is what a member that an object lacks means, or empty if that is in doubt.
	missing string
	// pieces counts those that were begun.
	pieces int
	// inLine is set if the window begins in a line that has several objects, and unread is what parse has left of one.
	inLine bool
	unread int
}

type jsonKey struct {
	name string
	slot int
	// asWritten is TargetColumn.JSON.
	asWritten bool
	// labelled is for an ENUM, which would take a boolean's 1 for a position.
	labelled bool
	views    []int
	// next came after it last time, as it most likely will again, and gap was the text between their values.
	next *jsonKey
	gap  jsonGap
	// dropped describes the longest nested value that it has had in a piece, if it has no column.
	dropped struct{ piece, length, columns int }
}

func (r *Reader) readJSONLines(ctx context.Context, end int64) error {
	w, slots := &r.window, make([]int, len(r.row))
	for i := range slots {
		slots[i] = i
	}
	if r.json.missing = r.dialect.MissingMember; r.json.missing == "" && !r.top.omitsNulls {
		r.json.missing = missingDefault
	}
	r.json.pieces++
	r.json.inLine = r.top.runsOn
	if err := r.noteWholeDocument(ctx); err != nil {
		return err
	}
	for {
		r.grid.start(w, slots, 0)
		if err := cmp.Or(r.sendObjects(ctx, end), r.flush()); err != nil || w.offset >= end && !r.json.inLine || w.final {
			return err
		}
		if err := w.fill(ctx); err != nil {
			return atLine(err, r.extent.Lines+1)
		}
	}
}

// sendObjects takes the lines that start before end, as far as the window holds them.
func (r *Reader) sendObjects(ctx context.Context, end int64) (err error) {
	for w := &r.window; (w.offset < end || r.json.inLine) && err == nil; {
		before := w.data
		text, ok := r.takeObject()
		if !ok {
			break
		}
		r.extent.Lines++
		if len(text) < 2 || text[0] != '{' || text[len(text)-1] != '}' {
			text = bytes.Trim(text[marksLen(text):], blanks)
		}
		if len(text) == 0 {
			r.extent.SkippedLines++
		} else if r.undecodable(text) {
			err = r.badObject(ctx, text, "", r.wrongEncoding(text))
		} else if column, cause := r.json.parse(&r.columns, &r.grid, text); cause != nil {
			err = r.badObject(ctx, text, column, cause.Error())
		} else {
			if unread := r.json.unread; unread > 0 {
				text, r.json.inLine = text[:len(text)-unread], true
				w.putBack(before[cap(before)-cap(text)+len(text):])
			}
			r.texts.objects[len(r.grid.lines)] = text
			err = r.addRow(r.extent.Lines, len(text))
		}
	}
	return err
}

func (r *Reader) badObject(ctx context.Context, text []byte, column, cause string) error {
	r.noteHeldObjects(text, r.extent.Lines)
	if err := r.badRow(r.extent.Lines, text, column, cause); err != nil {
		return err
	}
	return r.checkOpenDocument(ctx, text)
}

// parse fills the grid's next row from one line, or says what is wrong with it.
func (j *jsonRows) parse(m *matcher, g *grid, text []byte) (column string, cause error) {
	if j.object++; j.keys == nil {
		j.keys, j.filledIn = map[string]*jsonKey{}, make([]int64, len(m.Columns))
	}
	s, key, filled := &j.scan, &j.first, 0
	lists, dropsNested := 0, false // a page may keep its rows under a column's name
	namedInside := 0               // the most columns that a dropped value names
	if s.reset(text); !s.take('{') {
		return "", fmt.Errorf("each line must be one JSON object, not %s", excerpt(text))
	}
	for i := 0; ; i++ {
		var taken int
		key, taken = j.takeUsual(g, key)
		i, filled = i+taken, filled+taken
		gapStart := s.at
		if c := s.peek(); c == '}' {
			s.at++
			break
		} else if i > 0 && c != ',' {
			return "", s.expected("',' or '}'")
		}
		if s.at += min(i, 1); i >= MaxFields {
			return "", fmt.Errorf("the object has more than %d members", MaxFields)
		}
		if key.next != nil && key.gap.begins(text[gapStart:]) {
			s.at = gapStart + len(key.gap.text)
		} else if key.next, cause = j.key(m); cause != nil {
			return "", cause
		} else {
			s.peek()
			key.gap.set(text[gapStart:s.at])
		}
		key = key.next
		opens := s.peek()
		start := s.at
		if key.views != nil {
			j.fillViews(m, g, key)
		}
		value, traits, null, err := s.value(key.asWritten || key.labelled && (opens == 't' || opens == 'f'))
		switch {
		case err != nil:
			return key.name, err
		case key.slot < 0:
			if opens == '[' || opens == '{' {
				dropsNested, namedInside = true, max(namedInside, j.columnsNamedIn(m, key, text[start:s.at]))
			}
		case j.filledIn[key.slot] == j.object:
			return key.name, errors.New("the object has this member twice")
		default:
			g.setCell(key.slot, g.cellOf(value, null), traits)
			j.filledIn[key.slot] = j.object
			if filled++; opens == '[' {
				lists++
			}
		}
	}
	j.unread = 0
	if s.at < len(text) {
		if s.peek() != '{' {
			return "", s.expected("the end of the line")
		}
		j.unread, text = len(text)-s.at, text[:s.at]
	}
	if filled == lists && dropsNested && m.outline(text).isPage() {
		return "", errors.New("the object has a plain value for none of the table's columns, but wraps rows: write each row as an object on a line of its own")
	}
	if namedInside > filled && m.outline(text).outnamed {
		return "", errors.New("the object wraps rows that have more of the table's columns than it has itself: " +
			"write each row as an object on a line of its own, or list the columns to import if the object is the row")
	}
	for i := 0; filled < len(m.Columns); i++ {
		if j.filledIn[i] == j.object {
			continue
		}
		if err := j.fillMissing(m, g, i); err != nil {
			return m.Columns[i].Name, err
		}
		filled++
	}
	return "", nil
}

// fillViews reads the next value for each of a key's views, and leaves it to be read again. That finds any fault in it.
func (j *jsonRows) fillViews(m *matcher, g *grid, key *jsonKey) {
	start, opens := j.scan.at, j.scan.peek()
	_, _, _, err := j.scan.value(true)
	written := j.scan.data[start:j.scan.at]
	if j.scan.at = start; err != nil {
		return
	}
	for _, slot := range key.views {
		view := m.column(slot)
		j.again.reset(append(slices.Grow(j.again.data[:0], len(written)+columns.Slack), written...)) // a scanner may write over its text
		value, traits, null, _ := j.again.value(view.JSON || view.Kind == schema.Enum && (opens == 't' || opens == 'f'))
		g.setCell(slot, g.cellOf(value, null), traits)
	}
}

// columnsNamedIn estimates how many columns a dropped value names. It reads only a value that is longer than the
// member's earlier ones, so that a file of ordinary rows with dropped lists is not parsed twice.
func (j *jsonRows) columnsNamedIn(m *matcher, key *jsonKey, value []byte) int {
	if d := &key.dropped; d.piece != j.pieces || len(value) > d.length {
		named := m.namesIn(value)
		if d.piece != j.pieces {
			d.columns = 0
		}
		d.piece, d.length, d.columns = j.pieces, len(value), max(d.columns, len(named.members), len(named.texts))
	}
	return key.dropped.columns
}

// fillMissing sets a column that the object lacks.
func (j *jsonRows) fillMissing(m *matcher, g *grid, i int) error {
	field := &m.lacking[i]
	if slices.Contains(m.mayBeNull, i) {
		return errors.New(m.folderInDoubt(i))
	}
	if !field.Absent && i < len(m.Columns) {
		m.fromFolders |= content.FolderBit(i)
	}
	if column := m.column(i); field.Absent && !column.FolderOnly {
		switch {
		case column.Nullable && j.missing == missingIsNull:
			field = &Field{Null: true}
		case column.Required:
			return errors.New("the object lacks this column, which belongs to a unique key: write null if that is meant, or give missing_member = 'null'")
		case column.Nullable && column.HasDefault && j.missing == "":
			return mayBeLeftOut
		}
	}
	g.set(i, field)
	for _, view := range m.viewsOf(i) {
		if err := j.fillMissing(m, g, view); err != nil {
			return err
		}
	}
	return nil
}

// key reads the name of a member, and the colon after it.
func (j *jsonRows) key(m *matcher) (*jsonKey, error) {
	j.scan.peek()
	start := j.scan.at
	name, err := j.scan.text()
	if err != nil {
		return nil, err
	}
	if !j.scan.take(':') {
		return nil, j.scan.expected("':'")
	}
	spelt := j.scan.data[start:j.scan.at]
	if key := j.keys[string(spelt)]; key != nil {
		return key, nil
	}
	key := &jsonKey{name: string(name), slot: dropped}
	if slot, known := m.slots[foldName(key.name)]; known {
		key.slot, key.asWritten = slot, slot >= 0 && m.Columns[slot].JSON
		key.labelled, key.views = slot >= 0 && m.Columns[slot].Kind == schema.Enum, m.viewsOf(slot)
	} else if !m.ignoreUnknown {
		return nil, errors.New(unknownColumn(key.name))
	}
	// Columns that are ignored may have ever new names.
	if j.remembered += len(spelt); j.remembered > windowSize {
		j.remembered, j.first.next = 0, nil
		clear(j.keys)
	}
	j.keys[string(spelt)] = key
	return key, nil
}
