package convert

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"bulkhead/internal/base/fault"
	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/data/sqltype"
)

// Settings are fixed when a job is planned, so that every retry makes the same rows.
type Settings struct {
	// TimeZone is the session's, and Now what defaults take for the current time.
	TimeZone string
	Now      time.Time
	// Secret goes into the seed of UUID() and RAND(), whose other parts can be guessed.
	Secret string
	// Connection is the rest of the session's settings, or nil for the server's.
	Connection *schema.Connection
	// Required is a condition that every row must meet, or nil.
	Required *schema.Condition
	// DateFormat and DecimalSeparator are the options of those names, or empty.
	DateFormat       string
	DecimalSeparator string
	// GivesPoint is set if the statement itself has the separator that its dialect implies.
	GivesPoint bool
	// Dialect has the options of the files that say how values are spelt.
	Dialect format.Dialect
	// KeepZeroID stores a 0 in an AUTO_INCREMENT column, where it would generate an id.
	KeepZeroID bool
	// Exported is set for the files of an export, which spell JSON as it was stored.
	Exported bool
	// Transform is SET and WHERE, or nil. Inputs are the fields that it reads.
	Transform *Transform
	Inputs    []Input
	// FromTable is set if the fields are values of a table, and no file's.
	FromTable bool
	// LoadData is set for that statement, whose expressions read a date as MySQL's do unless an option says otherwise.
	LoadData bool
	// Updates is set if the fields are the table's own stored rows, which have their generated columns.
	Updates bool
	// Partial is set if the rows may update stored ones. A column that has neither a value nor a default is then NULL, and no CHECK applies.
	Partial bool
}

// NoColumn is the position of a field that fills none, and NoField the field of a column that gets its default.
const NoColumn, NoField = -1, -1

// BadValue says why a row cannot be stored.
type BadValue struct {
	Column, Cause string
	// Code is the number of MySQL's error for such a row in a statement, or 0.
	Code int
}

// Converter makes the rows of one table. It belongs to one goroutine.
type Converter struct {
	table    *schema.Table
	spelling spelling
	// loaded are the columns that get a field or a default before any SET, and all has also those of the transformer.
	loaded, all []*column
	expressions *expressions
	transformer *transformer // or nil
	partial     *partial     // or nil
	// behindFilter names the columns that WHERE depends on.
	behindFilter []string
	// checkedColumns are those that CHECKs read.
	checkedColumns []int
	// batch is the one being converted.
	batch     *format.Batch
	sightings []format.Sighting
	misread   []format.Sighting
	// firstBytes has those of the pieces that have ended, and doubtsFile is set if a whole file is among them.
	firstBytes []format.Sighting
	doubtsFile bool
	// beginsFile and endsFile describe the piece being read.
	beginsFile, endsFile bool

	// Scratch space.
	checked []codec.Value
	value   codec.Value
	field   format.Field
	left    rowList
}

// parser fills v, which is zero, or says what is wrong with the text. It is chosen once, for the type.
type parser interface {
	parse(v *codec.Value, field *format.Field) error
}

type parserFunc func(v *codec.Value, field *format.Field) error

func (f parserFunc) parse(v *codec.Value, field *format.Field) error { return f(v, field) }

// column is where a field goes.
type column struct {
	// alterNullCode is set by Copier.AsAlter.
	alterNullCode int
	parser        parser
	scanner       scanner // or nil
	taker         taker   // or nil
	clues         *clues  // or nil
	// sighted has a bit for each convention that the piece being read has shown.
	sighted         uint16
	position, field int
	schema.Column
	// feedsFilter is set if WHERE depends on it.
	feedsFilter bool
	// zeroIsNull is set where a 0 asks for a generated id.
	zeroIsNull bool
	// byDefault is nil if the column must be given. It gives the same each time, unless it is random.
	byDefault func() (codec.Value, error)
	random    bool
	// mayLack is set if a stored row may yet give it a value.
	mayLack bool
}

// New returns a Converter for fields that go to the given column positions.
// It refuses bad settings with fault.BadInput.
func New(t *schema.Table, columns []int, settings Settings) (*Converter, error) {
	spelling, err := newSpelling(settings)
	if err != nil {
		return nil, err
	}
	if err := refuseGenerated(t, settings); err != nil {
		return nil, err
	}
	c := &Converter{table: t, spelling: spelling, behindFilter: settings.Transform.behindFilter()}
	if c.expressions, err = newExpressions(t, settings, spelling.zone); err != nil {
		return nil, err
	}
	for field, position := range columns {
		if position != NoColumn && (!slices.Contains(t.Visible, position) || slices.Index(columns, position) != field) {
			return nil, fault.New(fault.Internal, "fields go to columns %v, which are not distinct columns of %s", columns, t.Name)
		}
		c.addLoaded(settings, position, field)
	}
	for _, position := range t.Visible {
		if !slices.Contains(columns, position) {
			c.addLoaded(settings, position, NoField)
		}
	}
	if settings.Transform != nil {
		c.transformer, err = c.newTransformer(settings)
	}
	if !settings.Partial {
		c.findCheckedColumns()
	} else if err == nil {
		c.partial = c.newPartial(settings.Transform)
	}
	return c, err
}

