package encode

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/bulk/plan"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
)

var allTypes = []schema.Type{
	{Kind: schema.Int, Bits: 8},
	{Kind: schema.Int, Bits: 32, Unsigned: true},
	{Kind: schema.Int, Bits: 64},
	{Kind: schema.Int, Bits: 64, Unsigned: true},
	{Kind: schema.Decimal, Precision: 2, Scale: 2},
	{Kind: schema.Decimal, Precision: 6},
	{Kind: schema.Decimal, Precision: 5, Scale: 2},
	{Kind: schema.Decimal, Precision: 18, Scale: 3},
	{Kind: schema.Decimal, Precision: 40, Scale: 10},
	{Kind: schema.Float, Bits: 32},
	{Kind: schema.Float, Bits: 64},
	{Kind: schema.Year},
	{Kind: schema.Date},
	{Kind: schema.DateTime},
	{Kind: schema.DateTime, Scale: 6},
	{Kind: schema.Timestamp, Scale: 3},
	{Kind: schema.Time, Scale: 1},
	{Kind: schema.Text, Length: 6, Fixed: true},
	{Kind: schema.Text, Length: 8},
	{Kind: schema.Text, Length: 300},
	{Kind: schema.Text, Length: 300, Collation: "utf8mb4_0900_ai_ci"},
	{Kind: schema.Text, Length: 40, Collation: "utf8mb4_general_ci"},
	{Kind: schema.Binary, Length: 6, Fixed: true},
	{Kind: schema.Binary, Length: 300},
	{Kind: schema.Enum, Labels: []string{"a", "é", "", "A", "2"}, Collation: "utf8mb4_0900_ai_ci"},
	{Kind: schema.JSON},
}

// drawText spells a value of the type, most often plainly and in range.
func drawText(r *rand.Rand, t schema.Type) string {
	digits := func(most int) (text string) {
		for range 1 + r.IntN(1+r.IntN(most)) {
			text += oneOf(r, "0", "0", "1", "2", "3", "4", "5", "6", "7", "8", "9", "9")
		}
		return text
	}
	var text string
	switch sign := oneOf(r, "", "", "", "-"); t.Kind {
	case schema.Int, schema.Year:
		text = oneOf(r, sign+digits(max(t.Bits/3, 4)), sign+digits(3), oneOf(r, "127", "-128", "128", "-9223372036854775808", "9223372036854775808", "18446744073709551615"))
	case schema.Decimal, schema.Float, schema.JSON:
		text = sign + digits(max(t.Precision-t.Scale, t.Bits/4, 2)) + oneOf(r, "", ".", "."+digits(t.Scale+t.Bits/4+1), "."+digits(t.Scale+t.Bits/4+1))
	case schema.Date, schema.DateTime, schema.Timestamp:
		text = fmt.Sprintf("%04d-%02d-%02d", oneOf(r, 0, 1900, 1969, 1970, 2000, 2024, 2026, 2038, 9999), oneOf(r, 1, 2, 2, 3, 12, r.IntN(14)), oneOf(r, 1, 29, 31, r.IntN(33)))
		if r.IntN(4) > 0 {
			text += fmt.Sprintf("%s%02d:%02d:%02d", oneOf(r, " ", "T"), r.IntN(25), r.IntN(61), r.IntN(61)) + oneOf(r, "", "."+digits(9)) + oneOf(r, "", "", "", "Z", "+00", "+00:00", "-02:00")
		}
	case schema.Time:
		text = fmt.Sprintf("%s%d:%02d:07.%s", sign, r.IntN(900), r.IntN(61), digits(3))
	default:
		for range r.IntN(1 + r.IntN(int(min(t.Length, 60))+2)) {
			text += oneOf(r, "a", "A", "a", "2", "é", " ", ",", `"`, "\n", "\r", "\x01", `\N`, "世", "abcdefgh")
		}
	}
	if at := r.IntN(len(text) + 1); r.IntN(20) == 0 {
		text = strings.ToValidUTF8(text[:at]+oneOf(r, "", " ", ".", ",", "-", "/", ":", "e", "0", "µ")+text[min(at+r.IntN(2), len(text)):], "")
	}
	return text
}

