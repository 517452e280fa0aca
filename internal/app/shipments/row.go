package shipments

import (
	"cmp"
	"fmt"
	"math"
	"math/bits"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	// FirstID is the lowest id of the first night.
	FirstID   = 70_000_000_000
	maxID     = 1e14 // invoices have 14 digits
	customers = 1_000_000
	day       = 24 * 3600
)

var (
	carriers = []string{"ALBTRS", "CORMNT", "GANNET", "PETREL", "PUFFIN", "SKIMMR"}
	ports    = []string{
		"AEJEA", "AUMEL", "BEANR", "BRSSZ", "CAVAN", "CNNGB", "CNSHA", "DEHAM", "EGPSD", "ESVLC", "GBFXT", "INNSA",
		"JPYOK", "KRPUS", "MATNG", "MXZLO", "NLRTM", "PLGDN", "SEGOT", "SGSIN", "USLAX", "USSAV", "VNSGN", "ZADUR",
	}
	statuses = []string{"delivered", "delivered", "delivered", "delivered", "in_transit", "in_transit", "booked", "at_customs", "returned"}
	// Notes hold what a careless parser gets wrong.
	notes = []string{
		`Gate 4, ring twice`, `Crate is marked "this side up" on two sides`, "Consignee moved:\nask the port agent",
		`Kühlkette prüfen, höchstens 4 °C`, `到着前に電話してください`, `Pallets rewrapped after inspection, one corner dented`,
		`Livraison côté cour, après 14 h`, "Seal replaced at customs,\nnew number is on the manifest", `Needs a tail lift`,
	}
	words    = strings.Split(strings.Join(notes, " "), " ")
	firstDay = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
)

// cell is one value: text, or a number in the unit of its column's kind.
type cell struct {
	null   bool
	number uint64
	text   []byte
}

func (c *cell) set(text string) { c.text = append(c.text[:0], text...) }

type rowMaker struct {
	Night
	random                   *rand.Rand
	order, tracking, invoice permutation
	ids                      permutation
	earlier                  uint64 // rows of the nights before
	midnight                 uint64
	columns                  []column
	row                      []cell
}

func (n Night) newRowMaker(start int64) *rowMaker {
	earlier, columns := cmp.Or(n.batchStart, uint64(n.Number-1)*uint64(n.Rows)), n.Shape.columns()
	// A batch's sums are the same beside any night.
	shuffle := cmp.Or(n.batchStart, uint64(n.Number)<<32)
	return &rowMaker{
		Night:    n,
		random:   rand.New(rand.NewPCG(n.Seed, earlier+uint64(start))),
		order:    newPermutation(uint64(n.Rows), n.Seed+shuffle),
		ids:      newPermutation(randomIDs, n.Seed),
		tracking: newPermutation(1e16, n.Seed),
		invoice:  newPermutation(maxID, ^n.Seed),
		earlier:  earlier,
		midnight: uint64(firstDay.AddDate(0, 0, n.Number-1).Unix()),
		columns:  columns,
		row:      make([]cell, len(columns)),
	}
}

