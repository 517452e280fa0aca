package convert

import (
	"strings"
	"testing"
	"time"
	"unicode/utf8"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
)

var types = map[string]schema.Type{
	"tinyint":   {Kind: schema.Int, Bits: 8},
	"unsigned":  {Kind: schema.Int, Bits: 64, Unsigned: true},
	"bigint":    {Kind: schema.Int, Bits: 64},
	"price":     {Kind: schema.Decimal, Precision: 9, Scale: 2},
	"weight":    {Kind: schema.Decimal, Precision: 9, Scale: 3},
	"fraction":  {Kind: schema.Decimal, Precision: 2, Scale: 2},
	"wide":      {Kind: schema.Decimal, Precision: 40, Scale: 10},
	"float":     {Kind: schema.Float, Bits: 32},
	"double":    {Kind: schema.Float, Bits: 64},
	"year":      {Kind: schema.Year},
	"date":      {Kind: schema.Date},
	"datetime":  {Kind: schema.DateTime},
	"micros":    {Kind: schema.DateTime, Scale: 6},
	"timestamp": {Kind: schema.Timestamp},
	"time":      {Kind: schema.Time, Scale: 1},
	"char":      {Kind: schema.Text, Length: 3, Fixed: true},
	"varchar":   {Kind: schema.Text, Length: 3},
	"text":      {Kind: schema.Text, Length: 4, Large: true},
	"binary":    {Kind: schema.Binary, Length: 3, Fixed: true},
	"enum":      {Kind: schema.Enum, Labels: []string{"held", "Süd", "1"}},
	"enum_ci":   {Kind: schema.Enum, Labels: []string{"held", "Süd"}, Collation: "utf8mb4_0900_ai_ci"},
	"json":      {Kind: schema.JSON},
}

// readings maps a type's name and a text to the value, or to "!" and a part of the cause.
type readings map[string]map[string]string

func (r readings) check(t *testing.T, settings Settings, field format.Field) {
	t.Helper()
	s, err := newSpelling(settings)
	require.NoError(t, err)
	for name, texts := range r {
		parse := s.parser(types[name]).parse
		for text, want := range texts {
			var v codec.Value
			field.Text = []byte(text)
			err := parse(&v, &field)
			assert.Equal(t, text, string(field.Text), "the input is left alone")
			if cause, bad := strings.CutPrefix(want, "!"); bad {
				assert.ErrorContains(t, err, cause, "%s %q gave %s", name, text, codec.Format(types[name], v))
			} else if assert.NoError(t, err, "%s %q", name, text) {
				assert.Equal(t, want, codec.Format(types[name], v), "%s %q", name, text)
			}
		}
	}
}

func TestNumbersAsInStrictMode(t *testing.T) {
	readings{
		"tinyint": {
			"127": "127", "-128": "-128", "128": "!out of range", "-129": "!out of range", "+7": "7", " 7 ": "7", "007": "7",
			"1.5": "2", "-2.5": "-3", "127.49": "127", "127.5": "!out of range", "1e2": "100", "5e-1": "1", "0e999999999999": "0",
			"": "!not a number", "-": "!not a number", ".": "!not a number", "3kg": "!not a number", "0x1F": "!not a number",
			"1e": "!not a number", "1e999999999999": "!out of range", "TRUE": "1", "false": "0", "t": "1", "f": "0",
		},
		"unsigned": {
			"18446744073709551615": "18446744073709551615", "18446744073709551616": "!out of range", "18446744073709551615.5": "!out of range",
			"99999999999999999999": "!out of range", "-1": "!out of range", "-0.4": "!out of range", "-0.0": "0", "000000000000000000000000012": "12", "true": "!not a number",
		},
		"bigint": {"-9223372036854775808": "-9223372036854775808", "9223372036854775808": "!out of range", "9007199254740993": "9007199254740993"},
		"price": {
			"1.005": "1.01", "-2.665": "-2.67", "-.5": "-0.50", "5.": "5.00", "-0.004": "0.00", "0.005": "0.01", "0.0005": "0.00",
			"9999999.994": "9999999.99", "9999999.995": "!out of range", "99.999": "100.00", "1.5e3": "1500.00", "00000000001": "1.00",
		},
		"fraction": {"0.99": "0.99", "0.995": "!out of range", "1": "!out of range", "0": "0.00"},
		"wide":     {"-123456789012345678901234567890.00000000005": "-123456789012345678901234567890.0000000001", "1e30": "!out of range", "2": "2.0000000000"},
		"float":    {"0.1": "0.1", "3.4e38": "3.4e+38", "3.5e38": "!out of range", "16777217": "1.6777216e+07"},
		"double":   {"-1.5E-3": "-0.0015", ".5": "0.5", "1e309": "!out of range", "1e-400": "0", "NaN": "!not a number", "inf": "!not a number", "1_0": "!not a number"},
		"year":     {"2155": "2155", "1900": "!out of range", "69": "2069", "70": "1970", "0": "2000", "0000": "0", "-5": "!out of range"},
	}.check(t, Settings{}, format.Field{})
}