func drawTable(t *testing.T, r *rand.Rand) *schema.Table {
	all, key := []schema.Column{{Name: "c0", Type: int64Type, Nullable: true}}, []string(nil)
	for i := range 1 + r.IntN(4) {
		column := schema.Column{Name: fmt.Sprint("c", i+1), Type: oneOf(r, allTypes...), Nullable: r.IntN(3) > 0}
		if column.Type.Kind == schema.Text || column.Type.Kind == schema.Decimal {
			column.Default = oneOf(r, "", "'0.5'")
		}
		if all = append(all, column); r.IntN(3) == 0 && column.Type.Kind != schema.JSON {
			key = append(key, column.Name)
		}
	}
	table, err := schema.New("db", "t", all, key)
	require.NoError(t, err)
	if r.IntN(4) == 0 {
		table, err = schema.Change{Clauses: []schema.Clause{{Op: schema.DropColumn, Name: "c0"}}}.Apply(table)
		require.NoError(t, err)
	}
	return table
}

// drawRecord returns a line of CSV or of JSON, and the fields that it stands for.
func drawRecord(r *rand.Rand, table *schema.Table, target format.Target, inJSON bool) (line string, fields []format.Field) {
	var spelt []string
	for i, column := range target.Columns {
		text := drawText(r, table.Columns[table.Visible[i]].Type)
		field := format.Field{Text: []byte(text), UTF8: true, Null: r.IntN(8) == 0}
		switch quoted, _ := json.Marshal(text); {
		case inJSON && !column.Required && r.IntN(8) == 0:
			fields = append(fields, format.Field{Absent: true})
			continue
		case inJSON && field.Null:
			text = "null"
		case inJSON && json.Valid(field.Text) && strings.Trim(text, "-.0123456789") == "":
			field.Typed = true
		case inJSON:
			if text = string(quoted); column.JSON {
				field.Text = quoted
			}
		case field.Null:
			text = `\N`
			if i > 0 {
				text = oneOf(r, text, "")
			}
		case text == "" || text == `\N` || strings.ContainsAny(text, ",\"\r\n") || r.IntN(8) == 0:
			text = `"` + strings.ReplaceAll(text, `"`, `""`) + `"`
		}
		if inJSON {
			text = `"` + column.Name + `":` + oneOf(r, "", "", " ") + text
		} else {
			field.Delimiter = ','
		}
		spelt, fields = append(spelt, text), append(fields, field)
	}
	if line = strings.Join(spelt, ","); inJSON {
		line = "{" + line + "}"
	}
	return line + oneOf(r, "\n", "\n", "\r\n"), fields
}

// transcript is what a task gave: each row's place, key and value.
type transcript struct {
	rows []string
	bad  []format.Error
}

func (s *transcript) add(place Place, key, value []byte) {
	s.rows = append(s.rows, fmt.Sprintf("%v %x %x", place, key, value))
}

// requireNumbers wants a number wherever a column can hold one, since digests depend on it.
func requireNumbers(t *testing.T, column *columns.Column, n int) {
	var parsed columns.Scratch
	parsed.Reset()
	for i := range n {
		parsed.Add(column.AppendField(parsed.Text, i))
	}
	want := parsed.Column(column.Field)
	require.Equal(t, want.Numbers, column.Numbers)
	for i, cell := range want.Cells {
		require.Equal(t, cell.IsNumber(), column.Cells[i].IsNumber())
	}
}

// rowWise makes rows one at a time, with the parsers and the encoder of INSERT.
func rowWise(t *testing.T, recipe *plan.Recipe, into *transcript) func(Place, []format.Field) {
	converter, err := recipe.Converter()
	require.NoError(t, err)
	table, row := codec.New(recipe.Table.WithShards(8)), make([]codec.Value, len(recipe.Table.Columns))
	return func(place Place, fields []format.Field) {
		if bad := converter.Row(row, fields); bad != nil {
			into.bad = append(into.bad, format.Error{Piece: place.Piece, Line: place.Line, Column: bad.Column, Cause: bad.Cause, Code: bad.Code})
			return
		}
		if position, ok := recipe.Table.RowIDColumn(); ok {
			row[position] = codec.RowID(uint64(recipe.Origin), uint64(len(into.rows)))
		}
		key, value := table.AppendRow(nil, nil, row)
		into.add(place, key[codec.PrefixLen:], value)
	}
}

