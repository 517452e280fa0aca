package format

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// IsTyped reports whether a file's values have types of their own, and are not only text.
func (d Dialect) IsTyped(o source.Object) bool {
	kind := d.KindOf(o)
	return kind == Parquet || kind == Avro
}

// KindOf is empty for an unknown type, which Cut refuses.
func (d Dialect) KindOf(o source.Object) Kind {
	kind, _, _ := d.fileType(o.URL)
	return kind
}

// FolderValues spells the values that a file's folders give to the target's columns. Tables store its hash.
func (t Target) FolderValues(fileURL string) string { return t.spellFolders(fileURL, false) }

var paddedInteger = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)$`)

// spellFolders with asStored gives the folders of one integer one spelling.
func (t Target) spellFolders(fileURL string, asStored bool) string {
	if !strings.Contains(fileURL, "=") {
		return ""
	}
	t.Lake = nil // the folders mostly name its partitions, and so tell like files apart
	t.Views = nil
	m := matcher{Target: t, lacking: make([]Field, len(t.Columns))}
	m.startFile(fileURL)
	var values []string
	for slot, field := range m.lacking {
		if asStored && t.Columns[slot].Kind == schema.Int {
			field.Text = paddedInteger.ReplaceAll(field.Text, []byte("$1$2"))
		}
		if !field.Absent {
			values = append(values, fmt.Sprintf("%s=%q", foldName(t.Columns[slot].Name), field.Text))
		}
	}
	slices.Sort(values)
	return strings.Join(values, "/")
}