func (c *Converter) addLoaded(settings Settings, position, field int) {
	if position == NoColumn || settings.Transform.Replaces(c.table.Columns[position].Name) {
		return
	}
	definition := c.table.Columns[position]
	if definition.Generated != nil && !settings.Updates {
		return
	}
	definition.Nullable = definition.Nullable || settings.Transform.Assigns(definition.Name) // SET may replace a NULL
	c.loaded = append(c.loaded, c.newColumn(settings, definition, position, field))
}

func (c *Converter) newColumn(settings Settings, definition schema.Column, position, field int) *column {
	col := &column{position: position, field: field, Column: definition, feedsFilter: hasName(c.behindFilter, definition.Name)}
	col.byDefault, col.random = c.expressions.defaultOf(definition)
	col.mayLack = settings.Partial && !slices.Contains(c.table.Indexes[0].Columns, position)
	col.zeroIsNull = col.AutoIncrement && !settings.KeepZeroID
	if field != NoField {
		col.parser = c.spelling.parser(col.Type)
		col.scanner, col.clues = c.spelling.scannerOf(col), c.spelling.cluesOf(col.parser)
		col.taker, _ = col.parser.(taker)
	}
	c.all = append(c.all, col)
	return col
}

// Begin must precede the rows of each piece of the input, with a number that no other piece of the job has,
// and the URL of its file. Defaults such as UUID() are drawn from that number.
func (c *Converter) Begin(piece uint64, file string) {
	c.expressions.seed(piece)
	for _, col := range c.all {
		col.sighted = 0
	}
	c.endSuspicions()
	if c.transformer != nil {
		c.transformer.file.Bytes = []byte(strings.ToValidUTF8(file, "\uFFFD"))
	}
}

// DrawByKey has UUID() and RAND() follow from the key of each row of a batch, and not from its place in a piece.
// A row then gets the same values however often it is converted.
func (c *Converter) DrawByKey(keyOf func(row int) []byte) { c.expressions.keyOf = keyOf }

// DefaultBytes is about how long a row's defaults are together. It draws random ones, and so must come before Begin.
func (c *Converter) DefaultBytes() (total int) {
	for _, col := range c.all {
		if kind := col.Type.Kind; (kind == schema.Text || kind == schema.Binary || kind == schema.JSON) && col.Default != "" {
			total += col.longestDefault()
		}
	}
	return total
}

// longestDefault draws a random one for each row of the batch that the longest so far would allow.
func (c *column) longestDefault() (longest int) {
	for draws := 0; draws == 0 || c.random && draws < format.BatchLenWith(longest); draws++ {
		var v codec.Value
		if c.fill(&v) == nil {
			longest = max(longest, len(v.Bytes))
		}
	}
	return longest
}

// Row fills the visible columns of row, which is indexed like Table.Columns. It evaluates no expression of SET.
// An AUTO_INCREMENT value that must be generated is left Null. Bytes point into
// the fields or the Converter, and are valid until the next call.
func (c *Converter) Row(row []codec.Value, fields []format.Field) *BadValue {
	for i, col := range c.all {
		var bad *BadValue
		if col.field != NoField && col.position < len(row) {
			bad = col.read(&row[col.position], &fields[col.field])
		} else if i < len(c.loaded) {
			bad = col.fill(&row[col.position])
		}
		if bad != nil {
			return bad
		}
	}
	return nil
}

// read sets v from any field.
func (c *column) read(v *codec.Value, field *format.Field) *BadValue {
	v.Null, v.Int, v.Bytes = field.Null, 0, nil
	switch {
	case field.Absent:
		return c.fill(v)
	case field.Null && !c.Nullable && !c.AutoIncrement:
		return &BadValue{c.Name, "the value is NULL, and the column is NOT NULL", c.nullCode()}
	case field.Null:
		return nil
	}
	if err := c.parser.parse(v, field); err != nil {
		return &BadValue{c.Name, fmt.Sprintf("%s %v%s", quote(field.Text), err, format.HintAtMarker(field)), c.codeOf(err)}
	}
	v.Null = c.zeroIsNull && v.Int == 0
	return nil
}

// fill gives the column its default.
func (c *column) fill(v *codec.Value) *BadValue {
	if c.byDefault == nil && c.mayLack {
		*v = codec.Value{Null: true}
		return nil
	} else if c.byDefault == nil {
		return lacksValue(c.Name)
	}
	var err error
	if *v, err = c.byDefault(); err != nil {
		return &BadValue{c.Name, "its default fails: " + err.Error(), c.codeOf(err)}
	}
	if v.Null && !c.Nullable && !c.AutoIncrement {
		return &BadValue{c.Name, "its default is NULL, and the column is NOT NULL", c.nullCode()}
	}
	return nil
}

