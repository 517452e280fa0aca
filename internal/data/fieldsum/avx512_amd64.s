#include "textflag.h"
#include "go_asm.h"
#include "../lanes/avx512.h"

// func addEnds512(s sums, text []byte, cells []columns.Cell, a, b uint64) (done int)
TEXT ·addEnds512(SB), NOSPLIT, $64-96
	SCRATCH
	MOVQ s_base+0(FP), DI
	MOVQ text_base+24(FP), R8
	MOVQ cells_base+48(FP), SI
	XORQ BX, BX
	MOVQ text_len+32(FP), DX
	SUBQ $16, DX
	JL   done

	VPBROADCASTQ DX, Z16 // the last place at which a cell may end
	VPBROADCASTQ a+72(FP), Z17
	VPBROADCASTQ b+80(FP), Z18
	EACH($const_k0, Z19)
	EACH($const_k1, Z20)
	EACH($const_k2, Z21)
	VPXORQ       Z17, Z20, Z20
	VPXORQ       Z18, Z21, Z21
	EACH($0xFFFFFFFF, Z22)
	EACH($-1, Z23)
	EACH($16, Z24)

eight:
	VMOVDQU64 (SI)(BX*8), Z0
	VPSRLQ    $32, Z0, Z1        // lengths
	VPANDQ    Z22, Z0, Z0        // starts
	VPADDQ    Z0, Z1, Z2         // ends
	VPCMPUQ   $2, Z16, Z2, K1
	KORTESTB  K1, K1
	JCC       done
	WORDS(Z0, R8, Z3, Z4)
	VPMINUQ   Z24, Z1, Z5
	CLIP(Z5, Z23, Z3, Z4)
	VPMULLQ   Z19, Z1, Z5
	VPXORQ    Z17, Z3, Z3
	VPXORQ    Z18, Z4, Z4
	VPADDQ    Z5, Z4, Z4
	FOLD(Z3, Z4, Z22)
	VPTESTMQ  Z1, Z1, K1
	VMOVDQU64 (DI)(BX*8), Z6
	VPADDQ    Z3, Z6, K1, Z6
	VPCMPUQ   $6, Z24, Z1, K1
	KORTESTB  K1, K1
	JZ        next
	VPSUBQ.Z  Z24, Z2, K1, Z2
	WORDS(Z2, R8, Z3, Z4)
	VPXORQ    Z20, Z3, Z3
	VPXORQ    Z21, Z4, Z4
	FOLD(Z3, Z4, Z22)
	VPADDQ    Z3, Z6, K1, Z6

next:
	VMOVDQU64 Z6, (DI)(BX*8)
	ADDQ      $8, BX
	CMPQ      BX, cells_len+56(FP)
	JB        eight

done:
	MOVQ BX, done+88(FP)
	VZEROUPPER
	RET

// func addNumbers512(s sums, numbers []int64, a, b uint64)
TEXT ·addNumbers512(SB), NOSPLIT, $0-64
	MOVQ         s_base+0(FP), DI
	MOVQ         s_len+8(FP), CX
	MOVQ         numbers_base+24(FP), SI
	VPBROADCASTQ a+48(FP), Z1
	VPBROADCASTQ b+56(FP), Z2
	EACH($0xFFFFFFFF, Z3)
	XORQ         BX, BX

eight:
	VPXORQ    (SI)(BX*8), Z1, Z0
	FOLD(Z0, Z2, Z3)
	VPADDQ    (DI)(BX*8), Z0, Z0
	VMOVDQU64 Z0, (DI)(BX*8)
	ADDQ      $8, BX
	CMPQ      BX, CX
	JB        eight
	VZEROUPPER
	RET

// func digest512(s sums) (hi, lo uint64)
TEXT ·digest512(SB), NOSPLIT, $0-40
	MOVQ   s_base+0(FP), SI
	MOVQ   s_len+8(FP), CX
	EACH($const_k0, Z8)
	EACH($const_k1, Z9)
	EACH($const_k2, Z10)
	EACH($const_k3, Z11)
	EACH($0xFFFFFFFF, Z12)

	// The first terms are summed by halves, in Z2 and Z3, so that no carry is lost.
	VPXORQ Z2, Z2, Z2
	VPXORQ Z3, Z3, Z3
	VPXORQ Z4, Z4, Z4

eight:
	VPXORQ -64(SI)(CX*8), Z8, Z0
	VPXORQ -64(SI)(CX*8), Z10, Z1
	FOLD(Z0, Z9, Z12)
	FOLD(Z1, Z11, Z12)
	VPADDQ Z1, Z4, Z4
	VPSRLQ $32, Z0, Z1
	VPANDQ Z12, Z0, Z0
	VPADDQ Z0, Z2, Z2
	VPADDQ Z1, Z3, Z3
	SUBQ   $8, CX
	JNZ    eight

	REDUCE(VPADDQ, Z2)
	REDUCE(VPADDQ, Z3)
	REDUCE(VPADDQ, Z4)
	VMOVQ X2, AX
	VMOVQ X3, BX
	VMOVQ X4, DX
	MOVQ  BX, CX
	SHLQ  $32, BX
	SHRQ  $32, CX
	ADDQ  BX, AX
	ADCQ  CX, DX
	MOVQ  DX, hi+24(FP)
	MOVQ  AX, lo+32(FP)
	VZEROUPPER
	RET
