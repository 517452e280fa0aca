#include "textflag.h"
#include "../lanes/avx512.h"

// The first words of XXH3's secret.
DATA secret<>+0(SB)/8, $0xbe4ba423396cfeb8
DATA secret<>+8(SB)/8, $0x1cad21f72c81017c
DATA secret<>+16(SB)/8, $0xdb979083e96dd4de
DATA secret<>+24(SB)/8, $0x1f67b3b7a4a44072
DATA secret<>+32(SB)/8, $0x78e5c0cc4ee679cb
DATA secret<>+40(SB)/8, $0x2172ffcc7dd05a82
DATA secret<>+48(SB)/8, $0x8e2443f7744608b8
DATA secret<>+56(SB)/8, $0x4c263a81e69035e0
GLOBL secret<>(SB), RODATA|NOPTR, $64

// ADD_FOLDED adds to R12 the folded product of two words of the cell, each with a word of the secret.
#define ADD_FOLDED(first, second, at) MOVQ first, AX; MOVQ second, DX; XORQ secret<>+at(SB), AX; XORQ secret<>+(at+8)(SB), DX; MULQ DX; XORQ DX, AX; ADDQ AX, R12

#define SHIFTED(by) MOVQ R12, AX; SHRQ $by, AX

#define NEXT XORQ AX, R12; MOVQ R12, (DI)(R9*8); INCQ R9; CMPQ R9, cells_len+56(FP); JB cell

// func hashShort(hashes []uint64, text []byte, cells []Cell) (done int)
TEXT ·hashShort(SB), NOSPLIT, $0-80
	MOVQ hashes_base+0(FP), DI
	MOVQ text_base+24(FP), R8
	MOVQ cells_base+48(FP), SI
	MOVQ $0x9e3779b185ebca87, R10
	MOVQ $0x165667919e3779f9, R11
	MOVQ $0x9fb21c651e98df25, R13
	MOVQ secret<>+8(SB), R14
	XORQ secret<>+16(SB), R14
	XORQ R9, R9
	CMPQ R9, cells_len+56(FP)
	JAE  done

cell:
	MOVL (SI)(R9*8), BX
	MOVL 4(SI)(R9*8), CX
	LEAQ (BX)(CX*1), AX
	CMPQ AX, text_len+32(FP)
	JA   done
	ADDQ R8, BX
	CMPL CX, $16
	JBE  upTo16
	MOVQ CX, R12
	IMULQ R10, R12
	CMPL CX, $32
	JBE  upTo32
	CMPL CX, $64
	JA   done
	ADD_FOLDED(16(BX), 24(BX), 32)
	ADD_FOLDED(-32(BX)(CX*1), -24(BX)(CX*1), 48)

upTo32:
	ADD_FOLDED((BX), 8(BX), 0)
	ADD_FOLDED(-16(BX)(CX*1), -8(BX)(CX*1), 16)

avalanche:
	SHIFTED(37)
	XORQ  AX, R12
	IMULQ R11, R12
	SHIFTED(32)
	NEXT
	JMP   done

upTo16:
	CMPL CX, $8
	JA   from9
	CMPL CX, $4
	JB   done
	MOVL (BX), R12
	MOVL -4(BX)(CX*1), AX
	SHLQ $32, R12
	ORQ  AX, R12
	XORQ R14, R12
	MOVQ R12, AX
	MOVQ R12, DX
	ROLQ $49, AX
	ROLQ $24, DX
	XORQ DX, AX
	XORQ AX, R12
	IMULQ R13, R12
	SHIFTED(35)
	ADDQ CX, AX
	XORQ AX, R12
	IMULQ R13, R12
	SHIFTED(28)
	NEXT

done:
	MOVQ R9, done+72(FP)
	RET

from9:
	MOVQ   (BX), AX
	MOVQ   -8(BX)(CX*1), DX
	XORQ   secret<>+24(SB), AX
	XORQ   secret<>+32(SB), AX
	XORQ   secret<>+40(SB), DX
	XORQ   secret<>+48(SB), DX
	MOVQ   AX, R12
	BSWAPQ R12
	ADDQ   CX, R12
	ADDQ   DX, R12
	MULQ   DX
	XORQ   DX, AX
	ADDQ   AX, R12
	JMP    avalanche