// next makes the row at a position of the night. It lasts until the next call.
func (m *rowMaker) next(position int64) []cell {
	row, inNight := m.row, m.order.at(uint64(position))
	serial := m.earlier + inNight
	row[idColumn].number = FirstID + serial
	if m.Shape.interleaved && m.batchStart == 0 {
		row[idColumn].number = FirstID + inNight*interleavedNights + uint64(m.Number-1)
	}
	if m.randomIDs {
		row[idColumn].number = firstRandomID + m.ids.at(serial)
	}
	row[trackingColumn].text = m.appendTracking(row[trackingColumn].text[:0], m.tracking.at(serial))
	row[invoiceColumn].text = appendDigits(append(row[invoiceColumn].text[:0], "BH-INV-"...), m.invoice.at(serial), 14)
	// The nights may come from another generator, which shuffles its numbers otherwise. A UUID has no letter to spare.
	if m.batchStart != 0 && !m.Shape.uuid {
		row[trackingColumn].text[0], row[invoiceColumn].text[0] = 'X', 'X'
	}

	// Log-uniform ranks fall off as 1/rank, which gives the largest customer 5% of the rows.
	rank := uint64(math.Exp(m.random.Float64() * math.Log(customers)))
	if m.Shape.oneCustomer && m.random.IntN(10) > 0 {
		rank = 1
	}
	row[customerColumn].number = 1_000_000 + rank*738_349%customers
	row[originColumn].set(m.pick(ports))
	if position == m.badPosition && position > 0 {
		row[originColumn].set(BadOrigin)
	}
	row[destinationColumn].set(m.pick(ports))
	row[statusColumn].set(m.pick(statuses))
	grams := 50 + m.random.Uint64N(1+m.random.Uint64N(400_000))
	row[weightColumn].number = grams
	row[chargeColumn].number = 399 + grams/8 + m.random.Uint64N(2000)
	row[shippedColumn].number = m.midnight + m.random.Uint64N(day)
	row[noteColumn].null = m.random.IntN(7) > 0
	row[noteColumn].set(m.pick(notes))
	if m.Shape.noteType != "" {
		row[noteColumn] = cell{text: m.appendFreeText(row[noteColumn].text)}
	}

	for i := standardColumns; i < len(row); i++ {
		row[i].number = m.random.Uint64N(100 * day)
		switch m.columns[i].kind {
		case dateTime:
			row[i].number += m.midnight
		case text:
			row[i].text = appendDigits(append(row[i].text[:0], m.pick(statuses)...), row[i].number, 6)
		}
	}
	return row
}

// appendTracking spells a number that no other row has.
func (m *rowMaker) appendTracking(b []byte, unique uint64) []byte {
	if m.Shape.uuid {
		r := m.random.Uint64()
		return fmt.Appendf(b, "%08x-%04x-4%03x-8%03x-%06x%06x", uint32(unique), uint16(r), r>>16&0xfff, r>>28&0xfff, r>>40, unique>>32)
	}
	return appendDigits(append(append(b, m.Shape.prefix...), m.pick(carriers)...), unique, 16)
}

// appendFreeText adds up to 200 of the notes' words in no order, with a number now and then.
func (m *rowMaker) appendFreeText(b []byte) []byte {
	for range m.random.IntN(200) {
		if b = append(b, ' '); m.random.IntN(12) == 0 {
			b = appendDigits(b, m.random.Uint64(), 1+m.random.IntN(8))
		} else {
			b = append(b, m.pick(words)...)
		}
	}
	return b
}

func (m *rowMaker) pick(choices []string) string { return choices[m.random.IntN(len(choices))] }

// appendDigits appends the last width digits of v.
func appendDigits(b []byte, v uint64, width int) []byte {
	b = append(b, make([]byte, width)...)
	for i := range width {
		b[len(b)-1-i] = '0' + byte(v%10)
		v /= 10
	}
	return b
}

// permutation shuffles 0 to size-1 without a table: a Feistel network on a
// square just large enough, applied again while the result falls outside.
type permutation struct{ size, side, key uint64 }

func newPermutation(size, key uint64) permutation {
	return permutation{size, uint64(math.Sqrt(float64(size))) + 1, key}
}

func (p permutation) at(i uint64) uint64 {
	for {
		left, right := i/p.side, i%p.side
		for round := range uint64(4) {
			mixed := (right<<2 + round + p.key*0x9E3779B97F4A7C15) * 0xBF58476D1CE4E5B9
			step, _ := bits.Mul64((mixed^mixed>>31)*0x94D049BB133111EB, p.side)
			if left += step; left >= p.side {
				left -= p.side
			}
			left, right = right, left
		}
		if i = left*p.side + right; i < p.size {
			return i
		}
	}
}
