package shipments

import (
	"math"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"time"
)

const (
	// FirstID is the lowest id of the first night.
	FirstID   = 70_000_000_000
	maxID     = 1e14 // invoices have 14 digits
	customers = 1_000_000
)

var (
	carriers = []string{"ALBTRS", "CORMNT", "GANNET", "PETREL", "PUFFIN", "SKIMMR"}
	ports    = []string{
		"AEJEA", "AUMEL", "BEANR", "BRSSZ", "CAVAN", "CNNGB", "CNSHA", "DEHAM", "EGPSD", "ESVLC", "GBFXT", "INNSA",
		"JPYOK", "KRPUS", "MATNG", "MXZLO", "NLRTM", "PLGDN", "SEGOT", "SGSIN", "USLAX", "USSAV", "VNSGN", "ZADUR",
	}
	statuses = []string{"delivered", "delivered", "delivered", "delivered", "in_transit", "in_transit", "booked", "at_customs", "returned"}
	// Notes are in CSV's spelling, and hold what a careless parser gets wrong.
	notes = []string{
		`Gate 4, ring twice`, `Crate is marked ""this side up"" on two sides`, "Consignee moved:\nask the port agent",
		`Kühlkette prüfen, höchstens 4 °C`, `到着前に電話してください`, `Pallets rewrapped after inspection, one corner dented`,
		`Livraison côté cour, après 14 h`, "Seal replaced at customs,\nnew number is on the manifest", `Needs a tail lift`,
	}
	firstDay = time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC)
)

type rowMaker struct {
	random                   *rand.Rand
	order, tracking, invoice permutation
	earlier                  int64 // rows of the nights before
	day                      string
}

func (n Night) newRowMaker(start int64) *rowMaker {
	earlier := int64(n.Number-1) * n.Rows
	return &rowMaker{
		random:   rand.New(rand.NewPCG(n.Seed, uint64(earlier+start))),
		order:    newPermutation(uint64(n.Rows), n.Seed+uint64(n.Number)<<32),
		tracking: newPermutation(1e16, n.Seed),
		invoice:  newPermutation(maxID, ^n.Seed),
		earlier:  earlier,
		day:      firstDay.AddDate(0, 0, n.Number-1).Format(time.DateOnly),
	}
}

func (m *rowMaker) appendRow(b []byte, position int64, sums *Sums) []byte {
	serial := uint64(m.earlier) + m.order.at(uint64(position))
	b = append(strconv.AppendUint(b, FirstID+serial, 10), ',')

	trackingAt := len(b)
	b = appendDigits(append(b, m.pick(carriers)...), m.tracking.at(serial), 16)
	// Log-uniform ranks fall off as 1/rank, which gives the largest customer 5% of the rows.
	rank := uint64(math.Exp(m.random.Float64() * math.Log(customers)))
	customer := 1_000_000 + rank*738_349%customers
	grams := 50 + m.random.Uint64N(1+m.random.Uint64N(400_000))
	cents := 399 + grams/8 + m.random.Uint64N(2000)
	sums.Add(SumsOf(b[trackingAt:], int64(customer), int64(cents)))

	b = appendDigits(append(b, ",BH-INV-"...), m.invoice.at(serial), 14)
	b = strconv.AppendUint(append(b, ','), customer, 10)
	for _, choices := range [...][]string{ports, ports, statuses} {
		b = append(append(b, ','), m.pick(choices)...)
	}
	b = appendDigits(append(strconv.AppendUint(append(b, ','), grams/1000, 10), '.'), grams, 3)
	b = appendDigits(append(strconv.AppendUint(append(b, ','), cents/100, 10), '.'), cents, 2)
	second := m.random.Uint64N(24 * 3600)
	b = append(append(b, ','), m.day...)
	b = appendDigits(append(b, ' '), second/3600, 2)
	b = appendDigits(append(b, ':'), second/60%60, 2)
	b = append(appendDigits(append(b, ':'), second%60, 2), ',')
	if m.random.IntN(7) == 0 {
		b = append(append(append(b, '"'), m.pick(notes)...), '"')
	}
	return append(b, '\n')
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