// ADD_WINDOWS adds to Z3 the folded product of the two words at each place, each with a word of the secret.
#define ADD_WINDOWS(places, at, cells) \
	WORDS(places, R8, Z4, Z5)                \
	VPXORQ.BCST secret<>+at(SB), Z4, Z4      \
	VPXORQ.BCST secret<>+(at+8)(SB), Z5, Z5  \
	FOLD(Z4, Z5, Z16)                        \
	VPADDQ      Z4, Z3, cells, Z3

#define XOR_SHIFTED(by) VPSRLQ $by, Z3, Z4; VPXORQ Z4, Z3, Z3

// func hash512(hashes []uint64, text []byte, cells []Cell) (done int)
TEXT ·hash512(SB), NOSPLIT, $64-80
	SCRATCH
	MOVQ hashes_base+0(FP), DI
	MOVQ text_base+24(FP), R8
	MOVQ cells_base+48(FP), SI
	MOVQ text_len+32(FP), DX
	XORQ R9, R9
	SUBQ $16, DX
	JL   done

	VPBROADCASTQ DX, Z17 // the last place at which a cell may end
	EACH($0xFFFFFFFF, Z16)
	EACH($0x9e3779b185ebca87, Z18)
	EACH($0x165667919e3779f9, Z19)
	EACH($0x9fb21c651e98df25, Z20)
	EACH($4, Z21)
	EACH($16, Z22)
	EACH($32, Z23)
	EACH($64, Z24)
	MOVQ secret<>+8(SB), AX
	XORQ secret<>+16(SB), AX
	VPBROADCASTQ AX, Z25

eight:
	VMOVDQU64 (SI)(R9*8), Z0
	VPSRLQ    $32, Z0, Z1         // lengths
	VPANDQ    Z16, Z0, Z0         // starts
	VPADDQ    Z0, Z1, Z2          // ends
	VPCMPUQ   $2, Z17, Z2, K1
	VPCMPUQ   $6, Z22, Z1, K1, K2
	VPCMPUQ   $2, Z24, Z1, K2, K2
	KORTESTB  K2, K2
	JCC       upTo8

	VPMULLQ  Z18, Z1, Z3
	VPSUBQ   Z22, Z2, Z2
	ADD_WINDOWS(Z0, 0, K2)
	ADD_WINDOWS(Z2, 16, K2)
	VPCMPUQ  $6, Z23, Z1, K2
	KORTESTB K2, K2
	JZ       avalanche
	VPADDQ   Z22, Z0, K2, Z0
	VPSUBQ   Z22, Z2, K2, Z2
	ADD_WINDOWS(Z0, 32, K2)
	ADD_WINDOWS(Z2, 48, K2)

avalanche:
	XOR_SHIFTED(37)
	VPMULLQ Z19, Z3, Z3
	XOR_SHIFTED(32)

next:
	VMOVDQU64 Z3, (DI)(R9*8)
	ADDQ      $8, R9
	CMPQ      R9, cells_len+56(FP)
	JB        eight

done:
	MOVQ R9, done+72(FP)
	VZEROUPPER
	RET

upTo8:
	VPSUBQ   Z21, Z1, Z2
	VPCMPUQ  $2, Z21, Z2, K1, K2
	KORTESTB K2, K2
	JCC      done

	// The first four bytes go above the last four.
	WORDS(Z0, R8, Z3, Z5)
	VPSLLQ     $3, Z2, Z2
	VPSRLVQ    Z2, Z3, Z4
	VPSLLQ     $32, Z3, Z3
	VPTERNLOGQ $0xF8, Z16, Z4, Z3
	VPXORQ     Z25, Z3, Z3
	VPROLQ     $49, Z3, Z4
	VPROLQ     $24, Z3, Z5
	VPTERNLOGQ $0x96, Z4, Z5, Z3
	VPMULLQ    Z20, Z3, Z3
	VPSRLQ     $35, Z3, Z4
	VPADDQ     Z1, Z4, Z4
	VPXORQ     Z4, Z3, Z3
	VPMULLQ    Z20, Z3, Z3
	XOR_SHIFTED(28)
	JMP        next
