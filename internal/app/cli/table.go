package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
	"unicode"

	"bulkhead/internal/app/sqlclient"
)

// wideRow is the most columns that a lone row is laid across on a terminal.
const wideRow = 12

type table struct{ *tabwriter.Writer }

func newTable(out io.Writer, headings ...string) table {
	t := table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		cells := make([]any, len(headings))
		for i, heading := range headings {
			cells[i] = heading
		}
		t.row(cells...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = plain(cell)
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// plain spells a value on one line. Control characters from users' files and
// labels are escaped, so that they cannot act on the terminal.
func plain(value any) string {
	switch v := value.(type) {
	case nil:
		return "NULL"
	case json.RawMessage:
		value = string(v)
	}
	var out strings.Builder
	for _, r := range fmt.Sprint(value) {
		if unicode.IsControl(r) {
			out.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		} else {
			out.WriteRune(r)
		}
	}
	return out.String()
}

func (c client) printWarning(message string) { c.PrintErrln("Warning:", plain(message)) }

func (c client) printResult(result sqlclient.Result) error {
	for _, warning := range result.Warnings {
		c.printWarning(warning)
	}
	if c.json {
		return printJSON(c.Command, result.Rows)
	}
	// A job's row, as IMPORT returns it, would wrap several times.
	if len(result.Rows) == 1 && len(result.Columns) > wideRow && isTerminal(c.OutOrStdout()) {
		return c.printRecord(result.Rows[0])
	}
	out := newTable(c.OutOrStdout(), result.Columns...)
	cells := make([]any, len(result.Columns))
	for _, row := range result.Rows {
		for i, column := range result.Columns {
			cells[i] = row[column]
		}
		out.row(cells...)
	}
	return out.Flush()
}

// printRecord prints one row, a column to a line.
func (c client) printRecord(row sqlclient.Row) error {
	if c.json {
		return printJSON(c.Command, row)
	}
	out := newTable(c.OutOrStdout())
	for _, name := range slices.Sorted(maps.Keys(row)) {
		out.row(name, row[name])
	}
	return out.Flush()
}
