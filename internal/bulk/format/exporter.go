package format

import (
	"maps"
	"strings"
)

// Exporter is a program whose files the dialect option names.
type Exporter string

// The exporters, named as in the option.
const (
	MySQL          Exporter = "mysql"
	PostgreSQL     Exporter = "postgresql"
	PostgreSQLText Exporter = "postgresql_text"
	Hive           Exporter = "hive"
	Spark          Exporter = "spark"
	BigQuery       Exporter = "bigquery"
	Snowflake      Exporter = "snowflake"
	BCP            Exporter = "bcp"
	SQLCmd         Exporter = "sqlcmd"
	Oracle         Exporter = "oracle"
	Db2            Exporter = "db2"
)

// BinaryFormat is how text spells a binary column's bytes. Empty means that they are the field's own.
type BinaryFormat string

// The spellings that the option names, and then those of exporters.
const (
	Hex    BinaryFormat = "hex"
	Base64 BinaryFormat = "base64"
	Raw    BinaryFormat = "raw"
	// Bytea is PostgreSQL's: hexadecimal that must begin with \x.
	Bytea BinaryFormat = "bytea"
	// Bracketed is Spark's: [00 4B] for bytes, and a string as it is.
	Bracketed BinaryFormat = "bracketed"
	// Base64OrRaw is Hive's, which leaves it open whether it wrote bytes or a string.
	Base64OrRaw BinaryFormat = "base64 or raw"
)

// IsRaw reports whether a delimited field's bytes are its value.
func (f BinaryFormat) IsRaw() bool { return f == "" || f == Raw }

var binaryFormats = map[Exporter]BinaryFormat{PostgreSQL: Bytea, PostgreSQLText: Bytea, Spark: Bracketed, Hive: Base64OrRaw}

// exporters holds the options that each exporter stands for. Dialect.syntax has what no option can say.
var exporters = map[Exporter]map[string]string{
	MySQL:          {"format": "tsv", "header": "false", "delimiter": "\t", "quote": "", "escape": `\`, "null": `\N`},
	PostgreSQLText: {"format": "tsv", "header": "false", "delimiter": "\t", "quote": "", "escape": `\`, "null": `\N`},
	Hive:           {"format": "csv", "header": "false", "delimiter": "\x01", "quote": "", "null": `\N`},
	PostgreSQL:     {"format": "csv", "delimiter": ",", "quote": `"`},
	Spark:          {"format": "csv", "delimiter": ",", "quote": `"`, "escape": `\`},
	// BigQuery and Snowflake also write JSON, so a file's name gives its format.
	BigQuery:  {"delimiter": ",", "quote": `"`, "binary_format": "base64", "missing_member": "null"},
	Snowflake: {"header": "false", "delimiter": ",", "quote": "", "escape": `\`, "null": snowflakeNull, "binary_format": "hex", "missing_member": "null"},
	BCP:       {"format": "tsv", "header": "false", "delimiter": "\t", "quote": "", "nul_field": "empty", "binary_format": "hex"},
	SQLCmd:    {"format": "csv", "quote": "", "null": wordNull, "report_lines": "skip", "binary_format": "hex"},
	// Oracle has no empty string, and SQLcl writes a NULL of a text column as "".
	Oracle: {"format": "csv", "quote": `"`, "null": "", "report_lines": "skip", "binary_format": "hex", "two_digit_years": "1950"},
	Db2:    {"format": "csv", "header": "false", "delimiter": ",", "quote": `"`, "binary_format": "raw"},
}

// applyExporter replaces the dialect option by those that it stands for, unless they are given.
func (d *Dialect) applyExporter(options map[string]string) (ok bool) {
	name, given := options["dialect"]
	if !given {
		return true
	}
	d.Exporter = Exporter(strings.ToLower(name))
	merged := maps.Clone(exporters[d.Exporter])
	if merged == nil {
		return false
	}
	d.BinaryFormat = binaryFormats[d.Exporter]
	if escape, given := options["escape"]; d.Exporter == MySQL && given {
		if _, told := options["null"]; escape == "" {
			d.NullInDoubt = !told
		} else if escape != options["quote"] { // which only doubles quotes
			merged["null"] = escape + "N"
		}
	}
	if d.Exporter == Snowflake && options["quote"] != "" { // it escapes only what it does not enclose
		delete(merged, "escape")
	}
	maps.Copy(merged, options)
	maps.Copy(options, merged)
	delete(options, "dialect")
	return true
}

// AsFormerlyDerived leaves out what the escape says of NULL, as 0.4 did. Its labels are bound to the result.
func (d Dialect) AsFormerlyDerived(options map[string]string) Dialect {
	if _, told := options["null"]; d.Exporter == MySQL && !told {
		d.Null, d.NullInDoubt = exporters[MySQL]["null"], false
	}
	return d
}

func (d *Dialect) setNull(value string) bool {
	d.Null, d.EmptyIsNull = value, value == ""
	return !strings.ContainsAny(value, "\r\n")
}
