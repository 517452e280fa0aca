//go:build testhooks

#include "textflag.h"

GLOBL realClock<>(SB), NOPTR, $8

// shiftedClock is clock_gettime(DI, SI), called as a C function.
TEXT shiftedClock<>(SB), NOSPLIT|NOFRAME, $0
	ADJSP	$24
	MOVQ	DI, 0(SP)
	MOVQ	SI, 8(SP)
	MOVQ	realClock<>(SB), AX
	CALL	AX
	MOVQ	0(SP), DI
	MOVQ	8(SP), SI
	ADJSP	$-24
	TESTL	DI, DI // CLOCK_REALTIME is 0
	JNE	done
	MOVQ	·clockShift(SB), DX
	ADDQ	DX, (SI)
done:
	RET

// func divertClock() bool
TEXT ·divertClock(SB), NOSPLIT, $0-1
	MOVQ	runtime·vdsoClockgettimeSym(SB), AX
	TESTQ	AX, AX
	SETNE	ret+0(FP)
	JEQ	done
	MOVQ	AX, realClock<>(SB)
	LEAQ	shiftedClock<>(SB), AX
	MOVQ	AX, runtime·vdsoClockgettimeSym(SB)
done:
	RET
