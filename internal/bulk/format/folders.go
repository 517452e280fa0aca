package format

import (
	"net/url"
	"slices"
	"strings"

	"bulkhead/internal/bulk/content"
)

var (
	// nullFolders are the values that Hive and Spark, and Flink, give the folder of a NULL.
	nullFolders = []string{"__HIVE_DEFAULT_PARTITION__", "__DEFAULT_PARTITION__"}
	// nullWords are how DuckDB, Java, Python and pandas print a NULL in a folder's name. They print text the same way.
	nullWords = []string{"NULL", "null", "None", "nan", "NaN", "NaT", "<NA>", `\N`}
)

// startFile notes the values that folders named column=value give to a file. The innermost wins.
func (m *matcher) startFile(fileURL string) {
	m.url, m.mayBeNull, m.fromFolders = fileURL, m.mayBeNull[:0], 0
	for i := range m.lacking {
		m.lacking[i] = Field{Absent: true}
	}
	if m.Lake != nil {
		return
	}
	for folder := range strings.SplitSeq(fileURL[:strings.LastIndexByte(fileURL, '/')+1], "/") {
		name, value, found := strings.Cut(folder, "=")
		if !found {
			continue
		}
		name = foldName(unescapeFolder(name))
		if slot := slices.IndexFunc(m.Columns, func(c TargetColumn) bool { return foldName(c.Name) == name }); slot >= 0 {
			m.lacking[slot] = Field{Text: []byte(unescapeFolder(value)), Null: slices.Contains(nullFolders, value)}
		}
	}
	for slot := range m.Columns {
		if field := &m.lacking[slot]; slices.Contains(nullWords, string(field.Text)) {
			field.Null = m.nullFolder == folderIsNull
			if m.nullFolder == "" {
				m.mayBeNull = append(m.mayBeNull, slot)
			}
		}
	}
	copyToViews(m, m.lacking)
}

// folderInDoubt is the cause for a column of mayBeNull that the file does not fill itself.
func (m *matcher) folderInDoubt(slot int) string {
	return "its folder has the value " + excerpt(m.lacking[slot].Text) + ", which " + folderMayBeNull.Error()
}

// unescapeFolder undoes the writers' percent-encoding. A name that is not so encoded stands as it is.
func unescapeFolder(name string) string {
	if plain, err := url.PathUnescape(name); err == nil {
		return plain
	}
	return name
}

// ValuesTaken is FolderValues for the columns that a file's rows have really taken from there: see content.File.
// With asStored, hub=07 and hub=7 give an integer column one value.
func (t Target) ValuesTaken(fileURL string, fromFolders uint64, asStored bool) string {
	if fromFolders == 0 {
		return ""
	}
	all := t.Columns
	t.Columns = nil
	for slot, column := range all {
		if fromFolders&content.FolderBit(slot) != 0 {
			t.Columns = append(t.Columns, column)
		}
	}
	return t.spellFolders(fileURL, asStored)
}
