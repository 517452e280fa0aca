#include "textflag.h"

// MATCH leaves in bits one bit for each of the 16 bytes at offset(SI) that is in X0 to X3.
#define MATCH(offset, bits) \
	MOVOU    offset(SI), X4 \
	POR      X4, X8         \
	MOVO     X4, X5         \
	MOVO     X4, X6         \
	MOVO     X4, X7         \
	PCMPEQB  X0, X4         \
	PCMPEQB  X1, X5         \
	PCMPEQB  X2, X6         \
	PCMPEQB  X3, X7         \
	POR      X5, X4         \
	POR      X7, X6         \
	POR      X6, X4         \
	PMOVMSKB X4, bits

// func findBlocks(masks []uint64, data []byte, set Set) (highBlocks uint64)
TEXT ·findBlocks(SB), NOSPLIT, $0-64
	MOVQ masks_base+0(FP), DI
	MOVQ masks_len+8(FP), CX
	MOVQ data_base+24(FP), SI

	// Spread each byte of the set over a register.
	LEAQ      set+48(FP), AX
	MOVL      (AX), X4
	PUNPCKLBW X4, X4
	PUNPCKLWL X4, X4
	PSHUFD    $0x00, X4, X0
	PSHUFD    $0x55, X4, X1
	PSHUFD    $0xaa, X4, X2
	PSHUFD    $0xff, X4, X3
	XORQ      R9, R9
	MOVQ      $1, R10

block:
	PXOR X8, X8
	MATCH(0, AX)
	MATCH(16, BX)
	MATCH(32, DX)
	MATCH(48, R8)
	SHLQ $16, BX
	SHLQ $32, DX
	SHLQ $48, R8
	ORQ  BX, AX
	ORQ  R8, DX
	ORQ  DX, AX
	MOVQ AX, (DI)

	// R10 is this block's bit of the result, R9.
	PMOVMSKB X8, AX
	TESTQ    AX, AX
	CMOVQNE  R10, AX
	ORQ      AX, R9
	ADDQ     R10, R10

	ADDQ $64, SI
	ADDQ $8, DI
	DECQ CX
	JNZ  block

	MOVQ R9, highBlocks+56(FP)
	RET
