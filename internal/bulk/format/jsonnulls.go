package format

import (
	"bytes"
	"encoding/json"
	"maps"
	"regexp"
	"slices"

	"bulkhead/internal/data/schema"
)

// judgedObjects is how many of a file's first objects show who wrote it. Every task reads them, so all agree.
const judgedObjects = 100

// quotedInteger is how BigQuery writes every integer.
var quotedInteger = regexp.MustCompile(`^"(0|-?[1-9]\d*)"$`)

// mayOmitNulls reports whether a JSON file shows a sign of a writer that leaves out NULL members, where that would matter.
func (r *Reader) mayOmitNulls(url string, top []byte) bool {
	m := &r.columns
	if r.dialect.Exporter == Spark || sparkPart.MatchString(url) {
		return true
	} else if r.dialect.MissingMember != "" || !m.hasNullableDefault() {
		return false
	}
	// allQuoted has the integer columns that were met.
	allQuoted := map[int]bool{}
	objects := json.NewDecoder(bytes.NewReader(top))
	for range judgedObjects {
		var members map[string]json.RawMessage
		if err := objects.Decode(&members); err != nil {
			break
		}
		for name, value := range members {
			slot, known := m.slots[foldName(name)]
			if !known || slot < 0 || m.Columns[slot].JSON {
				continue
			} else if string(value) == "null" {
				return false
			}
			if so, met := allQuoted[slot]; (m.Columns[slot].Kind == schema.Int || m.Columns[slot].FeedsInteger) && (so || !met) {
				allQuoted[slot] = quotedInteger.Match(value)
			}
		}
	}
	return isNamedAsWarehouses(url) || slices.Contains(slices.Collect(maps.Values(allQuoted)), true)
}

func (m *matcher) hasNullableDefault() bool {
	for slot := range m.Columns {
		for _, slot := range append(slices.Clone(m.viewsOf(slot)), slot) {
			if column := m.column(slot); column.Nullable && column.HasDefault {
				return true
			}
		}
	}
	return false
}
