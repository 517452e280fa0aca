package convert

import (
	"slices"

	"bulkhead/internal/bulk/format"
	"bulkhead/internal/data/columns"
)

// clues is what a parser has learnt of its writer's conventions. See format.Convention.
type clues struct {
	// shown is the convention of the last field that parse read, or 0. The Converter clears it.
	shown format.Convention
	// decimals has a bit for each count of decimals among the numbers that the last scan took.
	decimals uint32
}

func (c *clues) findings() *clues { return c }

// thousandsDigits is how many digits follow a mark that groups thousands.
const thousandsDigits = 3

// conventionOfPoint is for a numeral that has digits before its point.
func conventionOfPoint(whole []byte, decimals int) format.Convention {
	if decimals == thousandsDigits && len(whole) <= thousandsDigits && whole[0] != '0' {
		return format.PointOrThousands
	}
	return format.DecimalPoint
}

// cluesOf returns nil if the column has no conventions, or if the options settle them.
func (s spelling) cluesOf(p parser) *clues {
	finder, ok := p.(interface{ findings() *clues })
	if _, isDate := p.(*instant); !ok || isDate && s.order != "" || !isDate && s.point != 0 {
		return nil
	}
	return finder.findings()
}

// Sightings returns the conventions that Batch has met.
func (c *Converter) Sightings() []format.Sighting {
	return slices.Concat(c.sightings, c.withFirstBytes(), c.misread)
}

// sightScanned looks at the plain numbers that a scanner took, until they can show nothing new.
func (c *Converter) sightScanned(col *column, from *format.Column) {
	const none, thousands = 1 << 0, 1 << thousandsDigits
	decimals := col.clues.decimals
	if (decimals&thousands == 0 || col.hasSighted(format.PointOrThousands)) &&
		(decimals&^(none|thousands) == 0 || col.hasSighted(format.DecimalPoint)) {
		return
	}
	for i, cell := range from.Cells {
		if !format.HasText(cell) || from.Traits != nil && from.Traits[i]&format.Typed != 0 {
			continue
		}
		if col.hasSighted(format.DecimalPoint) && !mayGroupThousands(from.Text, cell) {
			continue
		}
		if _, minus, whole, decimals, ok := scanDecimal(from.Text, cell); ok && decimals > 0 {
			c.sight(col, conventionOfPoint(cell.In(from.Text)[minus:][:whole], int(decimals)), from, i)
		}
	}
}

// mayGroupThousands is the quick test for format.PointOrThousands.
func mayGroupThousands(text []byte, cell columns.Cell) bool {
	return cell.Len <= uint32(len("-999.999")) && text[cell.End()-thousandsDigits-1] == '.' && text[cell.At] != '0'
}

func (c *column) hasSighted(convention format.Convention) bool { return c.sighted&(1<<convention) != 0 }

// sight notes the convention of a row's field, unless it is known already.
func (c *Converter) sight(col *column, convention format.Convention, from *format.Column, row int) {
	if col.hasSighted(convention) {
		return
	}
	col.sighted |= 1 << convention
	usage := format.Usage{Convention: convention, Delimiter: from.Delimiter, Column: col.Name}
	if convention.IsDateOrder() {
		c.forgetEarlierDateOrder(col)
	} else if slices.ContainsFunc(c.sightings, func(s format.Sighting) bool { return s.Usage == usage }) {
		return
	}
	var field format.Field
	from.Field(&field, row)
	c.sightings = append(c.sightings, format.Sighting{Usage: usage, Piece: c.batch.Piece, Line: c.batch.Lines[row], Text: quote(field.Text)})
}

// forgetEarlierDateOrder drops the sighting of an earlier file that had only one order. Orders are compared
// within a file, and a task may read thousands of files.
func (c *Converter) forgetEarlierDateOrder(col *column) {
	ofColumn := func(s format.Sighting) bool { return s.Column == col.Name }
	at := slices.IndexFunc(c.sightings, ofColumn)
	if at >= 0 && c.sightings[at].Piece != c.batch.Piece && !slices.ContainsFunc(c.sightings[at+1:], ofColumn) {
		c.sightings = slices.Delete(c.sightings, at, at+1)
	}
}
