package lanes

import "unsafe"

// A batch holds its records a word at a time: words[k][i] is word k of record i. In memory a record takes size bytes,
// at least 8. Its words follow each other, lowest byte first, and the last keeps only its highest bytes.

const (
	// tileWords is how many words of a record the assembly moves at once.
	tileWords = 8
	// leastTiled is the fewest for which that is faster than a word at a time.
	leastTiled = 3
)

// tile is up to tileWords of each record.
type tile struct {
	words [tileWords]*int64
	// dropped is how many of each word's lowest bits are not stored.
	dropped [tileWords]uint64
	// That of record i has size bytes, at unit*at[i] + stride*i. Either term may be left out.
	size, unit, stride int
	at                 *uint32
}

// move stores or loads whole eights of n records, and returns how many. It stops before any that lie outside data.
func (t *tile) move(store bool, data []byte, words [][]int64, n, size int) (done int) {
	if done = Eights(n); len(words) < leastTiled {
		return 0
	}
	for first := 0; first < len(words) && done > 0; first += tileWords {
		rest := words[first:min(first+tileWords, len(words))]
		for k := range t.words {
			t.words[k] = &rest[min(k, len(rest)-1)][:done][0] // the last stands in for those that are missing
		}
		t.size = min(size-8*first, 8*tileWords)
		if t.dropped[len(rest)-1] = uint64(8 * (8*len(rest) - t.size)); store {
			done = storeTiles512(data[8*first:], t, done)
		} else {
			done = loadTiles512(data[8*first:], t, done)
		}
	}
	return done
}

// StoreRecords writes record i at data[at[i]].
func StoreRecords(data []byte, at []uint32, words [][]int64, size int) {
	t := tile{unit: 1, at: unsafe.SliceData(at)}
	done := t.move(true, data, words, len(at), size)
	// The last word goes first, since its lowest bytes may overlap the word before.
	for k := len(words) - 1; k >= 0 && done < len(at); k-- {
		Store(data[min(8*k, size-8):], at[done:], words[k][done:])
	}
}

// LoadRecords reads n records that follow each other. The bytes that their last words have lost hold anything.
func LoadRecords(words [][]int64, data []byte, n, size int) {
	t := tile{stride: size}
	done := t.move(false, data, words, n, size)
	for k := 0; k < len(words) && done < n; k++ {
		Load(words[k][done:n], data[done*size+min(8*k, size-8):], size)
	}
}

// ScatterRecords writes record i whole, from table[at[i]] on.
func ScatterRecords(table []int64, at []uint32, words [][]int64) {
	t := tile{unit: 8, at: unsafe.SliceData(at)}
	done := t.move(true, bytesOf(table), words, len(at), 8*len(words))
	for k := range words {
		Scatter(table[k:], at[done:], words[k][done:])
	}
}

// GatherRecords undoes ScatterRecords.
func GatherRecords(words [][]int64, table []int64, at []uint32) {
	t := tile{unit: 8, at: unsafe.SliceData(at)}
	done := t.move(false, bytesOf(table), words, len(at), 8*len(words))
	for k := range words {
		Gather(words[k][done:], table[k:], at[done:])
	}
}

func bytesOf(words []int64) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(words))), 8*len(words))
}
