package format

import (
	"fmt"
	"slices"
	"strings"
)

// Where a file's column goes, if not to a position in the target.
const (
	dropped = -1
	// unnamed columns, which spreadsheets add, are dropped if they hold nothing.
	unnamed = -2
)

// matcher finds a target's columns by the names that files give them.
type matcher struct {
	Target
	ignoreUnknown bool
	nullFolder    string
	slots         map[string]int
	// namesLen is that of all the table's names.
	namesLen int
	// url names the file being read.
	url string
	// lacking has what each column and view gets if the file being read lacks it.
	lacking []Field
	// fromFolders is as in content.File, for the file being read.
	fromFolders uint64
	// inputs lists the columns that are an Input.
	inputs []int
	// mayBeNull lists the columns whose folder may stand for NULL or for text.
	mayBeNull []int
}

func newMatcher(target Target, dialect Dialect) matcher {
	target.Listed = target.Listed || dialect.IsLoadData()
	m := matcher{
		Target: target, ignoreUnknown: dialect.IgnoreUnknownColumns, nullFolder: dialect.NullFolder,
		slots: map[string]int{}, lacking: make([]Field, len(target.Columns)+len(target.Views)),
	}
	for _, name := range target.Known {
		m.slots[foldName(name)], m.namesLen = dropped, m.namesLen+len(name)
	}
	for i, column := range target.Columns {
		if column.Input {
			m.inputs = append(m.inputs, i)
		}
		if !column.FolderOnly {
			m.slots[foldName(column.Name)] = i
		}
	}
	return m
}

func foldName(name string) string { return strings.ToLower(strings.TrimSpace(name)) }

// mapping says where each of a file's columns goes.
type mapping struct {
	names []string
	slots []int
	// trailing is set if the last field is only the delimiter that ends each row.
	trailing bool
}

// inOrder is the mapping of a file that doesn't name its columns, and may leave out those that its folders or SET fill.
func (m matcher) inOrder(withoutFolders bool) mapping {
	var result mapping
	for i, column := range m.Columns {
		if !column.FolderOnly && (!withoutFolders || m.lacking[i].Absent && (m.Listed || !column.Computed)) {
			result.names, result.slots = append(result.names, column.Name), append(result.slots, i)
		}
	}
	return result
}

// match maps a file's column names. Its error has no line.
func (m matcher) match(names []string) (mapping, *Error) {
	if len(names) > MaxFields {
		return mapping{}, fatal(0, "the file has more than %d columns", MaxFields)
	}
	result := mapping{names: names, slots: make([]int, len(names))}
	seen := make(map[string]bool, len(names))
	for i, name := range names {
		folded := foldName(name)
		slot, known := m.slots[folded]
		switch {
		case known && seen[folded]:
			return mapping{}, fatal(0, "column %s is named twice", excerpt(name))
		case known:
			seen[folded] = true
		case m.ignoreUnknown:
			slot = dropped
		case folded == "":
			slot = unnamed
		default:
			return mapping{}, fatal(0, "%s", unknownColumn(name))
		}
		result.slots[i] = slot
	}
	if !slices.ContainsFunc(result.slots, func(slot int) bool { return slot >= 0 }) {
		return mapping{}, fatal(0, "the file has none of the columns to import")
	}
	for i, column := range m.Columns {
		if column.Required && !seen[foldName(column.Name)] && m.lacking[i].Absent {
			return mapping{}, &Error{Column: column.Name, Cause: "the file lacks this column, which belongs to a unique key"}
		}
	}
	return result, nil
}

func unknownColumn(name string) string {
	return fmt.Sprintf("the table has no column %s: rename it, or give ignore_unknown_columns", excerpt(name))
}

// excerpt quotes the start of a file's text for a message.
func excerpt[T string | []byte](text T) string {
	const most = 60
	if len(text) > most {
		return fmt.Sprintf("%q...", text[:most])
	}
	return fmt.Sprintf("%q", text)
}

// arrange copies a file's fields to their places in row. It returns the
// position of a value that has no place, or -1.
func (m *mapping) arrange(row, fields []Field) int {
	for i, slot := range m.slots {
		if slot >= 0 {
			row[slot] = fields[i]
		} else if slot == unnamed && len(fields[i].Text) > 0 {
			return i
		}
	}
	return -1
}

// readsAsRow reports whether the table would take the splitter's record.
func (m *matcher) readsAsRow(columns *mapping, s *splitter) bool {
	if !columns.fits(s) || s.isEmptyRow() {
		return false
	}
	row := slices.Clone(m.lacking)
	return columns.arrange(row, s.fields) < 0 && m.isRow(row)
}
