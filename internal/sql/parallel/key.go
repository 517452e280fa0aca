package parallel

import (
	"bytes"
	"math"
	"math/big"

	"github.com/cockroachdb/apd/v3"
	"github.com/zeebo/xxh3"

	"bulkhead/internal/data/codec"
	"bulkhead/internal/data/columns"
	"bulkhead/internal/data/schema"
	"bulkhead/internal/sql/pushdown"
)

// keys reads the keys of batches in a form in which equal values are the same, whatever their types.
// Groups, joins and buckets all go by it.
type keys struct {
	rowLayout
	frame []*vector
	types []*schema.Type
	own   []vector
	// These are of the last batch.
	values []*vector
	hashes []uint64
}

func (w *worker) newKeys(slots []int) *keys {
	k := &keys{
		rowLayout: w.layout(slots), frame: w.frame, own: make([]vector, len(slots)), values: make([]*vector, len(slots)),
	}
	for _, slot := range slots {
		k.types = append(k.types, w.typeOf(slot))
	}
	return k
}

func (k *keys) load(n int) {
	hashes := columns.Resize(&k.hashes, n)
	clear(hashes)
	for i, slot := range k.slots {
		if k.values[i] = k.frame[slot]; !isCanonical(k.types[i]) {
			canonicalize(&k.own[i], k.values[i], k.types[i])
			k.values[i] = &k.own[i]
		}
		hashInto(hashes, k.values[i], k.text[i])
	}
}

func (k *keys) hasNull(row int) bool {
	for _, v := range k.values {
		if v.IsNull(row) {
			return true
		}
	}
	return false
}

// isCanonical reports whether a type's values are keys as they are.
func isCanonical(t *schema.Type) bool {
	return t.Kind != schema.Decimal && t.Kind != schema.Float && t.Kind != schema.Date && (!t.Unsigned || t.Bits < 64)
}

const microsPerDay = codec.SecondsPerDay * 1e6

// canonicalize makes a DATE an instant, takes the sign off a zero, and drops the last zeros of a fraction.
func canonicalize(to, from *vector, t *schema.Type) {
	truncate(to)
	for row := range from.Ints {
		value := from.Value(row)
		switch {
		case value.Null:
		case t.Kind == schema.Date:
			value.Int *= microsPerDay
		case t.Kind == schema.Float && value.Int == math.MinInt64:
			value.Int = 0
		case t.Kind != schema.Float:
			value = canonicalNumber(t, &value)
		}
		pushValue(to, value)
	}
}

func canonicalNumber(t *schema.Type, value *codec.Value) codec.Value {
	digits, scale, ok := pushdown.Digits(t, value)
	if !ok {
		var long *big.Int
		if long, scale = longDigits(t, value); !long.IsInt64() {
			return codec.Value{Int: int64(scale), Bytes: long.Append(nil, 10)}
		}
		digits = long.Int64()
	}
	for scale > 0 && digits%10 == 0 {
		digits, scale = digits/10, scale-1
	}
	return pushdown.Decimal(digits, scale, 0)
}

// longDigits returns those of any exact number, with as few places as it needs.
func longDigits(t *schema.Type, value *codec.Value) (digits *big.Int, scale int) {
	if t.Kind == schema.Int {
		return new(big.Int).SetUint64(uint64(value.Int)), 0
	}
	number, _ := new(apd.Decimal).Reduce(pushdown.Decode(*t, *value).(*apd.Decimal))
	digits = number.Coeff.MathBigInt()
	if number.Negative {
		digits.Neg(digits)
	}
	return digits.Mul(digits, tenTo(int(max(number.Exponent, 0)))), int(max(-number.Exponent, 0))
}

func tenTo(power int) *big.Int {
	return new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(power)), nil)
}

func mix(x uint64) uint64 {
	x = (x ^ x>>32) * 0x9E3779B97F4A7C15
	x = (x ^ x>>29) * 0xBF58476D1CE4E5B9
	return x ^ x>>32
}

const nullHash = 0x5BD1E9955BD1E995

