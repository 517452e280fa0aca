package lake

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format/parquet"
	"bulkhead/internal/bulk/format/weight"
	"bulkhead/internal/bulk/source"
)

const icebergLog = "metadata/"

// icebergMetadata is a table's metadata file, of any format version.
type icebergMetadata struct {
	FormatVersion   int    `json:"format-version"`
	UUID            string `json:"table-uuid"`
	Location        string
	Schema          icebergSchema
	Schemas         []icebergSchema
	CurrentSchema   *int   `json:"current-schema-id"`
	CurrentSnapshot *int64 `json:"current-snapshot-id"`
	Snapshots       []icebergSnapshot
	Properties      map[string]any
}

type icebergSchema struct {
	ID     int `json:"schema-id"`
	Fields []icebergField
}

type icebergField struct {
	ID       int32
	Name     string
	Type     json.RawMessage
	Required bool
	Default  any `json:"initial-default"`
}

type icebergSnapshot struct {
	ID           int64  `json:"snapshot-id"`
	Parent       *int64 `json:"parent-snapshot-id"`
	ManifestList string `json:"manifest-list"`
	// Manifests takes the list's place in the oldest tables.
	Manifests []string
	Summary   map[string]any
	KeyID     string `json:"key-id"`
}

var (
	metadataEnding = regexp.MustCompile(`\.metadata\.json(\.gz)?$`)
	metadataName   = regexp.MustCompile(`^(?:v(\d+)|(\d+)-[^/]+?)(?:\.gz)?` + metadataEnding.String())
)

func (r *reader) readMetadata(ctx context.Context, url string) (*icebergMetadata, error) {
	files, err := r.lookUp(ctx, source.Named{URL: url})
	if err != nil {
		return nil, err
	}
	var m icebergMetadata
	return &m, r.read(ctx, files[0], func(in io.Reader, meter *weight.Meter) error {
		return json.NewDecoder(meter.ReadJSON(in)).Decode(&m)
	})
}

// newestMetadata stands in for a catalog. It refuses a folder in which the highest number may be a failed commit's,
// or a dropped table's.
func (r *reader) newestMetadata(ctx context.Context, place source.Place) (*icebergMetadata, error) {
	names, err := place.List(ctx, icebergLog)
	if err != nil {
		return nil, err
	}
	versionOf := func(name string) int64 {
		match := metadataName.FindStringSubmatch(name)
		return number(match[1] + match[2])
	}
	unclear := func(a, b string) error {
		return fault.New(fault.BadInput, "%s has both %s and %s, so only its catalog knows the current one: give the URL of that file",
			place.URL(icebergLog), a, b)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return !metadataEnding.MatchString(name) })
	if len(names) == 0 {
		return nil, fault.New(fault.FilesMissing, "%s is no Iceberg table: it has no metadata file in %s", r.root, icebergLog)
	} else if odd := slices.IndexFunc(names, func(name string) bool { return !metadataName.MatchString(name) }); odd >= 0 && len(names) > 1 {
		return nil, unclear(names[odd], names[(odd+1)%len(names)])
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(versionOf(b), versionOf(a)) })
	if len(names) > 1 && versionOf(names[0]) == versionOf(names[1]) {
		return nil, unclear(names[0], names[1])
	}
	newest, err := r.readMetadata(ctx, icebergLog+names[0])
	if err != nil {
		return nil, err
	}
	// A table that was made in another's folder counts from the start again, so it has the lowest number, or shares it.
	for i := len(names) - 1; i > 0 && versionOf(names[i]) == versionOf(names[len(names)-1]); i-- {
		if oldest, err := r.readMetadata(ctx, icebergLog+names[i]); fault.Is(err, fault.FilesMissing) {
			continue // a commit has just removed it
		} else if err != nil {
			return nil, err
		} else if oldest.UUID != newest.UUID {
			return nil, unclear(names[0], names[i])
		}
	}
	return newest, r.checkCommitted(ctx, place, names)
}

// checkCommitted looks for proof that the first and newest of a folder's metadata files was committed.
// Hadoop's tables commit by renaming a file to v1, v2 and so on. Any other catalog writes the file first, and then
// commits elsewhere, so that only a version hint can show it.
func (r *reader) checkCommitted(ctx context.Context, place source.Place, names []string) error {
	isCatalogs := func(name string) bool { return !strings.HasPrefix(name, "v") }
	if !slices.ContainsFunc(names, isCatalogs) {
		return nil
	}
	hint, err := r.readVersionHint(ctx)
	if err != nil {
		return err
	}
	version, _, _ := strings.Cut(names[0], "-")
	spellings := []string{names[0], metadataEnding.ReplaceAllString(names[0], ""), fmt.Sprint(number(version))}
	if isCatalogs(names[0]) && slices.Contains(spellings, hint) {
		return nil
	}
	return fault.New(fault.BadInput, "only its catalog knows whether the newest metadata file of %s was committed: "+
		"give the URL that the catalog has as its metadata location, which is most likely %s",
		r.root, place.URL(icebergLog+names[0]))
}

