package format

import (
	"regexp"
	"strings"
)

// The rule of doubt, for every text format: input is refused if the table would take it in two readings, and it
// shows a sign of a writer that means the less usual one. The refusal names the option that settles it. So does a
// dialect, since it says who the writer is.
//
// This file has the doubts that an option of their own settles, and the signs in files' names. Signs in the text are
// found where that text is read. A sign that lies in another task's part of the input is a Convention.

// Doubt is such a refusal.
type Doubt struct{ sign, remedy string }

func (d *Doubt) Error() string { return d.sign + ": give " + d.remedy }

const asSnowflake = `dialect = 'snowflake', with header = true if the file has a header, and quote = '"' if its fields are enclosed`

// Doubts of a value, whose text comes before them in a message.
var (
	MayBeHex     = &Doubt{"may be hexadecimal or the bytes themselves", "binary_format = 'hex' or 'raw'"}
	MayBeBase64  = &Doubt{"may be base64 or the bytes themselves", "binary_format = 'base64' or 'raw'"}
	MayBeEscaped = &Doubt{"may spell bytes as DuckDB does", "binary_format = 'raw', or export hex() of the column and give 'hex'"}
	MayBeForURLs = &Doubt{"may be base64 for URLs", "binary_format = 'raw', or write + and / for - and _ and give 'base64'"}
	MayBePrinted = &Doubt{"may spell bytes as Python prints them", "binary_format = 'raw', or export hex() of the values and give 'hex'"}
	TwoDates     = &Doubt{"has two readings as a date", "the option date_format, such as '%d/%m/%Y' or '%m/%d/%Y'"}
	TwoNumbers   = &Doubt{"has two readings, with decimals or with thousands", "decimal_separator = ',' or '.'"}
	TwoCenturies = &Doubt{"has a year that programs put in different centuries",
		"two_digit_years, the first of the hundred years that are meant: 1950 for Oracle, 1930 for Excel, 1970 for MySQL"}

	mayBeNull = &Doubt{"may stand for NULL",
		`the option null with that text, or null = '\\N' if it is a value, or the dialect that wrote it, such as 'sqlcmd'`}
	mayBeSnowflakesNull = &Doubt{"is how Snowflake writes NULL", asSnowflake + `; or null = '\\N' if it is a value`}
	mayBeClientsNull    = &Doubt{"is how the mysql client, which writes a header, writes NULL",
		"null = 'NULL'; or header = false and skip_rows = 1 if it is a value"}
	mayBeEmpty      = &Doubt{"is how SQL Server's bcp writes the empty string", "dialect = 'bcp', or nul_field = 'empty' or 'text'"}
	folderMayBeNull = &Doubt{"may stand for NULL", "null_folder = 'null' or 'text'"}
)

// Doubts of a line or a file.
var (
	mayBeMySQLsNull = &Doubt{"a field reads NULL, which is how MySQL writes NULL with no escape", `null = 'NULL', or null = '\\N' if it is text`}
	mayBeEscapes    = &Doubt{"the file has a name like Snowflake's, whose backslashes are escapes",
		asSnowflake + `; or null = '\\N' if they are text`}
	mayBeShells = &Doubt{"the file may be MySQL Shell's, which writes binary columns in base64",
		"binary_format = 'base64', or 'raw' if the fields are the bytes themselves"}
	mayBeLoneValue      = &Doubt{"this line repeats the header, but may be a value of the file's one column", "repeated_header = 'skip' or 'load'"}
	mayBeNulls          = &Doubt{"this line has only delimiters, and may be a row of NULLs or a spreadsheet's empty row", "empty_rows = 'load' or 'skip'"}
	mayBeRuler          = &Doubt{"this line of dashes may be a report's, and no row", "report_lines = 'skip' or 'load', or dialect = 'sqlcmd'"}
	mayBeRulerOfSkipped = &Doubt{"this line of dashes may belong to the skipped header", "one more in skip_rows, or report_lines = 'load'"}
	mayBeHeader         = &Doubt{"this line has only names of columns, but the dialect has no header",
		`header = true, with quote = '"' if its fields are enclosed; or repeated_header = 'load' if it is a row`}
	mayBePadded    = &Doubt{"the columns are in line as in a report, whose spaces belong to no value", "dialect = 'sqlcmd', or report_lines = 'load' to keep them"}
	mayBeRowCount  = &Doubt{"this line may be a report's last words, and no row", "report_lines = 'skip' or 'load', or dialect = 'sqlcmd' or 'oracle'"}
	mayBeLastWords = &Doubt{"this line reads as a report's prompt, timing or count, but stands among the rows and fits their columns",
		"report_lines = 'load' and a file with only rows, or remove the line if it is the report's"}
	mayBeBlankEnd = &Doubt{"this blank line may be a NULL or the end of a report", "empty_rows = 'load' or 'skip'"}
	mayBeLeftOut  = &Doubt{"the object lacks this column, which has a default, but Spark, BigQuery and Snowflake leave out NULLs",
		"missing_member = 'null' or 'default'"}
)

// The names that exporters give their files.
var (
	sparkPart = regexp.MustCompile(`/part-\d+-(tid-\d+-)?[0-9a-f-]{36}[^/]*[-.]c\d{3,}\.[^/]*$`)
	// BigQuery puts a count of twelve digits in the place of a wildcard, which may be anywhere after the last slash.
	bigQueryShard = regexp.MustCompile(`0{6}\d{6}([^\d/][^/]*)?$`)
	snowflakePart = regexp.MustCompile(`_\d+_\d+_\d+\.(csv|json)(\.\w+)?$`)
	// shellChunk is schema@table.tsv, or schema@table@0.tsv with one @ or two.
	shellChunk = regexp.MustCompile(`/[^/@]+@[^/@.]+(@@?\d+)?\.(tsv|csv|txt)(\.zst|\.gz)?$`)
)

// isNamedAsSnowflakes tells its three small numbers, as in data_0_1_0.csv.gz, from a date or a time.
func isNamedAsSnowflakes(url string) bool {
	return strings.Count(url, "_") >= 3 && snowflakePart.MatchString(url) && !datedName.MatchString(url)
}

var datedName = regexp.MustCompile(`(\d{4}_\d+_\d+|(_\d\d){3}|_0\d_\d+|_0\d|_\d{4,})\.(csv|json)(\.\w+)?$`)

// isNamedAsWarehouses reports whether a file's name is BigQuery's or Snowflake's.
func isNamedAsWarehouses(url string) bool {
	return bigQueryShard.MatchString(url) || isNamedAsSnowflakes(url)
}