func requireRead(t *testing.T, dir string, recipe *plan.Recipe, want transcript) {
	sources, task := taskOf(t, dir)
	var got transcript
	result, err := Read(t.Context(), sources, recipe, codec.New(recipe.Table.WithShards(8)), task, func(rows Rows) error {
		require.LessOrEqual(t, rows.Len, columns.BatchLen)
		for i, place := range rows.Places {
			got.add(place, columns.AppendEntry(nil, rows.Key(), i), columns.AppendEntry(nil, rows.Payload(), i))
		}
		for i := range rows.Columns {
			requireNumbers(t, &rows.Columns[i], rows.Len)
		}
		return nil
	})
	require.NoError(t, err)
	require.Nil(t, result.Failure)
	require.Zero(t, result.Unlisted)
	require.Len(t, result.BadRows, len(want.bad))
	for i, bad := range want.bad {
		if bad.Text == "" { // a row of Parquet has none of its own
			bad.Text = result.BadRows[i].Text
		}
		require.Equal(t, bad, result.BadRows[i])
	}
	require.Equal(t, want.rows, got.rows)
}

func drawRecipe(t *testing.T, r *rand.Rand, table *schema.Table) *plan.Recipe {
	recipe, err := plan.NewRecipe(plan.Spec{TimeZone: oneOf(r, "UTC", "UTC", "Europe/Oslo"), Options: plan.Options{
		MaxBadRows: plan.MaxBadRows, DecimalSeparator: oneOf(r, "", "", ".", ","), DateFormat: oneOf(r, "", "", "dmy", "ydm"),
	}}, table, time.Now())
	require.NoError(t, err)
	return &recipe
}

// failsAlone reads a bad record of CSV as a file's only one. It may fail the task only if a later line has
// the commas of a row, and must if an inner line is plainly a good row.
func failsAlone(t *testing.T, dir string, recipe *plan.Recipe, record string, bad format.Error) bool {
	names := recipe.Target().Known
	later := strings.Split(strings.TrimSuffix(record, "\n"), "\n")[1:]
	if !slices.ContainsFunc(later, func(line string) bool { return strings.Count(line, ",") >= len(names)-1 }) {
		return false
	}
	require.NoError(t, os.WriteFile(filepath.Join(dir, "alone.csv"), []byte(strings.Join(names, ",")+"\n"+record), 0o600))
	sources, task := taskOf(t, dir)
	result, err := Read(t.Context(), sources, recipe, codec.New(recipe.Table.WithShards(8)), task, func(Rows) error { return errors.New("a bad row was stored") })
	require.NoError(t, err)
	if result.Failure != nil {
		require.Contains(t, result.Failure.Cause, bad.Cause+"; it is not skipped", "%q", record)
		require.Equal(t, format.Error{Line: 2, Column: bad.Column, Cause: result.Failure.Cause}, *result.Failure)
		return true
	}
	var inner transcript
	for _, line := range later[:len(later)-1] {
		var fields []format.Field
		for text := range strings.SplitSeq(line, ",") {
			fields = append(fields, format.Field{Text: []byte(text), UTF8: true, Null: text == "" || text == `\N`, Delimiter: ','})
		}
		if len(fields) == len(names) && !strings.ContainsAny(line, "\"\r") && strings.Trim(line, ", ") != "" {
			rowWise(t, recipe, &inner)(Place{}, fields)
		}
	}
	require.Empty(t, inner.rows, "%q was skipped with the rows in it", record)
	return false
}

func TestBatchesHoldWhatRowsWould(t *testing.T) {
	for seed := range uint64(300) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, dir, aside := rand.New(rand.NewPCG(seed, 1)), t.TempDir(), t.TempDir()
			table := drawTable(t, r)
			recipe := drawRecipe(t, r, table)
			var want transcript
			add, target := rowWise(t, recipe, &want), recipe.Target()
			for piece := range 3 {
				var file strings.Builder
				name, line := oneOf(r, ".csv", ".csv", ".jsonl"), int64(1)
				if name == ".csv" {
					file.WriteString(strings.Join(target.Known, ",") + "\n")
					line++
				}
				for range r.IntN(oneOf(r, 10, 400, 400, 400+int(seed%40/39)*20_000)) {
					text, fields := drawRecord(r, table, target, name == ".jsonl")
					bad := len(want.bad)
					if add(Place{piece, line}, fields); len(want.bad) > bad && failsAlone(t, aside, recipe, text, want.bad[bad]) {
						want.bad = want.bad[:bad]
						continue
					} else if record := strings.TrimSuffix(strings.TrimSuffix(text, "\n"), "\r"); len(want.bad) > bad {
						want.bad[bad].Text = strings.ToValidUTF8(record[:min(len(record), recipe.Options.LongestRowText())], "\uFFFD")
					}
					file.WriteString(text)
					line += int64(strings.Count(text, "\n"))
				}
				require.NoError(t, os.WriteFile(filepath.Join(dir, fmt.Sprint(piece, name)), []byte(file.String()), 0o600))
			}
			requireRead(t, dir, recipe, want)
		})
	}
}

