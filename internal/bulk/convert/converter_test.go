package convert

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var (
	bigint  = types["bigint"]
	varchar = schema.Type{Kind: schema.Text, Length: 40}
	// now falls in the second of the two hours that Oslo's clocks show as 02:30.
	now = time.Date(2026, 10, 25, 1, 30, 0, 0, time.UTC)
)

func newTable(t testing.TB, columns ...schema.Column) *schema.Table {
	table, err := schema.New("test", "t", columns, []string{columns[0].Name})
	require.NoError(t, err)
	return table
}

// fieldsOf splits a line in which NULL and ABSENT stand for what they say.
func fieldsOf(line string) (fields []format.Field) {
	for text := range strings.SplitSeq(line, ",") {
		fields = append(fields, format.Field{Text: []byte(text), Null: text == "NULL", Absent: text == "ABSENT"})
	}
	return fields
}

// convertLine spells the row, or what is wrong with it.
func convertLine(c *Converter, line string) string {
	row := make([]codec.Value, len(c.table.Columns))
	bad := c.Row(row, fieldsOf(line))
	if bad == nil {
		bad = c.Check(row)
	}
	if bad != nil {
		return bad.Column + ": " + bad.Cause
	}
	var values []string
	for position, v := range row {
		values = append(values, codec.Format(c.table.Columns[position].Type, v))
	}
	return strings.Join(values, ",")
}

func TestNullsAndDefaults(t *testing.T) {
	c, err := New(newTable(t,
		schema.Column{Name: "id", Type: bigint, AutoIncrement: true},
		schema.Column{Name: "needed", Type: bigint},
		schema.Column{Name: "unit", Type: varchar, Default: "'kg'"},
		schema.Column{Name: "crates", Type: bigint, Nullable: true, Default: "(6 * 7)"},
		schema.Column{Name: "state", Type: types["enum"]},
		schema.Column{Name: "local", Type: types["datetime"], Default: "CURRENT_TIMESTAMP"},
		schema.Column{Name: "instant", Type: types["timestamp"], Default: "CURRENT_TIMESTAMP"},
	), []int{1, 0, 2, 3}, Settings{TimeZone: "Europe/Oslo", Now: now})
	require.NoError(t, err)
	const rest = ",held,2026-10-25 02:30:00,2026-10-25 01:30:00"
	for line, want := range map[string]string{
		"1,5,lb,2":               "5,1,lb,2" + rest,
		"1,ABSENT,ABSENT,ABSENT": "NULL,1,kg,42" + rest,
		"1,0,lb,NULL":            "NULL,1,lb,NULL" + rest,
		"1,NULL,NULL,2":          "unit: the value is NULL, and the column is NOT NULL",
		"ABSENT,5,lb,2":          "needed: the input has no value for it, and it is NOT NULL with no default",
		"1,5,lb,\x1b[2J":         `crates: "\x1b[2J" is not a number`,
	} {
		require.Equal(t, want, convertLine(c, line))
	}
}

func TestDefaultsOfChanceRepeatOnARetry(t *testing.T) {
	table := newTable(t,
		schema.Column{Name: "id", Type: bigint},
		schema.Column{Name: "token", Type: varchar, Default: "(UPPER(UUID()))"},
		schema.Column{Name: "lot", Type: bigint, Default: "(FLOOR(RAND() * 1000000))"},
	)
	run := func(now time.Time, pieces ...uint64) (rows []string) {
		c, err := New(table, []int{0}, Settings{Now: now})
		require.NoError(t, err)
		for _, piece := range pieces {
			c.Begin(piece, "")
			rows = append(rows, convertLine(c, "1"), convertLine(c, "1"))
		}
		return rows
	}
	rows := run(now, 1, 2)
	require.Regexp(t, `^1,[0-9A-F-]{36},\d+$`, rows[0])
	require.Equal(t, rows[2:], run(now, 2))
	seen := map[string]bool{}
	for _, row := range append(rows, run(now.Add(time.Microsecond), 1)...) {
		seen[row] = true
	}
	require.Len(t, seen, 6, "other rows, pieces and jobs get other values")
}

