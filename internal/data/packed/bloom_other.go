//go:build !amd64

package packed

func untilAnswerWide(bool, []byte, []uint64) int { return 0 }