func hashInto(hashes []uint64, v *vector, text bool) {
	if !text && isPlain(v) {
		for i, number := range v.Ints[:len(hashes)] {
			hashes[i] = mix(hashes[i] + uint64(number))
		}
		return
	}
	for i := range hashes {
		own := uint64(v.Ints[i])
		if bytes := v.Bytes(i); v.IsNull(i) {
			own = nullHash
		} else if text {
			own = xxh3.Hash(bytes)
		} else if len(bytes) > 0 {
			own ^= xxh3.Hash(bytes)
		}
		hashes[i] = mix(hashes[i] + own)
	}
}

// keyTable numbers keys in the order in which they first come.
type keyTable struct {
	keys   []vector
	hashes []uint64
	// places has, at a key's hash or in the next free place, half of that hash and one more than the key's number.
	places []uint64
}

const (
	absent    = -1
	hashHalf  = 1<<64 - 1<<32
	hashShift = 8 // the first bits choose a bucket, and so tell little about the keys in one
)

func (t *keyTable) len() int { return len(t.hashes) }

func (t *keyTable) bytes() int { return bytesOf(t.keys) + (12+32)*t.len() }

func (t *keyTable) reset() {
	for i := range t.keys {
		truncate(&t.keys[i])
	}
	t.hashes = t.hashes[:0]
	clear(t.places)
}

// reserve makes sure that half of the places stay free after n more keys.
func (t *keyTable) reserve(n int) {
	size := max(len(t.places), 16)
	for size < 2*(t.len()+n) {
		size *= 2
	}
	if size == len(t.places) {
		return
	}
	t.places = make([]uint64, size)
	for id, hash := range t.hashes {
		at := hash & uint64(size-1)
		for t.places[at] != 0 {
			at = (at + 1) & uint64(size-1)
		}
		t.places[at] = hash<<hashShift&hashHalf | uint64(id+1)
	}
}

// find sets the number of each of a batch's keys, or absent.
func (t *keyTable) find(k *keys, ids []int32) {
	if t.len() == 0 {
		for i := range ids {
			ids[i] = absent
		}
		return
	}
	t.search(k, ids, false)
}

// add is find that gives a new key the next number.
func (t *keyTable) add(k *keys, ids []int32) {
	t.keys = padded(t.keys, len(k.values))
	t.reserve(len(ids))
	t.search(k, ids, true)
}

// cachedPlaces are so few that they stay in a core's cache.
const cachedPlaces = 1 << 14

func (t *keyTable) search(k *keys, ids []int32, adds bool) {
	places, mask := t.places, uint64(len(t.places)-1)
	if len(places) > cachedPlaces {
		// These loads depend on nothing, so their cache misses overlap. The search then finds them in the cache.
		for i, hash := range k.hashes {
			ids[i] = int32(places[hash&mask])
		}
	}
	// The hash of a single integer tells it from all others.
	hashTells := len(k.values) == 1 && !k.text[0] && isPlain(k.values[0]) && isPlain(&t.keys[0])
	for row, hash := range k.hashes {
		for at := hash & mask; ; at = (at + 1) & mask {
			place := places[at]
			if place == 0 {
				if ids[row] = absent; adds {
					ids[row] = int32(t.len())
					places[at] = hash<<hashShift&hashHalf | uint64(t.len()+1)
					t.append(k, row)
				}
				break
			}
			id := int(uint32(place)) - 1
			if (place^hash<<hashShift)&hashHalf == 0 && (hashTells && t.hashes[id] == hash || !hashTells && t.has(id, k, row)) {
				ids[row] = int32(id)
				break
			}
		}
	}
}

func (t *keyTable) append(k *keys, row int) {
	t.hashes = append(t.hashes, k.hashes[row])
	for i, v := range k.values {
		pushFrom(&t.keys[i], v, row)
	}
}

func (t *keyTable) has(id int, k *keys, row int) bool {
	for i, v := range k.values {
		kept := &t.keys[i]
		if a, b := kept.IsNull(id), v.IsNull(row); a || b {
			if a != b {
				return false
			}
		} else if !k.text[i] && kept.Ints[id] != v.Ints[row] || !bytes.Equal(kept.Bytes(id), v.Bytes(row)) {
			return false
		}
	}
	return true
}
