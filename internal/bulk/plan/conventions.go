package plan

import (
	"fmt"
	"slices"

	"bulkhead/internal/bulk/format"
)

// conventions gathers what the tasks have seen of their writers' conventions, to find a part of the input that
// another part shows to be misread. See format.Convention.
type conventions struct {
	// all has the first sighting of each usage, in file order.
	all   []*sighting
	first map[scope]*sighting
}

// scope is a usage, and for the order of dates and for bytes also its file: a date that loads has only one reading,
// so files of different writers may differ.
type scope struct {
	format.Usage
	file string
}

type sighting struct {
	scope
	place Place
	text  string
	files int
	// likenesses joins those of a file's pieces.
	likenesses format.Likenesses
	// differs is set if a later piece has had another text.
	differs bool
}

func (c *conventions) add(s format.Sighting, place Place) {
	key := scope{Usage: s.Usage}
	if s.Convention.IsDateOrder() || s.Convention == format.FirstBytes || s.Convention == format.FileTop {
		key.file = place.File
	}
	if known := c.first[key]; known != nil {
		known.files += s.Files
		known.differs = known.differs || s.Text != known.text
		if !known.likenesses.Settled() {
			known.likenesses = slices.Concat(known.likenesses, s.Likenesses)
		}
		return
	}
	if c.first == nil {
		c.first = map[scope]*sighting{}
	}
	c.first[key] = &sighting{key, place, s.Text, s.Files, s.Likenesses, false}
	c.all = append(c.all, c.first[key])
}

// conflicts returns the places that may have been misread, each with its cause.
func (c *conventions) conflicts() (places []Place) {
	for _, s := range c.all {
		place := s.place
		if place.Cause = c.doubt(s); place.Cause != "" {
			places = append(places, place)
		}
	}
	return places
}

// doubt says what speaks against the reading of s, if anything does.
func (c *conventions) doubt(s *sighting) string {
	switch s.Convention {
	case format.PointOrThousands:
		if comma := c.decimalCommaFor(s); comma != nil {
			return fmt.Sprintf("%s may have decimals or thousands, since %s has a decimal comma (%s): set the option decimal_separator "+
				"to ',' or '.', and import files of different conventions one by one", s.text, comma.text, comma.place.Where())
		}
	case format.DayFirst, format.MonthFirst:
		for order := s.Convention + 1; order.IsDateOrder(); order++ {
			if other := c.beside(s, order); other != nil {
				return fmt.Sprintf("%s has its day, month and year in another order than %s (%s): "+
					"mend the file, or set the option date_format, which makes bad rows of the others", s.text, other.text, other.place.Where())
			}
		}
	case format.SpareDelimiter:
		if other := c.beside(s, format.NoSpareDelimiter); other != nil {
			return fmt.Sprintf("the rows have one field more than those of %s, and the last is empty: give trailing_delimiter = 'spare' "+
				"if they only end in a delimiter, or import this file by itself with a column list", other.place.File)
		}
	case format.LastLineOpen:
		if others := c.beside(s, format.LastLineEnded); others != nil && others.files > 1 && s.files == 1 {
			return fmt.Sprintf("the file ends in the middle of a line, unlike the %d others, so it may be cut short: "+
				"if it is whole, end its last line or import it by itself", others.files)
		}
	case format.MemberMissing:
		if c.beside(s, format.MemberPresent) == nil {
			return "SET or WHERE reads this member, but no object has it: check its name, or give missing_member = 'null'"
		}
	case format.FirstBytes:
		if doubt := s.likenesses.Doubt(); doubt != nil {
			return s.text + " " + doubt.Error()
		}
	case format.FileTop:
		if s.differs {
			return "two downloads of its first bytes differ, so one was damaged on the way and would fail the store's checksum"
		}
	default:
	}
	return ""
}

// unchecked is the warning of objects that have loaded with no check, or empty.
func (c *conventions) unchecked() string {
	s := c.first[scope{Usage: format.Usage{Convention: format.NotChecked}}]
	if s == nil {
		return ""
	}
	which := s.place.File
	if s.files > 1 {
		which += fmt.Sprintf(" and %d more", s.files-1)
	}
	return "the store has withheld the checksum or the parts' sizes of " + which + ", so damage would go unnoticed"
}

func (c *conventions) reread() (fields []format.Usage) {
	for _, s := range c.all {
		if s.Convention == format.PaddingDropped || s.Convention == format.OnceMisread {
			fields = append(fields, s.Usage)
		}
	}
	return fields
}

// beside returns the sighting of another convention in the scope of s, or nil.
func (c *conventions) beside(s *sighting, convention format.Convention) *sighting {
	key := s.scope
	key.Convention = convention
	return c.first[key]
}

// decimalCommaFor finds one in the column of s. If that column shows no decimal mark, any other speaks for it.
func (c *conventions) decimalCommaFor(s *sighting) *sighting {
	if comma := c.beside(s, format.DecimalComma); comma != nil || c.beside(s, format.DecimalPoint) != nil {
		return comma
	}
	for _, other := range c.all {
		if other.Convention == format.DecimalComma && other.Delimiter == s.Delimiter {
			return other
		}
	}
	return nil
}