func TestSpreadsheetNumbers(t *testing.T) {
	oneReading := readings{"price": {
		"1,234.56": "1234.56", "1,234,567": "1234567.00", "12,34,567.8": "1234567.80", "1.234,56": "1234.56", "1.234.567": "1234567.00",
		"1 234,5": "1234.50", "1\u00A0234": "1234.00", "1'234.50": "1234.50", "(12.50)": "-12.50", "−3": "-3.00", "12.5": "12.50",
		"1,250": "!decimal_separator", "1,23,4": "!not a number", "1 2": "!not a number", "1.2.3": "!not a number", "5 €": "!currency", "5%": "!percent",
	}, "weight": {"1.250": "1.250", "1,250": "!two readings"}, "double": {"1,234.5": "1234.5"}}
	oneReading.check(t, Settings{}, format.Field{})
	oneReading.check(t, Settings{}, format.Field{Delimiter: ';'})

	readings{"price": {"12,50": "!decimal_separator", "1.250": "1.25"}}.check(t, Settings{}, format.Field{})
	readings{
		"price":  {"12,50": "12.50", "0,125": "0.13", "1.250": "!two readings"},
		"bigint": {"1.250": "!two readings"},
	}.check(t, Settings{}, format.Field{Delimiter: ';'})
	readings{
		"weight": {"1,250": "1.250", "1.250": "1250.000", "12.5": "!given decimal_separator", "7": "7.000"},
		"double": {"1,5e3": "1500", "1.500": "1500"},
	}.check(t, Settings{DecimalSeparator: ","}, format.Field{})
	readings{"weight": {"1,250": "1250.000", "12,5": "!given decimal_separator"}}.check(t, Settings{DecimalSeparator: "."}, format.Field{})
	readings{"weight": {"1.250": "1.250"}}.check(t, Settings{DecimalSeparator: ","}, format.Field{Typed: true})
}

func TestPointsThatMayGroupThousands(t *testing.T) {
	for _, delimiter := range []byte{0, ',', ';', '\t', '|'} {
		price := "1.20"
		if delimiter != 0 && delimiter != ',' {
			price = "!two readings"
		}
		readings{
			"bigint": {"1.200": "!two readings", "-15.000": "!two readings", "0.200": "0", "1.200E+01": "12", "1.20": "1", "1234.000": "1234"},
			"price":  {"1.200": price}, "weight": {"1.200": "1.200"}, "double": {"1.200": "1.2"},
		}.check(t, Settings{}, format.Field{Delimiter: delimiter})
	}
	readings{"bigint": {"1.200": "1"}}.check(t, Settings{DecimalSeparator: "."}, format.Field{Delimiter: '\t'})
	readings{"bigint": {"1.200": "1"}}.check(t, Settings{}, format.Field{Typed: true})
}

