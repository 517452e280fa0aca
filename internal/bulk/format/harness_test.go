package format

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/content"
	"bulkhead/internal/bulk/source"
	"bulkhead/internal/data/schema"
)

// target makes a target from names. A name that ends in ! is required, and one
// that ends in {} is JSON, and in # binary. A row is what has a number, or nothing, for id.
// The others are text and take NULL, and a has a default.
func target(names string) Target {
	t := Target{SamplesAllRows: true}
	for name := range strings.FieldsSeq(names) {
		plain := strings.TrimRight(name, "!{}#")
		t.Columns = append(t.Columns, TargetColumn{Name: plain, Required: strings.HasSuffix(name, "!"), JSON: strings.HasSuffix(name, "{}"), Binary: strings.HasSuffix(name, "#")})
		if column := &t.Columns[len(t.Columns)-1]; plain != "id" {
			column.Kind, column.Nullable, column.HasDefault = schema.Text, true, plain == "a"
		}
		t.Known = append(t.Known, plain)
	}
	t.IsRow = func(fields []Field) bool {
		_, err := strconv.Atoi(string(fields[0].Text))
		return t.Columns[0].Name != "id" || err == nil
	}
	return t
}

// transcript writes down what a sink is told, with lines counted from the top of the file.
type transcript struct {
	entries      []string
	lines, skips int64
	rereads      int
	content      content.File
}

func (s *transcript) Rows(batch *Batch) error {
	texts := make([]string, len(batch.Columns))
	for row, line := range batch.Lines {
		for i := range texts {
			var field Field
			batch.Columns[i].Field(&field, row)
			switch texts[i] = string(field.Text); {
			case field.Absent:
				texts[i] = "<default>"
			case field.Null:
				texts[i] = "<null>"
			}
		}
		s.entries = append(s.entries, fmt.Sprintf("%d: %s", s.lines+line, strings.Join(texts, "|")))
	}
	return nil
}

func (s *transcript) BadRow(_ int, line int64, column, cause string) error {
	s.entries = append(s.entries, fmt.Sprintf("%d: bad %s: %s", s.lines+line, column, cause))
	return nil
}

type options = map[string]string

// input is a file, and how to read it.
type input struct {
	name    string
	content string
	columns string
	options options
	// pieceSize of 0 reads the file whole.
	pieceSize int64
	memory    int64
}

func (in input) open(t testing.TB, dir string) (*Reader, []Piece) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, in.name)), 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(dir, in.name), []byte(in.content), 0o600))
	sources := source.New(source.Config{FileRoot: dir, Memory: in.memory})
	objects, err := sources.List(t.Context(), "file://"+in.name, nil)
	require.NoError(t, err)
	dialect, err := ParseDialect(maps.Clone(in.options))
	require.NoError(t, err)
	if in.pieceSize == 0 {
		in.pieceSize = 1 << 40
	}
	pieces, err := Cut(objects[0], dialect, in.pieceSize)
	require.NoError(t, err)
	return NewReader(sources, dialect, target(in.columns)), pieces
}

// read does as an import does: it reads a piece again if the one before doesn't confirm its start.
func (in input) read(t testing.TB, dir string) *transcript {
	t.Helper()
	reader, pieces := in.open(t, dir)
	s, end := &transcript{}, int64(0)
	for _, piece := range pieces {
		kept := len(s.entries)
		extents, err := reader.Read(t.Context(), []Piece{piece}, s)
		if extents[0].Start != end {
			s.entries, piece.Moved, piece.Start, piece.Exact = s.entries[:kept], end-piece.Start, end, true
			s.rereads++
			extents, err = reader.Read(t.Context(), []Piece{piece}, s)
			require.Equal(t, end, extents[0].Start)
		}
		if inFile, ok := errors.AsType[*Error](err); ok {
			s.entries = append(s.entries, fmt.Sprintf("%d: fatal %v", s.lines+inFile.Line, err))
			return s
		}
		require.NoError(t, err)
		s.content.Append(reader.Contents().Joined())
		end, s.lines, s.skips = extents[0].End, s.lines+extents[0].Lines, s.skips+extents[0].SkippedLines
	}
	require.EqualValues(t, len(in.content), end, "every byte is consumed")
	var stored content.Sum
	_, _ = stored.Write([]byte(in.content))
	require.Equal(t, stored, s.content.Stored, "every byte is summed once")
	return s
}

// requireEntries compares entries. A wanted one that ends in ... is a prefix.
func requireEntries(t testing.TB, want []string, got *transcript) {
	t.Helper()
	entries := append([]string(nil), got.entries...)
	for i := range min(len(want), len(entries)) {
		if prefix, ok := strings.CutSuffix(want[i], "..."); ok && strings.HasPrefix(entries[i], prefix) {
			entries[i] = want[i]
		}
	}
	require.Equal(t, want, entries)
}
