#include "textflag.h"
#include "go_asm.h"

#define EACH(value, z) MOVL value, AX; VPBROADCASTD AX, z

// func countSure(c *comparison, b block, sought []Print) (sure int)
TEXT ·countSure(SB), NOSPLIT, $0-64
	MOVQ         c+0(FP), BX
	VMOVDQU32    comparison_starts(BX), Z0
	VPBROADCASTD comparison_mask(BX), Z1
	MOVQ         comparison_bucketShift(BX), R10
	MOVQ         comparison_width(BX), R11
	MOVQ         comparison_groupBits(BX), R14
	EACH($0x01010101, Z2)
	EACH($0x03020100, Z3)
	EACH($7, Z4)
	MOVQ         b_base+8(FP), DI
	MOVQ         b_len+16(FP), R8
	SUBQ         $(const_entriesAt+64), R8 // the last byte of the entries at which a vector may begin
	MOVQ         sought_base+32(FP), SI
	MOVL         $-1, R13
	XORL         R9, R9
	JMP          more

each:
	MOVQ    (SI)(R9*8), R12
	SHRXQ   R10, R12, AX
	MOVBLZX AX, AX
	MOVWLZX (DI)(AX*2), CX // the bucket's end
	MOVL    AX, DX
	SUBL    $1, DX
	CMOVLCS AX, DX
	MOVWLZX (DI)(DX*2), DX
	CMOVLCS AX, DX         // its start, which is 0 for the first
	SUBL    DX, CX
	CMPL    CX, $const_mostCompared
	JA      done
	IMULQ   R11, DX
	MOVQ    DX, AX
	SHRQ    $3, AX
	CMPQ    AX, R8
	JG      done
	BZHIL   CX, R13, CX
	KMOVW   CX, K1

	// Each lane gets the four bytes in which its bits begin.
	ANDL         $7, DX
	VPBROADCASTD DX, Z5
	VPADDD       Z0, Z5, Z5
	VPSRLD       $3, Z5, Z6
	VPMULLD      Z2, Z6, Z6
	VPADDD       Z3, Z6, Z6
	VPERMB       const_entriesAt(DI)(AX*1), Z6, Z6
	VPANDD       Z4, Z5, Z5
	VPSRLVD      Z5, Z6, Z6
	BZHIQ        R14, R12, AX
	SHRQ         $const_groupBits, R12
	SHLXQ        R14, R12, R12
	ORQ          AX, R12
	VPBROADCASTD R12, Z7
	VPXORD       Z7, Z6, Z6
	VPTESTNMD    Z1, Z6, K1, K1
	XORL         AX, AX
	KORTESTW     K1, K1
	SETNE        AX
	CMPQ         AX, comparison_ends(BX)
	JEQ          done
	INCQ         R9

more:
	CMPQ R9, sought_len+40(FP)
	JB   each

done:
	MOVQ R9, sure+56(FP)
	VZEROUPPER
	RET
