#include "textflag.h"

// PIECE loads 16 bytes of a lane's block into a quarter of z.
#define PIECE(lane, at, quarter, z) MOVQ (8*(lane))(SI), AX; VINSERTI32X4 $quarter, at(AX)(DX*1), z, z

// ROW loads them for every fourth lane.
#define ROW(lane, at, x, z) \
	MOVQ    (8*lane)(SI), AX \
	VMOVDQU at(AX)(DX*1), x  \
	PIECE(lane+4, at, 1, z)  \
	PIECE(lane+8, at, 2, z)  \
	PIECE(lane+12, at, 3, z)

// WORDS sets four registers, each to one word of all lanes' blocks.
#define WORDS(at, w0, w1, w2, w3) \
	ROW(0, at, X8, Z8)        \
	ROW(1, at, X9, Z9)        \
	ROW(2, at, X10, Z10)      \
	ROW(3, at, X11, Z11)      \
	VPUNPCKLDQ  Z9, Z8, Z12   \
	VPUNPCKHDQ  Z9, Z8, Z13   \
	VPUNPCKLDQ  Z11, Z10, Z8  \
	VPUNPCKHDQ  Z11, Z10, Z9  \
	VPUNPCKLQDQ Z8, Z12, w0   \
	VPUNPCKHQDQ Z8, Z12, w1   \
	VPUNPCKLQDQ Z9, Z13, w2   \
	VPUNPCKHQDQ Z9, Z13, w3

// The rounds' functions, as tables of truth over d, b and c.
#define F $0xB8
#define G $0xCA
#define H $0x96
#define I $0x65

#define STEP(f, a, b, c, d, word, step, turn) \
	VPADDD.BCST (4*(step))(BX), a, a \
	VPADDD      word, a, a           \
	VMOVDQA32   d, Z14               \
	VPTERNLOGD  f, c, b, Z14         \
	VPADDD      Z14, a, a            \
	VPROLD      $turn, a, a          \
	VPADDD      b, a, a

#define FOUR(f, step, w0, w1, w2, w3, t0, t1, t2, t3) \
	STEP(f, Z0, Z1, Z2, Z3, w0, step, t0)   \
	STEP(f, Z3, Z0, Z1, Z2, w1, step+1, t1) \
	STEP(f, Z2, Z3, Z0, Z1, w2, step+2, t2) \
	STEP(f, Z1, Z2, Z3, Z0, w3, step+3, t3)

// func blocks512(state *[4][width]uint32, starts *[width]*byte, n int, sines *[64]uint32)
TEXT ·blocks512(SB), NOSPLIT, $0-32
	MOVQ      state+0(FP), DI
	MOVQ      starts+8(FP), SI
	MOVQ      n+16(FP), CX
	MOVQ      sines+24(FP), BX
	XORQ      DX, DX
	VMOVDQU32 (DI), Z0
	VMOVDQU32 64(DI), Z1
	VMOVDQU32 128(DI), Z2
	VMOVDQU32 192(DI), Z3

block:
	WORDS(0, Z16, Z17, Z18, Z19)
	WORDS(16, Z20, Z21, Z22, Z23)
	WORDS(32, Z24, Z25, Z26, Z27)
	WORDS(48, Z28, Z29, Z30, Z31)
	VMOVDQA32 Z0, Z4
	VMOVDQA32 Z1, Z5
	VMOVDQA32 Z2, Z6
	VMOVDQA32 Z3, Z7
	FOUR(F, 0, Z16, Z17, Z18, Z19, 7, 12, 17, 22)
	FOUR(F, 4, Z20, Z21, Z22, Z23, 7, 12, 17, 22)
	FOUR(F, 8, Z24, Z25, Z26, Z27, 7, 12, 17, 22)
	FOUR(F, 12, Z28, Z29, Z30, Z31, 7, 12, 17, 22)
	FOUR(G, 16, Z17, Z22, Z27, Z16, 5, 9, 14, 20)
	FOUR(G, 20, Z21, Z26, Z31, Z20, 5, 9, 14, 20)
	FOUR(G, 24, Z25, Z30, Z19, Z24, 5, 9, 14, 20)
	FOUR(G, 28, Z29, Z18, Z23, Z28, 5, 9, 14, 20)
	FOUR(H, 32, Z21, Z24, Z27, Z30, 4, 11, 16, 23)
	FOUR(H, 36, Z17, Z20, Z23, Z26, 4, 11, 16, 23)
	FOUR(H, 40, Z29, Z16, Z19, Z22, 4, 11, 16, 23)
	FOUR(H, 44, Z25, Z28, Z31, Z18, 4, 11, 16, 23)
	FOUR(I, 48, Z16, Z23, Z30, Z21, 6, 10, 15, 21)
	FOUR(I, 52, Z28, Z19, Z26, Z17, 6, 10, 15, 21)
	FOUR(I, 56, Z24, Z31, Z22, Z29, 6, 10, 15, 21)
	FOUR(I, 60, Z20, Z27, Z18, Z25, 6, 10, 15, 21)
	VPADDD    Z4, Z0, Z0
	VPADDD    Z5, Z1, Z1
	VPADDD    Z6, Z2, Z2
	VPADDD    Z7, Z3, Z3
	ADDQ      $64, DX
	CMPQ      DX, CX
	JB        block

	VMOVDQU32 Z0, (DI)
	VMOVDQU32 Z1, 64(DI)
	VMOVDQU32 Z2, 128(DI)
	VMOVDQU32 Z3, 192(DI)
	VZEROUPPER
	RET