func TestBinaryFormats(t *testing.T) {
	text := format.Field{UTF8: true}
	readings{"binary": {"616263": "abc", `\x616263`: "abc", "0x61626A": "abj", "616": "!hexadecimal", "61626364": "!too long"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Hex}}, text)
	readings{"binary": {`\x616263`: "abc", "616263": "!bytea"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Bytea}}, text)
	readings{"binary": {"YWJj": "abc", "YW\nI=": `ab\x00`, "Y*": "!base64"}, "varchar": {"YQ": "YQ"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Base64}}, text)
	readings{"binary": {"abc": "abc"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Hex}}, format.Field{})
	delimited := format.Field{UTF8: true, Delimiter: ','}
	for _, field := range []format.Field{text, delimited} {
		readings{"binary": {`\x01\xC3\xA9`: "!as DuckDB does", `a\x00b`: "!as DuckDB does", `a\xyz`: "!too long"}}.check(t, Settings{}, field)
	}
	readings{"binary": {`a\x00b`: "!too long"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Raw}}, delimited)
	readings{"binary": {"[61 62 6A]": "abj", "abc": "abc", "[B@1f": "!as Spark writes"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Bracketed}}, delimited)
	readings{"binary": {"abcd": "!may be base64", "a-c": "a-c"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Base64OrRaw}}, delimited)
	readings{"binary": {"YQ==": "!may be base64", "YWJj": "!may be base64", "Oslo": "!too long", "abc": "abc"}}.check(t, Settings{}, text)
	readings{"binary": {"YQ==": "!too long"}}.check(t, Settings{Dialect: format.Dialect{BinaryFormat: format.Raw}}, text)
}

func TestTypedNumbersInJSONKeepTheirDigits(t *testing.T) {
	kept := `[18446744073709551615, 0.30000000000000004, "12345678901234567.89"]`
	readings{"json": {
		kept: kept, `{"total":12345678901234567.89}`: "!would round", "[18446744073709551617]": "!would round",
		"[0.10000000000000001]": "!would round", "[1.500000000000000000]": "[1.5]",
	}}.check(t, Settings{}, format.Field{Typed: true})
	readings{"json": {"[0.10000000000000001]": "[0.1]", "[12345678901234567.89]": "!would round"}}.check(t, Settings{}, format.Field{Typed: true, UTF8: true})
}

func TestTimesAsInStrictMode(t *testing.T) {
	readings{
		"date": {
			"2028-02-29": "2028-02-29", "2027-02-29": "!not a valid date", "0000-00-00": "!not a valid date", "2027-00-10": "!not a valid date",
			"2027-4-3": "2027-04-03", "2027/04/03": "2027-04-03", "20270403": "2027-04-03", "991231": "1999-12-31", "0001-01-01": "0001-01-01",
			"1969-12-31 23:00:00": "1969-12-31", "1999-12-31 23:59:59.5": "2000-01-01", "46115": "!not a valid date", "": "!not a valid date", "2027-04-03x": "!time of day",
		},
		"datetime": {
			"2027-04-03T04:05:06": "2027-04-03 04:05:06", "2027-04-03 4:5": "2027-04-03 04:05:00", "20270403040506": "2027-04-03 04:05:06",
			"2027-04-03 24:00:00": "!time of day", "2027-04-03 10:60:00": "!time of day", "1969-12-31 23:59:58.5": "1969-12-31 23:59:59",
			"9999-12-31 23:59:59.5": "!out of range", "2027-04-03 12:00:00-05:00": "2027-04-03 19:00:00", "2027-01-03 12:00:00Z": "2027-01-03 13:00:00",
			"2027-04-03 12:00:00 EST": "!offset", "2027-04-03 12:00:00-07:52:58": "2027-04-03 21:52:58", "2026-03-29 02:30:00": "2026-03-29 02:30:00",
		},
		"micros": {"2027-04-03 04:05:06.1234565": "2027-04-03 04:05:06.123457", "2027-04-03 04:05:06.999999999": "2027-04-03 04:05:07"},
		"timestamp": {
			"2027-07-01 12:00:00": "2027-07-01 10:00:00", "2027-07-01 12:00:00+00:00": "2027-07-01 12:00:00", "2026-03-29 02:30:00": "!skip",
			"2026-10-25 02:30:00": "2026-10-25 00:30:00", "2026-10-25 03:00:00": "2026-10-25 02:00:00", "2026-03-29 03:00:00": "2026-03-29 01:00:00",
			"1970-01-01 01:00:00": "!out of range", "2038-01-19 04:14:07": "2038-01-19 03:14:07", "2038-01-19 04:14:08": "!out of range",
		},
		"time": {
			"838:59:59": "838:59:59", "839:00:00": "!out of range", "-1:02:03.45": "-01:02:03.5", "11:12": "11:12:00", "1112": "00:11:12",
			"2 10:00": "58:00:00", "2 10": "58:00:00", "10:61:00": "!not a valid time", "2027-04-03 04:05:06": "04:05:06", "2027-04-03": "!not a valid time",
		},
	}.check(t, Settings{TimeZone: "Europe/Oslo"}, format.Field{})
}

