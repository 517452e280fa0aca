#include "textflag.h"
#include "go_asm.h"

// func copyShort(dst []byte, at uint32, cells []columns.Cell, text []byte, from []columns.Cell) (done int, end uint32)
TEXT ·copyShort(SB), NOSPLIT, $0-116
	MOVQ dst_base+0(FP), DI
	MOVL at+24(FP), DX
	MOVQ cells_base+32(FP), R9
	MOVQ text_base+56(FP), R8
	MOVQ text_len+64(FP), R10
	SUBQ $const_shortString, R10
	MOVQ from_base+80(FP), SI
	MOVQ from_len+88(FP), R11
	XORQ AX, AX
	CMPQ AX, R11
	JAE  done

cell:
	MOVL  (SI)(AX*8), BX
	MOVL  4(SI)(AX*8), CX
	CMPL  CX, $const_shortString
	JA    done
	CMPQ  BX, R10
	JG    done
	MOVOU (R8)(BX*1), X0
	MOVOU 16(R8)(BX*1), X1
	LEAL  const_zeroTag(CX), BX
	INCL  CX
	MOVB  BX, (DI)(DX*1)
	MOVOU X0, 1(DI)(DX*1)
	MOVOU X1, 17(DI)(DX*1)
	MOVL  DX, (R9)(AX*8)
	MOVL  CX, 4(R9)(AX*8)
	ADDL  CX, DX
	INCQ  AX
	CMPQ  AX, R11
	JB    cell

done:
	MOVQ AX, done+104(FP)
	MOVL DX, end+112(FP)
	RET

// func plainKeys512(dst []byte, at uint32, keys []columns.Cell, text []byte, from []columns.Cell) (done int)
TEXT ·plainKeys512(SB), NOSPLIT, $0-112
	MOVQ         dst_base+0(FP), DI
	MOVL         at+24(FP), DX
	MOVQ         keys_base+32(FP), R9
	MOVQ         text_base+56(FP), R8
	MOVQ         text_len+64(FP), R10
	MOVQ         from_base+80(FP), SI
	MOVQ         from_len+88(FP), R11
	MOVL         $const_terminator, AX
	VPBROADCASTB AX, Z1
	MOVL         $const_firstPlain, AX
	VPBROADCASTB AX, Z2
	MOVQ         $-1, R12
	XORQ         AX, AX

cell:
	MOVL       (SI)(AX*8), BX
	MOVL       4(SI)(AX*8), CX
	LEAQ       (BX)(CX*1), R13
	CMPQ       R13, R10
	JA         done
	LEAL       -1(CX), R13                // the length after the tag
	CMPL       R13, $const_plainKeyRoom
	JAE        done
	LEAL       const_zeroTag(R13), R14
	CMPB       R14, (R8)(BX*1)
	JNE        null
	BZHIQ      R13, R12, R13
	KMOVQ      R13, K1
	VMOVDQA64  Z1, Z0
	VMOVDQU8   1(R8)(BX*1), K1, Z0
	VPCMPUB    $1, Z2, Z0, K1, K2
	KORTESTQ   K2, K2
	JNZ        done
	VMOVDQU64  Z0, (DI)(DX*1)

next:
	MOVL DX, (R9)(AX*8)
	MOVL CX, 4(R9)(AX*8)
	ADDL CX, DX
	INCQ AX
	CMPQ AX, R11
	JB   cell

done:
	MOVQ AX, done+104(FP)
	VZEROUPPER
	RET

null:
	ORB  (R8)(BX*1), R13
	JNZ  done
	MOVB $const_nullTag, (DI)(DX*1)
	JMP  next