func TestADefaultThatIsSeldomLongCountsAsLong(t *testing.T) {
	table := newTable(t,
		schema.Column{Name: "id", Type: bigint},
		schema.Column{Name: "note", Type: schema.Type{Kind: schema.Text, Length: 9000}, Default: "(IF(RAND() < 0.2, REPEAT('x', 9000), ''))"},
	)
	for job := range 20 {
		c, err := New(table, []int{0}, Settings{Now: now.Add(time.Duration(job) * time.Second)})
		require.NoError(t, err)
		require.Equal(t, 9000, c.DefaultBytes())
	}
}

func TestChecks(t *testing.T) {
	table := newTable(t,
		schema.Column{Name: "id", Type: bigint},
		schema.Column{Name: "price", Type: types["price"], Nullable: true},
		schema.Column{Name: "state", Type: types["enum"]},
	)
	table.Checks = []schema.Check{{Name: "paid", Expression: "price > 0 OR state = 'held'", Columns: []int{1, 2}}}
	c, err := New(table, []int{0, 1, 2}, Settings{})
	require.NoError(t, err)
	require.Equal(t, "1,0.01,Süd", convertLine(c, "1,0.005,Süd"))
	require.Equal(t, "1,NULL,Süd", convertLine(c, "1,NULL,Süd"))
	require.Equal(t, "1,0.00,held", convertLine(c, "1,0,held"))
	require.Contains(t, convertLine(c, "1,0.004,Süd"), "price, state: the CHECK constraint paid is violated")
}

func TestBadSettingsAreRefused(t *testing.T) {
	for _, settings := range []Settings{{DateFormat: "%d/%m"}, {DateFormat: "iso"}, {DecimalSeparator: ";"}, {TimeZone: "Mars/Olympus"}} {
		_, err := New(newTable(t, schema.Column{Name: "id", Type: bigint}), []int{0}, settings)
		require.True(t, fault.Is(err, fault.BadInput), "%+v: %v", settings, err)
	}
}

func shipment(t testing.TB) (c *Converter, row []codec.Value, fields []format.Field) {
	port := schema.Type{Kind: schema.Text, Length: 5, Fixed: true}
	var columns []schema.Column
	var positions []int
	for i, columnType := range []schema.Type{bigint, varchar, varchar, bigint, port, port, varchar, types["weight"], types["price"], types["datetime"], varchar} {
		columns, positions = append(columns, schema.Column{Name: string(rune('a' + i)), Type: columnType, Nullable: i > 0}), append(positions, i)
	}
	c, err := New(newTable(t, columns...), positions, Settings{})
	require.NoError(t, err)
	return c, make([]codec.Value, len(columns)),
		fieldsOf("10004417203,PARCEU0412398871204456,BIL-204411873305119,1730042,NOOSL,USBOS,DELIVERED,14.208,61.40,2026-05-17 09:41:03,NULL")
}

func TestCommonTypesDoNotAllocate(t *testing.T) {
	c, row, fields := shipment(t)
	require.Nil(t, c.Row(row, fields))
	require.Zero(t, testing.AllocsPerRun(10, func() { c.Row(row, fields) }))
	for name, text := range map[string]string{"double": "-12.625", "wide": "123456789012345678901.25", "micros": "2027-04-03T04:05:06.789Z", "date": "25/12/2027", "enum_ci": "SUD"} {
		parse, field := spelling{zone: time.UTC}.parser(types[name]).parse, &format.Field{Text: []byte(text)}
		require.NoError(t, parse(&row[0], field))
		require.Zero(t, testing.AllocsPerRun(10, func() { _ = parse(&row[0], field) }), name)
	}
}

func BenchmarkRow(b *testing.B) {
	c, row, fields := shipment(b)
	for b.Loop() {
		c.Row(row, fields)
	}
}