func TestSpreadsheetDates(t *testing.T) {
	readings{
		"date": {
			"25/12/2027": "2027-12-25", "12/25/2027": "2027-12-25", "4.4.2027": "2027-04-04", "12/31/99": "1999-12-31", "3-Apr-27": "2027-04-03",
			"Saturday, April 3rd, 2027": "2027-04-03", "3 sept 2027": "2027-09-03", "2027-Apr-03": "2027-04-03",
			"03/04/2027": "!date_format", "13/04/27": "!date_format", "13/13/2027": "!not a valid date", "3 Foo 2027": "!not a valid date",
		},
		"datetime": {"12/25/2027 1:05 PM": "2027-12-25 13:05:00", "12/25/2027, 12:05:09\u202Fam": "2027-12-25 00:05:09", "12/25/2027 13:05 PM": "!time of day"},
		"time":     {"1:05 PM": "13:05:00"},
	}.check(t, Settings{}, format.Field{})
	for _, dateFormat := range []string{"%d/%m/%Y", "DD/MM/YYYY", "dmy", "%d.%m.%Y %H:%M:%S", "dd/mm/yyyy hh:mm"} {
		readings{"date": {
			"03/04/2027": "2027-04-03", "13/04/27": "2027-04-13", "03042027": "2027-04-03", "2027-04-03": "2027-04-03", "12/25/2027": "!given date_format",
		}}.check(t, Settings{DateFormat: dateFormat}, format.Field{})
	}
	readings{"date": {"03/04/2027": "2027-03-04"}}.check(t, Settings{DateFormat: "%m/%d/%Y"}, format.Field{})
	readings{"date": {"2027-04-03": "2027-03-04"}}.check(t, Settings{DateFormat: "YYYY-DD-MM"}, format.Field{})
	readings{"date": {"2027-04-03": "2027-04-03"}}.check(t, Settings{DateFormat: "YYYY-DD-MM"}, format.Field{Typed: true})
}

