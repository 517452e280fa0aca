package node

import "runtime"

// takeCores returns the cores that this process may use, and makes sure that Go runs at least two
// threads. With one, a busy goroutine keeps the network from being polled for 10 ms at a time, and
// the core idles while a write blocks. With two, the kernel runs whichever has just woken.
func takeCores() int {
	cores := runtime.GOMAXPROCS(0)
	if cores == 1 {
		runtime.GOMAXPROCS(2)
	}
	return cores
}