func lacksValue(column string) *BadValue {
	return &BadValue{column, "the input has no value for it, and it is NOT NULL with no default", erNoDefault}
}

// Check applies the table's CHECK constraints, and the required condition, to a finished row.
func (c *Converter) Check(row []codec.Value) *BadValue { return c.expressions.judge(row) }

// quote shows the start of a value in a message, with what is unprintable escaped.
func quote(text []byte) string {
	const shown = 64
	if len(text) > shown {
		return fmt.Sprintf("%.*q...", shown, text)
	}
	return fmt.Sprintf("%q", text)
}

// spelling is how a job's text is to be read.
type spelling struct {
	zone *time.Location
	// order is that of a date's parts, such as "dmy", or empty if it is not known.
	order string
	// inSQL is set for the values of statements, which have no other order.
	inSQL bool
	// byMySQL is set for the files of LOAD DATA and of MySQL's dialect.
	byMySQL bool
	// point is the decimal separator or exportersPoint, or 0 if it is not known.
	point  byte
	binary format.BinaryFormat
	// doubtsBinary is set if no option says who wrote the files, or how.
	doubtsBinary bool
	// firstYear is the option two_digit_years, or 0.
	firstYear int
	// exactJSON refuses a typed number that a JSON column would round.
	exactJSON bool
	// storedJSON keeps the digits of the decimals in a document.
	storedJSON bool
}

func newSpelling(settings Settings) (s spelling, err error) {
	s.binary, s.exactJSON, s.storedJSON = settings.Dialect.BinaryFormat, true, settings.Exported
	s.doubtsBinary, s.firstYear = s.binary == "" && settings.Dialect.Exporter == "", settings.Dialect.TwoDigitYears
	s.byMySQL = settings.LoadData || settings.Dialect.Exporter == format.MySQL
	switch settings.DecimalSeparator {
	case "":
	case ".", ",":
		if s.point = settings.DecimalSeparator[0]; s.point == '.' && settings.Dialect.Exporter != "" && !settings.GivesPoint {
			s.point = exportersPoint
		}
	default:
		return s, fault.New(fault.BadInput, "decimal_separator must be '.' or ',', not %q", settings.DecimalSeparator)
	}
	if s.order, err = dateOrder(settings.DateFormat); err != nil {
		return s, err
	}
	s.zone, err = sqltype.Zone(settings.TimeZone)
	return s, err
}

func (s spelling) parser(t schema.Type) parser {
	switch t.Kind {
	case schema.Int:
		if t.Bit {
			return s.newBits(t)
		}
		return newInteger(t, s.point)
	case schema.Decimal:
		return newDecimal(t, s.point)
	case schema.Float:
		if t.Places > 0 {
			return newRoundedFloat(t, s)
		}
		return &float{numerals: newNumerals(t, s.point)}
	case schema.Year:
		return &year{numerals: newNumerals(t, s.point), firstYear: s.firstYear}
	case schema.Date, schema.DateTime, schema.Timestamp:
		return newInstant(t, s)
	case schema.Time:
		return parserFunc(newInstant(t, s).parseTime)
	case schema.Text:
		return &text{t}
	case schema.Binary:
		parser := &binaryString{Type: t, spelling: s.binary}
		if s.doubtsBinary {
			parser.suspects = new(suspects)
		}
		return parser
	case schema.Enum:
		return newEnum(t)
	case schema.JSON:
		return &document{exact: s.exactJSON, stored: s.storedJSON}
	default:
		return parserFunc(func(*codec.Value, *format.Field) error { return errors.New("cannot be imported into this type") })
	}
}

// Parser returns what reads text as a value of type t, for INSERT to share. It
// needs v to be zero, and its errors read as a sentence about the text.
func Parser(t schema.Type, zone *time.Location) func(v *codec.Value, field *format.Field) error {
	return spelling{zone: zone, order: "ymd", inSQL: true, firstYear: mysqlsFirstYear}.parser(t).parse
}

// Causes that MySQL tells apart.
var (
	ErrOutOfRange = errors.New("is out of range")
	ErrTooLong    = errors.New("is too long")
	// ErrAtLimit leaves the value at the FLOAT(M,D) column's limit, which prints as a number past it.
	ErrAtLimit = fmt.Errorf("%w", ErrOutOfRange)
	// ErrSkipped leaves the value at the moment at which the clocks skip.
	ErrSkipped = errors.New("skip")
)

func outOfRange(t schema.Type) error { return fmt.Errorf("%w for %s", ErrOutOfRange, t) }

// CheckDefaults fails if every row needs a default that cannot be worked out.
func (c *Converter) CheckDefaults() error {
	for _, column := range c.loaded {
		if column.field == NoField && column.byDefault != nil && !column.random {
			if _, err := column.byDefault(); err != nil {
				return err
			}
		}
	}
	return nil
}
