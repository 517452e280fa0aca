#include "textflag.h"

// func askBlocks(answer bool, filter []byte, hashes []uint64, salts *[8]uint32) (passed int)
TEXT ·askBlocks(SB), NOSPLIT, $0-72
	MOVBLZX  answer+0(FP), R9
	MOVQ     filter_base+8(FP), DI
	MOVQ     filter_len+16(FP), R8
	MOVQ     hashes_base+32(FP), SI
	MOVQ     hashes_len+40(FP), CX
	MOVQ     salts+56(FP), AX
	VMOVDQU  (AX), Y0
	VPCMPEQD Y1, Y1, Y1
	VPSRLD   $31, Y1, Y1
	SHRQ     $5, R8
	XORL     AX, AX
	TESTQ    CX, CX
	JZ       done

loop:
	MOVL         4(SI)(AX*8), DX // the high half chooses a block, and the low half a bit in each of its words
	IMULQ        R8, DX
	SHRQ         $32, DX
	SHLQ         $5, DX
	VPBROADCASTD (SI)(AX*8), Y2
	VPMULLD      Y0, Y2, Y2
	VPSRLD       $27, Y2, Y2
	VPSLLVD      Y2, Y1, Y2
	VMOVDQU      (DI)(DX*1), Y3
	XORL         BX, BX
	VPTEST       Y2, Y3
	SETCS        BX
	CMPL         BX, R9
	JEQ          done
	INCQ         AX
	CMPQ         AX, CX
	JLT          loop

done:
	MOVQ AX, passed+64(FP)
	VZEROUPPER
	RET