// drawTyped returns a Parquet type, and what draws a value of it with its spelling.
func drawTyped(r *rand.Rand) (parquet.Node, func() (parquet.Value, string)) {
	number := func() int64 {
		return int64(r.Uint64()) >> r.IntN(64) / oneOf[int64](r, 1, 1000, 1e6) * oneOf[int64](r, 1, 1, 1000, 1e6)
	}
	scale, instant := r.IntN(4), r.IntN(2) == 0
	spell := func(v int64) string {
		return codec.Format(schema.Type{Kind: schema.Decimal, Scale: scale}, codec.Value{Int: v})
	}
	switch r.IntN(8) {
	case 0:
		return parquet.Int(64), func() (parquet.Value, string) { v := number(); return parquet.Int64Value(v), fmt.Sprint(v) }
	case 1:
		return parquet.Decimal(scale, 18, parquet.Int64Type), func() (parquet.Value, string) { v := number(); return parquet.Int64Value(v), spell(v) }
	case 2:
		return parquet.Decimal(scale, 38, parquet.FixedLenByteArrayType(16)), func() (parquet.Value, string) {
			v := number()
			return parquet.FixedLenByteArrayValue(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, uint64(v>>63)), uint64(v))), spell(v)
		}
	case 3:
		return parquet.Leaf(parquet.DoubleType), func() (parquet.Value, string) {
			v := oneOf(r, float64(r.Int32()-1<<30)/1000, float64(r.Int32()), 1e300, math.Inf(1), math.Copysign(0, -1))
			return parquet.DoubleValue(v), strings.Replace(strconv.FormatFloat(v, 'f', -1, 64), "1"+strings.Repeat("0", 300), "1e+300", 1)
		}
	case 4:
		return parquet.Date(), func() (parquet.Value, string) {
			v := oneOf(r, r.Int32N(4e6)-1e6, -719_469, 2_932_896, 2_932_897)
			return parquet.Int32Value(v), time.Unix(int64(v)*codec.SecondsPerDay, 0).UTC().Format(time.DateOnly)
		}
	case 5:
		return parquet.String(), func() (parquet.Value, string) {
			v := drawText(r, schema.Type{Kind: schema.Text, Length: 8})
			if r.IntN(200) == 0 {
				v = oneOf(r, v+"\xc3", "\xa9"+v)
			}
			return parquet.ByteArrayValue([]byte(v)), v
		}
	}
	unit := oneOf(r, parquet.Millisecond, parquet.Microsecond, parquet.Nanosecond)
	return parquet.TimestampAdjusted(unit, instant), func() (parquet.Value, string) {
		v, perSecond := number(), int64(time.Second/unit.Duration())
		text := time.Unix(v/perSecond, v%perSecond*int64(unit.Duration())).UTC().Format(time.DateTime + ".999999999")
		if instant {
			text += "+00:00"
		}
		return parquet.Int64Value(v), text
	}
}

func TestParquetNumbersMeanWhatTheirSpellingDoes(t *testing.T) {
	for seed := range uint64(600) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r, dir := rand.New(rand.NewPCG(seed, 2)), t.TempDir()
			table, err := schema.New("db", "t", []schema.Column{{Name: "v", Type: oneOf(r, allTypes[:20]...), Nullable: r.IntN(3) > 0}}, nil)
			require.NoError(t, err)
			recipe := drawRecipe(t, r, table)
			node, draw := drawTyped(r)
			typed := node.Type().Kind() != parquet.ByteArray
			if r.IntN(2) == 0 {
				node = parquet.Encoded(node, &parquet.RLEDictionary)
			}
			var file bytes.Buffer
			var want transcript
			add, w := rowWise(t, recipe, &want), parquet.NewWriter(&file, parquet.NewSchema("", parquet.Group{"v": parquet.Optional(node)}), parquet.PageBufferSize(1<<10))
			for line := range r.Int64N(300) {
				value, text := draw()
				null := r.IntN(8) == 0
				if value = value.Level(0, 1, 0); null {
					value = parquet.NullValue().Level(0, 0, 0)
				}
				_, err := w.WriteRows([]parquet.Row{{value}})
				require.NoError(t, err)
				add(Place{0, line + 1}, []format.Field{{Text: []byte(text), Typed: typed, Null: null}})
			}
			require.NoError(t, w.Close())
			require.NoError(t, os.WriteFile(filepath.Join(dir, "in.parquet"), file.Bytes(), 0o600))
			requireRead(t, dir, recipe, want)
		})
	}
}
