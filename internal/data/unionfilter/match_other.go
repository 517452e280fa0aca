//go:build !amd64

package unionfilter

type comparison struct{}

func (shape) absence() *comparison  { return nil }
func (shape) presence() *comparison { return nil }

func countSure(*comparison, block, []Print) int { panic("unreachable") }
