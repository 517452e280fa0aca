package format

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/htmlindex"

	"bulkhead/internal/base/fault"
)

// Kind is a file format.
type Kind string

// The formats, named as in the format option and in file names.
const (
	CSV       Kind = "csv"
	TSV       Kind = "tsv"
	JSONLines Kind = "jsonl"
	Parquet   Kind = "parquet"
	Avro      Kind = "avro"
)

// The formats of tables in a lake, whose URL is that of a folder. Their files are Parquet.
const (
	Delta   Kind = "delta"
	Iceberg Kind = "iceberg"
)

// IsLake reports whether it is one of those.
func (k Kind) IsLake() bool { return k == Delta || k == Iceberg }

var kinds = map[string]Kind{
	"csv": CSV, "tsv": TSV, "jsonl": JSONLines, "ndjson": JSONLines, "json": JSONLines, "parquet": Parquet, "avro": Avro,
}

// Dialect is what a statement says about its files. The zero value is the default.
type Dialect struct {
	// Kind overrides the name's ending.
	Kind     Kind
	NoHeader bool
	// Delimiter is 0 if the header is to show it.
	Delimiter byte
	// Quote is 0 for the double quote.
	Quote   byte
	NoQuote bool
	// Escape is 0 for none.
	Escape byte
	// Null is an unquoted spelling of NULL, as the file has it.
	Null     string
	SkipRows int64
	// Encoding is empty for UTF-8.
	Encoding             string
	IgnoreUnknownColumns bool

	// A label is bound to the encoded options, so these are left out unless they are set.
	Exporter     Exporter     `cbor:",omitempty"`
	BinaryFormat BinaryFormat `cbor:",omitempty"`
	// Compression overrides the name's ending.
	Compression string `cbor:",omitempty"`
	// EmptyIsNull makes NULL of every empty field, quoted or not.
	EmptyIsNull bool `cbor:",omitempty"`
	// NullInDoubt is set if the word NULL may be text or NULL.
	NullInDoubt bool `cbor:",omitempty"`
	// These options settle what a file may leave in doubt. Each is empty or one of its constants.
	LineEnd           string `cbor:",omitempty"`
	RepeatedHeader    string `cbor:",omitempty"`
	MissingMember     string `cbor:",omitempty"`
	TrailingDelimiter string `cbor:",omitempty"`
	EmptyRows         string `cbor:",omitempty"`
	NullFolder        string `cbor:",omitempty"`
	ReportLines       string `cbor:",omitempty" since:"7"`
	NulField          string `cbor:",omitempty" since:"7"`
	// TwoDigitYears is the first of the hundred years that two digits stand for, or 0.
	TwoDigitYears int `cbor:",omitempty" since:"7"`
	// ColumnsAdded is set if the table has gained columns since the statement, so that an extra field may be for them.
	ColumnsAdded bool `cbor:",omitempty"`
}

// The values of line_end, repeated_header, empty_rows and report_lines, missing_member, trailing_delimiter, null_folder and nul_field.
const (
	lineFeed, returnAndFeed       = "lf", "crlf"
	skipLines, loadLines          = "skip", "load"
	missingIsNull, missingDefault = "null", "default"
	spareDelimiter, beforeField   = "spare", "field"
	folderIsNull, folderIsText    = "null", "text"
	nulIsEmpty, nulIsText         = "empty", "text"
)