func TestSpellingsOfDateFormat(t *testing.T) {
	for _, dateFormat := range []string{
		"%H:%M %d/%m/%Y", "%M:%S %d/%m/%Y", "%d/%M/%Y %H:%M", "%-d/%-m/%Y %H:%M", "DDMONYYYY", "DDMonYY", "DDth Month YYYY", "[$-en-GB]dd/mm/yyyy",
		"FMDD FMMonth YYYY", `dd" de "mmmm" de "yyyy`, "d 'de' MMMM 'de' yyyy", `"dd/mm/yyyy"`, "Do of MMMM YYYY", "DayMonthYear", "Day, DD Mon YYYY",
	} {
		t.Run(dateFormat, func(t *testing.T) {
			readings{"date": {"05/01/2027": "2027-01-05"}}.check(t, Settings{DateFormat: dateFormat}, format.Field{})
		})
	}
	for _, dateFormat := range []string{"%H:%M %d/%Y", "hh:mm dd/mm/yyyy"} {
		if order, err := dateOrder(dateFormat); err == nil {
			t.Errorf("%s is read as %s", dateFormat, order)
		}
	}
}

func TestCompactDateWithAnEarlyYearInFront(t *testing.T) {
	readings{"date": {
		"18101205": "1810-12-05", "18101905": "1905-10-18", "18101250": "1250-10-18", "01010001": "0001-01-01",
	}}.check(t, Settings{DateFormat: "%d/%m/%Y"}, format.Field{})
}

func TestStringsAsInStrictMode(t *testing.T) {
	readings{
		"char":    {"ab ": "ab", "abc    ": "abc", " ab": " ab", "abcd": "!too long"},
		"varchar": {"ab ": "ab ", "ab    ": "ab ", "äöü": "äöü", "äöüß": "!4 characters", "a\xff": "!encoding", "\xed\xa0\x80": "!UTF-8", "": ""},
		"text":    {"äö": "äö", "äöü": "!6 bytes"},
		"binary":  {"\xff": `\xff\x00\x00`, "abc ": "!too long"},
		"enum":    {"held": "held", "held  ": "held", "HELD": "!not a value", "2": "Süd", "1": "1", "4": "!not a value", "0": "!not a value", "": "!not a value"},
		"enum_ci": {"HELD": "held", "sud": "Süd"},
		"json": {
			`{"b":1,"a":[true,"]"]}`: `{"a": [true, "]"], "b": 1}`, `{`: "!not valid JSON", ``: "!not valid JSON", `1 2`: "!not valid JSON",
			strings.Repeat("[", 101) + strings.Repeat("]", 101): "!100 levels",
		},
	}.check(t, Settings{}, format.Field{})
}

func TestEveryDayOfTheCalendar(t *testing.T) {
	for date := time.Date(1, 1, 1, 0, 0, 0, 0, time.UTC); date.Year() < 10_000; date = date.Add(24 * time.Hour) {
		if days, ok := daysOf(date.Year(), int(date.Month()), date.Day()); !ok || days*codec.SecondsPerDay != date.Unix() {
			t.Fatalf("%s is day %d, %v", date, days, ok)
		}
	}
}

// FuzzParsers requires that whatever is accepted is stored as a value that reads back as itself.
func FuzzParsers(f *testing.F) {
	for _, seed := range []string{"-1,234.5e2", "(1 234,5)", "2027-04-03T04:05:06.789+02:00", "Sat, 3-Apr-27 1:05 PM", "-2 10:11:12.95", "Süd ", "991231235959"} {
		f.Add([]byte(seed), byte(','))
	}
	parsers := map[string]func(*codec.Value, *format.Field) error{}
	for name, t := range types {
		if t.Kind != schema.Binary && t.Kind != schema.JSON && t.Kind != schema.Year {
			parsers[name] = Parser(t, time.UTC)
		}
	}
	f.Fuzz(func(t *testing.T, text []byte, delimiter byte) {
		for name, parse := range parsers {
			var first, again codec.Value
			if parse(&first, &format.Field{Text: text, Delimiter: delimiter}) != nil {
				continue
			}
			spelt := codec.Format(types[name], first)
			require.True(t, utf8.ValidString(spelt))
			require.NoError(t, parse(&again, &format.Field{Text: []byte(spelt), Typed: true}), "%s %q is %q", name, text, spelt)
			require.Equal(t, spelt, codec.Format(types[name], again), "%s %q", name, text)
		}
	})
}
