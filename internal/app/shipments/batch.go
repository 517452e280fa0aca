package shipments

import (
	"io"
	"math"
	"math/rand/v2"
)

const (
	// SmallestBatch is the fewest rows that a partner sends.
	SmallestBatch = 100
	// BadOrigin is too long for its column.
	BadOrigin = "ROTTERDAM"
	// resentShare is the part of a batch that an earlier one had.
	resentShare = 10
	// Random ids lie above those of every night, and of the rows that a benchmark inserts.
	firstRandomID, randomIDs = 1 << 51, 1 << 60
)

// Partners describes the batches that arrive beside a night.
type Partners struct {
	// MostRows bounds the batches' sizes, which are log-uniform.
	MostRows int64
	// These are the shares of the batches that have random ids, that send rows again, and that must be refused.
	RandomKeys, Resending, Bad float64
	// Lag is how many batches lie between one that sends rows again and the one that had them.
	Lag int
}

// Flaw is why a batch must be refused.
type Flaw int

// A batch has one flaw at most.
const (
	Sound Flaw = iota
	// BadValue is a row with the BadOrigin.
	BadValue
	// RepeatedRows are an earlier batch's, sent with no word that they are.
	RepeatedRows
)

// Batch is one file from a partner. Its new rows share no key with a night, or with another batch of the same season.
type Batch struct {
	Flaw Flaw
	// Rows counts the Resent too. They end the file, and are the first of the batch Source, with ResentCents more each.
	Rows, Resent int64
	Source       int

	fresh, again Night
}

// Batch returns one of those that arrive beside the night, counted from 0.
func (n Night) Batch(number int, partners Partners) Batch {
	batch, resends := n.drawBatch(number, partners)
	batch.Source = number - partners.Lag
	if resends && 0 <= batch.Source && batch.Source < number {
		if source, _ := n.drawBatch(batch.Source, partners); source.Flaw == Sound {
			batch.again = source.fresh
			batch.again.surcharge = ResentCents
			batch.Resent = min(batch.Rows/resentShare, source.Rows-source.Rows/resentShare)
		}
	}
	if batch.Flaw == RepeatedRows && batch.Resent == 0 {
		batch.Flaw = BadValue
	}
	return batch
}

// drawBatch decides all that depends on no other batch.
func (n Night) drawBatch(number int, partners Partners) (batch Batch, resends bool) {
	random := rand.New(rand.NewPCG(^n.Seed, uint64(number)))
	n.Rows = int64(SmallestBatch * math.Pow(float64(partners.MostRows)/SmallestBatch, random.Float64()))
	n.batchStart = maxID - uint64(number+1)*uint64(partners.MostRows) // the nights count up from the other end
	n.randomIDs = random.Float64() < partners.RandomKeys
	batch = Batch{Rows: n.Rows, fresh: n}
	resends = random.Float64() < partners.Resending
	if random.Float64() < partners.Bad {
		batch.Flaw = BadValue + Flaw(random.IntN(2))
		resends = batch.Flaw == RepeatedRows
	}
	return batch, resends
}

// Write writes the batch's file, and returns what importing it adds to a table's sums.
func (b Batch) Write(file io.Writer) (added Sums, err error) {
	out, err := newRowWriter(file, b.fresh.Ending(), b.fresh.Shape)
	if err != nil {
		return Sums{}, err
	}
	end := b.Rows - b.Resent
	if b.Flaw == BadValue {
		b.fresh.badPosition = end / 2
	}
	if added, err = b.fresh.appendRows(out, 0, end); err != nil {
		return Sums{}, err
	}
	if _, err := b.again.appendRows(out, 0, b.Resent); err != nil {
		return Sums{}, err
	}
	added.ChargeCents += b.Resent * ResentCents
	if b.Flaw != Sound {
		added = Sums{}
	}
	return added, out.Close()
}