// readVersionHint returns "" if the table has none.
func (r *reader) readVersionHint(ctx context.Context) (string, error) {
	files, err := r.lookUp(ctx, source.Named{URL: icebergLog + "version-hint.text"})
	if fault.Is(err, fault.FilesMissing) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	var hint strings.Builder
	err = r.read(ctx, files[0], func(in io.Reader, _ *weight.Meter) error {
		const longestHint = 4 << 10
		_, err := io.Copy(&hint, io.LimitReader(in, longestHint))
		return err
	})
	return strings.TrimSpace(hint.String()), err
}

// ancestors returns how many commits lie between the current snapshot and each that it is known to come from.
func (m *icebergMetadata) ancestors() map[int64]int64 {
	parents, back := map[int64]*int64{}, map[int64]int64{}
	for _, snapshot := range m.Snapshots {
		parents[snapshot.ID] = snapshot.Parent
	}
	for id := m.CurrentSnapshot; id != nil; id = parents[*id] {
		if _, seen := back[*id]; seen {
			break
		}
		back[*id] = int64(len(back))
	}
	return back
}

func (m *icebergMetadata) fields() []icebergField {
	for _, schema := range m.Schemas {
		if m.CurrentSchema != nil && schema.ID == *m.CurrentSchema {
			return schema.Fields
		}
	}
	return m.Schema.Fields
}

// nameMapping has the names that fields have in files with no ids.
type nameMapping []struct {
	ID     int32 `json:"field-id"`
	Names  []string
	Fields nameMapping
}

func (f *icebergField) column(mapping nameMapping, room *columnRoom, depth int) (Column, error) {
	column := Column{Name: f.Name, ID: f.ID, Type: Type{Name: primitive(f.Type), Required: f.Required}}
	var inner nameMapping
	for _, mapped := range mapping {
		if mapped.ID == f.ID {
			column.Stored, inner = mapped.Names, mapped.Fields
		}
	}
	if err := room.take(&column); err != nil || column.Type.Name != "" {
		return column, err
	}
	var nested struct {
		Type                string
		Fields              []icebergField
		Element, Key, Value json.RawMessage
		ElementID           int32 `json:"element-id"`
		KeyID               int32 `json:"key-id"`
		ValueID             int32 `json:"value-id"`
	}
	if err := decodeNested(f.Type, &nested, depth); err != nil {
		return column, err
	}
	switch column.Type.Name = nested.Type; nested.Type {
	case parquet.List:
		nested.Fields = []icebergField{{ID: nested.ElementID, Type: nested.Element}}
	case parquet.Map:
		nested.Fields = []icebergField{{ID: nested.KeyID, Type: nested.Key}, {ID: nested.ValueID, Type: nested.Value}}
	}
	for _, field := range nested.Fields {
		member, err := field.column(inner, room, depth+1)
		if err != nil {
			return column, err
		}
		column.Type.Members = append(column.Type.Members, member)
	}
	return column, nil
}

func (m *icebergMetadata) nameMapping() string {
	text, _ := m.Properties["schema.name-mapping.default"].(string)
	return text
}

func (m *icebergMetadata) columns() (columns []Column, _ error) {
	var mapping nameMapping
	if text := m.nameMapping(); text != "" {
		if err := json.Unmarshal([]byte(text), &mapping); err != nil {
			return nil, err
		}
	}
	room := roomForColumns
	for _, field := range m.fields() {
		column, err := field.column(mapping, &room, 0)
		if err != nil {
			return nil, err
		}
		kind := primitive(field.Type)
		column.Typed = !slices.Contains([]string{"string", "binary", "uuid"}, kind) && !strings.HasPrefix(kind, "fixed")
		switch {
		case kind == "variant":
			column.Refusal = "the Iceberg type VARIANT can't be read"
		case field.Default != nil || bytes.Contains(field.Type, []byte(`"initial-default"`)):
			column.Refusal = "a column with an initial-default can't be read"
		}
		columns = append(columns, column)
	}
	if len(columns) == 0 {
		return nil, errors.New("it has no columns")
	}
	return columns, nil
}
