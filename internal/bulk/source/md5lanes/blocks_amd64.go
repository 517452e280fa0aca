package md5lanes

// blocks512 takes each lane through n bytes, which are whole blocks.
//
//go:noescape
func blocks512(state *[4][width]uint32, starts *[width]*byte, n int, sines *[64]uint32)
