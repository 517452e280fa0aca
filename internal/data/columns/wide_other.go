//go:build !amd64

package columns

func lensWide([]Cell) (least, most, total uint32)                         { panic("unreachable") }
func readWide(_ *Alphabet, _ []byte, _ []Cell, _, _ uint64, _, _ []int64) { panic("unreachable") }
func writeWide(*Alphabet, []byte, uint64, uint64, []int64)                { panic("unreachable") }

func concatWide([]byte, uint32, []Cell, []Strip, *affixes) (done int) { return 0 }

func shiftWide(_, _ []Cell, _ Cell, _ bool) { panic("unreachable") }

func putHeadsWide([]byte, []Cell, uint32, uint32, uint32) int { return 0 }

func hashShort([]uint64, []byte, []Cell) int { return 0 }

func read512(_ *Alphabet, _ []byte, _ []Cell, _, _ uint64, _, _ []int64) { panic("unreachable") }
func ranks512([]byte, []Cell) (least, most int64, done int)              { panic("unreachable") }
func hash512([]uint64, []byte, []Cell) int                               { panic("unreachable") }

func countEqualShort([]byte, []Cell, *[Slack]byte, uint32) int { return 0 }