// ParseDialect takes the options that it knows out of options.
func ParseDialect(options map[string]string) (Dialect, error) {
	var d Dialect
	if !d.applyExporter(options) {
		return d, fault.New(fault.BadInput, "option dialect must be mysql, postgresql, postgresql_text, hive, spark, bigquery, snowflake, bcp, sqlcmd, oracle or db2, not %q",
			options["dialect"])
	}
	const character, boolean = "one ASCII character that is not a line break", "true or false"
	for _, option := range []struct {
		name, want string
		set        func(value string) bool
	}{
		{"format", "csv, tsv, jsonl, parquet, avro, delta or iceberg", d.setKind},
		{"header", boolean, func(v string) bool { on, err := ParseSwitch(v); d.NoHeader = !on; return err == nil }},
		{"ignore_unknown_columns", boolean, func(v string) bool { on, err := ParseSwitch(v); d.IgnoreUnknownColumns = on; return err == nil }},
		{"delimiter", character, func(v string) bool { return parseCharacter(&d.Delimiter, v) }},
		{"quote", character + ", or '' for none", func(v string) bool { d.NoQuote = v == ""; return d.NoQuote || parseCharacter(&d.Quote, v) }},
		{"escape", character + ", or '' for none", func(v string) bool { return v == "" || parseCharacter(&d.Escape, v) }},
		{"null", "text without a line break", d.setNull},
		{"binary_format", "hex, base64 or raw", oneOf(&d.BinaryFormat, Hex, Base64, Raw)},
		{"compression", "gzip, zstd or none", oneOf(&d.Compression, gzipCompression, zstdCompression, noCompression)},
		{"line_end", "lf or crlf", oneOf(&d.LineEnd, lineFeed, returnAndFeed)},
		{"repeated_header", "skip or load", oneOf(&d.RepeatedHeader, skipLines, loadLines)},
		{"missing_member", "null or default", oneOf(&d.MissingMember, missingIsNull, missingDefault)},
		{"trailing_delimiter", "spare or field", oneOf(&d.TrailingDelimiter, spareDelimiter, beforeField)},
		{"empty_rows", "skip or load", oneOf(&d.EmptyRows, skipLines, loadLines)},
		{"null_folder", "null or text", oneOf(&d.NullFolder, folderIsNull, folderIsText)},
		{"report_lines", "skip or load", oneOf(&d.ReportLines, skipLines, loadLines)},
		{"nul_field", "empty or text", oneOf(&d.NulField, nulIsEmpty, nulIsText)},
		{"two_digit_years", "the first of a hundred years, such as 1950", d.setTwoDigitYears},
		{"skip_rows", "a number, 0 or more", d.setSkipRows},
		{"encoding", "a name such as utf-8, utf-16le, windows-1252 or shift_jis", d.setEncoding},
	} {
		if value, given := options[option.name]; given && !option.set(value) {
			return d, fault.New(fault.BadInput, "option %s must be %s, not %q", option.name, option.want, value)
		}
		delete(options, option.name)
	}
	if d.Escape == d.quote() {
		d.Escape = 0 // a doubled quote needs no option
	}
	if d.Delimiter != 0 && (d.Delimiter == d.quote() || d.Delimiter == d.Escape) {
		return d, fault.New(fault.BadInput, "option delimiter must differ from quote and escape")
	}
	return d, nil
}

// ParseSwitch reads an option that is on or off.
func ParseSwitch(value string) (bool, error) {
	on, err := strconv.ParseBool(strings.ToLower(value))
	if err != nil {
		return false, fmt.Errorf("want true or false, not %q", value)
	}
	return on, nil
}

func oneOf[T ~string](into *T, choices ...T) func(value string) bool {
	return func(value string) bool {
		*into = T(strings.ToLower(value))
		return slices.Contains(choices, *into)
	}
}

func parseCharacter(into *byte, value string) bool {
	if value == `\t` {
		value = "\t"
	}
	if len(value) != 1 || value[0] >= utf8.RuneSelf || strings.ContainsAny(value, "\x00\r\n") {
		return false
	}
	*into = value[0]
	return true
}

func (d *Dialect) setKind(value string) (ok bool) {
	if d.Kind = Kind(strings.ToLower(value)); d.Kind.IsLake() {
		return true
	}
	d.Kind, ok = kinds[string(d.Kind)]
	return ok
}

func (d *Dialect) setSkipRows(value string) bool {
	var err error
	d.SkipRows, err = strconv.ParseInt(value, 10, 64)
	return err == nil && d.SkipRows >= 0
}

func (d *Dialect) setTwoDigitYears(value string) bool {
	var err error
	d.TwoDigitYears, err = strconv.Atoi(value)
	return err == nil && d.TwoDigitYears >= 1000 && d.TwoDigitYears <= 9900
}

// mysqlEncodings are MySQL's names that the Encoding Standard lacks.
var mysqlEncodings = strings.NewReplacer("utf8mb4", "utf-8", "utf8mb3", "utf-8", "utf16le", "utf-16le", "utf16", "utf-16be", "latin-1", "latin1")

func (d *Dialect) setEncoding(value string) bool {
	encoding, err := htmlindex.Get(mysqlEncodings.Replace(strings.ToLower(value)))
	if err != nil {
		return false
	}
	if d.Encoding, err = htmlindex.Name(encoding); d.Encoding == "utf-8" {
		d.Encoding = ""
	}
	return err == nil && d.Encoding != "replacement"
}

// IsLoadData reports whether the options are those of package infile, for a file that LOAD DATA has sent.
func (d Dialect) IsLoadData() bool {
	return d.Exporter == MySQL && d.LineEnd == lineFeed && d.TrailingDelimiter == beforeField && d.Compression == noCompression && d.BinaryFormat == Raw
}

// quote returns 0 if fields are never quoted.
func (d Dialect) quote() byte {
	if d.Quote == 0 && !d.NoQuote {
		return '"'
	}
	return d.Quote
}
