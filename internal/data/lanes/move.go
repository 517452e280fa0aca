package lanes

import "encoding/binary"

// A taken branch costs a core that two threads share as much as the rest of these loops, so they are unrolled.
// Nor may they be inlined: in a larger function the compiler keeps their counters in memory.

// Store writes each word at its place in data, lowest byte first.
func Store(data []byte, at []uint32, words []int64) {
	words = words[:len(at)]
	for i := storeWide(data, at, words); i < len(at); i++ {
		binary.LittleEndian.PutUint64(data[at[i]:], uint64(words[i]))
	}
}

// Load reads words that lie stride bytes apart, lowest byte first.
func Load(words []int64, data []byte, stride int) {
	n := Wide(len(words))
	if n > 0 {
		loadWide(words[:n], data[:(n-1)*stride+8:len(data)], stride)
	}
	for i := n; i < len(words); i++ {
		words[i] = int64(binary.LittleEndian.Uint64(data[i*stride:]))
	}
}

// Scatter sets table[at[i]] to each value.
func Scatter(table []int64, at []uint32, values []int64) {
	values = values[:len(at)]
	i := 0
	for ; i < len(at)-3; i += 4 {
		a, v := (*[4]uint32)(at[i:]), (*[4]int64)(values[i:])
		table[a[0]], table[a[1]], table[a[2]], table[a[3]] = v[0], v[1], v[2], v[3]
	}
	for ; i < len(at); i++ {
		table[at[i]] = values[i]
	}
}

// Gather sets each value to table[at[i]]. Values and at may be one slice.
func Gather[T any, Place int64 | uint32](values, table []T, at []Place) {
	values = values[:len(at)]
	i := 0
	for ; i < len(at)-7; i += 8 {
		a, v := (*[8]Place)(at[i:]), (*[8]T)(values[i:])
		v[0] = table[a[0]]
		v[1] = table[a[1]]
		v[2] = table[a[2]]
		v[3] = table[a[3]]
		v[4] = table[a[4]]
		v[5] = table[a[5]]
		v[6] = table[a[6]]
		v[7] = table[a[7]]
	}
	for ; i < len(at); i++ {
		values[i] = table[at[i]]
	}
}
