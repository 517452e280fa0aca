//go:build !amd64

package md5lanes

func blocks512(*[4][width]uint32, *[width]*byte, int, *[64]uint32) { panic("md5lanes: no AVX-512") }
