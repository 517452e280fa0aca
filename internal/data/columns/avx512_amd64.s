#include "textflag.h"
#include "go_asm.h"
#include "../lanes/avx512.h"

// func read512(a *Alphabet, raw []byte, cells []Cell, back, n uint64, values, marks []int64)
TEXT ·read512(SB), NOSPLIT, $64-120
	SCRATCH
	MOVQ            a+0(FP), BX
	VBROADCASTI32X4 Alphabet_spelling(BX), Z0
	VPBROADCASTB    Alphabet_zero(BX), Z1
	VPBROADCASTB    Alphabet_spelling+9(BX), Z2
	VPBROADCASTB    Alphabet_gap(BX), Z3
	VPBROADCASTQ    Alphabet_step(BX), Z4

	// The text has the highest digit first, so each step multiplies the first of a pair.
	MOVQ         Alphabet_radix(BX), AX
	LEAQ         0x100(AX), DX
	VPBROADCASTW DX, Z5
	IMULQ        AX, AX
	LEAQ         0x10000(AX), DX
	VPBROADCASTD DX, Z6
	IMULQ        AX, AX
	VPBROADCASTQ AX, Z7

	MOVQ         n+64(FP), CX
	MOVQ         back+56(FP), AX
	LEAQ         (AX)(CX*1), DX
	VPBROADCASTQ DX, Z8          // the least length
	ADDQ         $8, AX
	VPBROADCASTQ AX, Z9          // from the word to the cell's end
	MOVQ         raw_len+16(FP), AX
	SUBQ         $8, AX
	MOVL         AX, AX
	VPBROADCASTQ AX, Z10         // the last word's place
	SHLQ         $3, CX
	NEGQ         CX
	MOVQ         $-1, AX
	SHLQ         CX, AX
	VPBROADCASTQ AX, Z11         // the word's last n bytes
	EACH($0x0F0F0F0F0F0F0F0F, Z16)
	EACH($1, Z17)

	MOVQ raw_base+8(FP), R8
	MOVQ cells_base+32(FP), SI
	MOVQ cells_len+40(FP), CX
	MOVQ values_base+72(FP), DI
	MOVQ marks_base+96(FP), R9
	XORQ BX, BX

#define PAIR(cell, x) MOVL (4*cell)(R13), AX; VMOVQ (R8)(AX*1), x; MOVL (4*cell+4)(R13), AX; VMOVHPS (R8)(AX*1), x, x

loop:
	VMOVDQU64    (SI)(BX*8), Z12
	VPSRLQ       $32, Z12, Z13
	VPADDD       Z13, Z12, Z12
	VPCMPUQ      $5, Z8, Z13, K1         // the cells that are long enough
	VPSUBD       Z9, Z12, Z12
	VPMINUD      Z10, Z12, Z12
	SPILL(Z12)
	PAIR(0, X15)
	PAIR(2, X12)
	PAIR(4, X13)
	PAIR(6, X14)
	VINSERTI128  $1, X12, Y15, Y15
	VINSERTI128  $1, X14, Y13, Y13
	VINSERTI64X4 $1, Y13, Z15, Z15
	VPTERNLOGQ   $0xE4, Z11, Z1, Z15     // zeros before the digits
	VPCMPUB      $6, Z2, Z15, K2
	VPSUBB       Z1, Z15, Z12
	VPSUBB       Z3, Z12, K2, Z12
	VPSRLVQ      Z4, Z12, Z12
	VPANDQ       Z16, Z12, Z12
	VPSHUFB      Z12, Z0, Z14
	VPCMPEQQ     Z15, Z14, K1, K1        // only digits are spelled again as they were
	KNOTB        K1, K1
	VMOVDQU64    (R9)(BX*8), Z13
	VPORQ        Z17, Z13, K1, Z13
	VMOVDQU64    Z13, (R9)(BX*8)
	VPMADDUBSW   Z5, Z12, Z12
	VPMADDWD     Z6, Z12, Z12
	VPSRLQ       $32, Z12, Z13
	VPMULUDQ     Z7, Z12, Z12
	VPADDQ       Z13, Z12, Z12
	VMOVDQU64    Z12, (DI)(BX*8)
	ADDQ         $8, BX
	CMPQ         BX, CX
	JB           loop

	VZEROUPPER
	RET

DATA reversed<>+0(SB)/8, $0x0001020304050607
DATA reversed<>+8(SB)/8, $0x08090A0B0C0D0E0F
GLOBL reversed<>(SB), RODATA|NOPTR, $16

// func ranks512(text []byte, cells []Cell) (least, most int64, done int)
TEXT ·ranks512(SB), NOSPLIT, $64-72
	SCRATCH
	MOVQ            text_base+0(FP), R8
	MOVQ            cells_base+24(FP), SI
	VBROADCASTI32X4 reversed<>(SB), Z9
	EACH($0x7FFFFFFFFFFFFFFF, Z7)        // the least
	EACH($0x8000000000000000, Z8)        // the most
	VMOVDQA64       Z8, Z10
	EACH($0xFFFFFFFF, Z11)
	EACH($-1, Z12)
	EACH($16, Z13)
	EACH($0xFF, Z14)
	EACH($const_zeroTag, Z16)
	EACH($const_maxSmall, Z17)
	XORQ            BX, BX
	MOVQ            text_len+8(FP), DX
	SUBQ            $16, DX
	JL              done
	VPBROADCASTQ    DX, Z18

loop:
	VMOVDQU64 (SI)(BX*8), Z0
	VPSRLQ    $32, Z0, Z1
	VPANDQ    Z11, Z0, Z0
	VPADDQ    Z12, Z1, Z2             // the length after the tag
	VPCMPUQ   $2, Z18, Z0, K1
	VPCMPUQ   $2, Z17, Z2, K1, K1
	KORTESTB  K1, K1
	JCC       done
	WORDS(Z0, R8, Z3, Z4)
	VPMINUQ   Z13, Z1, Z1
	CLIP(Z1, Z12, Z3, Z4)
	VPANDQ    Z14, Z3, Z5
	VPORQ     Z2, Z5, Z6
	VPTESTNMQ Z6, Z6, K1              // the NULLs
	VPADDQ    Z16, Z2, Z2
	VPCMPEQQ  Z2, Z5, K2
	KORTESTB  K1, K2
	JCC       done
	VPSHRDQ   $8, Z4, Z3, Z3
	VPSHUFB   Z9, Z3, Z3
	VPXORQ    Z10, Z3, Z3
	VPMINSQ   Z3, Z7, K2, Z7
	VPMAXSQ   Z3, Z8, K2, Z8
	ADDQ      $8, BX
	CMPQ      BX, cells_len+32(FP)
	JB        loop

done:
	REDUCE(VPMINSQ, Z7)
	REDUCE(VPMAXSQ, Z8)
	VMOVQ X7, least+48(FP)
	VMOVQ X8, most+56(FP)
	MOVQ  BX, done+64(FP)
	VZEROUPPER
	RET
