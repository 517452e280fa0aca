package columns

//go:noescape
func lensWide(cells []Cell) (least, most, total uint32)

//go:noescape
func readWide(a *Alphabet, raw []byte, cells []Cell, back, n uint64, values, marks []int64)

//go:noescape
func writeWide(a *Alphabet, text []byte, stride, n uint64, values []int64)

// concatWide stops at an entry that lacks Slack after a cell or in dst. It needs only SSE2.
//
//go:noescape
func concatWide(dst []byte, at uint32, joined []Cell, strips []Strip, a *affixes) (done int)

//go:noescape
func shiftWide(dst, cells []Cell, by Cell, atEnd bool)

// putHeadsWide stops at a head that is longer than Slack, or too near an end of text. It needs only SSE2.
//
//go:noescape
func putHeadsWide(text []byte, heads []Cell, at, stride, rest uint32) (done int)

// countEqualShort stops early at a cell that lacks Slack from its start. It needs only SSE2.
//
//go:noescape
func countEqualShort(text []byte, cells []Cell, word *[Slack]byte, size uint32) (done int)

// hashShort is xxh3.Hash for as long as cells have 4 to 64 bytes, for which the library's call costs as much as the hash.
//
//go:noescape
func hashShort(hashes []uint64, text []byte, cells []Cell) (done int)

//go:noescape
func read512(a *Alphabet, raw []byte, cells []Cell, back, n uint64, values, marks []int64)

// ranks512 stops at eight Counted cells of which one is neither NULL nor text with a length of one byte.
//
//go:noescape
func ranks512(text []byte, cells []Cell) (least, most int64, done int)

// hash512 is hashShort for as long as eight cells all have 4 to 8 bytes, or all 17 to 64.
//
//go:noescape
func hash512(hashes []uint64, text []byte, cells []Cell) (done int)
