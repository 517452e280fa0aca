package local

import "syscall"

func processAttributes(tethered bool) *syscall.SysProcAttr {
	attributes := &syscall.SysProcAttr{Setsid: true}
	if tethered {
		attributes.Pdeathsig = syscall.SIGKILL
	}
	return attributes
}
