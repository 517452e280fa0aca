#include "textflag.h"
#include "avx512.h"

// func bounds512(values []int64) (least, most, differing int64)
TEXT ·bounds512(SB), NOSPLIT, $0-48
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ (SI), Z0
	VMOVDQA64    Z0, Z1
	VMOVDQA64    Z0, Z2
	VPXORQ       Z3, Z3, Z3

#define SIXTEEN(at) \
	VMOVDQU64  at(SI), Z4          \
	VMOVDQU64  (at+64)(SI), Z5     \
	VPMINSQ    Z4, Z5, Z6          \
	VPMAXSQ    Z4, Z5, Z7          \
	VPMINSQ    Z6, Z1, Z1          \
	VPMAXSQ    Z7, Z2, Z2          \
	VPTERNLOGQ $0x7E, Z0, Z5, Z4   \
	VPORQ      Z4, Z3, Z3

	// The last sixteen may overlap those before.
	LEAQ -128(SI)(CX*8), DX

loop:
	SIXTEEN(0)
	ADDQ $128, SI
	CMPQ SI, DX
	JB   loop

	MOVQ  DX, SI
	SIXTEEN(0)
	REDUCE(VPMINSQ, Z1)
	REDUCE(VPMAXSQ, Z2)
	REDUCE(VPORQ, Z3)
	VMOVQ X1, least+24(FP)
	VMOVQ X2, most+32(FP)
	VMOVQ X3, differing+40(FP)
	VZEROUPPER
	RET

// func pack512(words, values []int64, least int64, down, up uint)
TEXT ·pack512(SB), NOSPLIT, $0-72
	MOVQ         words_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ least+48(FP), Z0
	VPBROADCASTQ down+56(FP), Z1
	VPBROADCASTQ up+64(FP), Z2
	XORQ         AX, AX

#define PACK(at, z) \
	VMOVDQU64 at(SI)(AX*8), z    \
	VPSUBQ    Z0, z, z           \
	VPSRLVQ   Z1, z, z           \
	VPSLLVQ   Z2, z, z           \
	VPORQ     at(DI)(AX*8), z, z \
	VMOVDQU64 z, at(DI)(AX*8)

loop:
	PACK(0, Z3)
	PACK(64, Z4)
	ADDQ $16, AX
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET

// func unpack512(values, first, second []int64, at, down, shift uint, least int64)
TEXT ·unpack512(SB), NOSPLIT, $0-104
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         first_base+24(FP), SI
	MOVQ         second_base+48(FP), DX
	VPBROADCASTQ at+72(FP), Z0
	VPBROADCASTQ down+80(FP), Z1
	VPBROADCASTQ shift+88(FP), Z2
	VPBROADCASTQ least+96(FP), Z3
	XORQ         AX, AX

#define UNPACK(at, z) \
	VMOVDQU64 at(SI)(AX*8), z     \
	VMOVDQU64 at(DX)(AX*8), Z6    \
	VPSHLDVQ  Z0, Z6, z           \
	VPSRLVQ   Z1, z, z            \
	VPSLLVQ   Z2, z, z            \
	VPADDQ    Z3, z, z            \
	VMOVDQU64 z, at(DI)(AX*8)

loop:
	UNPACK(0, Z4)
	UNPACK(64, Z5)
	ADDQ $16, AX
	CMPQ AX, CX
	JB   loop
	VZEROUPPER
	RET
