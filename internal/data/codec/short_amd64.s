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

	// Stores bound this loop, so it makes as few as it can.
cell:
	MOVL (SI)(AX*8), BX
	MOVL 4(SI)(AX*8), CX
	CMPQ BX, R10
	JG   done
	CMPL CX, $16
	JA   long

first:
	MOVOU (R8)(BX*1), X0
	LEAL  const_zeroTag(CX), BX
	INCL  CX
	MOVB  BX, (DI)(DX*1)
	MOVOU X0, 1(DI)(DX*1)
	MOVQ  CX, BX
	SHLQ  $32, BX
	ORQ   DX, BX
	MOVQ  BX, (R9)(AX*8)
	ADDL  CX, DX
	INCQ  AX
	CMPQ  AX, R11
	JB    cell
	JMP   done

long:
	CMPL  CX, $const_shortString
	JA    done
	MOVOU 16(R8)(BX*1), X1
	MOVOU X1, 17(DI)(DX*1)
	JMP   first

done:
	MOVQ AX, done+104(FP)
	MOVL DX, end+112(FP)
	RET

// A window on this has as many bytes set as it begins before the middle.
DATA halves<>+0(SB)/8, $-1
DATA halves<>+8(SB)/8, $-1
DATA halves<>+16(SB)/8, $-1
DATA halves<>+24(SB)/8, $-1
DATA halves<>+32(SB)/8, $-1
DATA halves<>+40(SB)/8, $-1
DATA halves<>+48(SB)/8, $-1
DATA halves<>+56(SB)/8, $-1
GLOBL halves<>(SB), RODATA|NOPTR, $128

// HALF copies 32 bytes of a cell, and sets a byte of low for each within the cell that needs an escape.
#define HALF(at, low) \
	VMOVDQU  (1+at)(R8)(BX*1), Y0 \
	VMOVDQU  Y0, at(DI)(DX*1)     \
	VPSUBUSB Y0, Y1, low          \
	VPAND    at(R14), low, low

// func plainKeys(dst []byte, at uint32, keys []columns.Cell, text []byte, from []columns.Cell) (done int)
TEXT ·plainKeys(SB), NOSPLIT, $0-112
	MOVQ         dst_base+0(FP), DI
	MOVL         at+24(FP), DX
	MOVQ         keys_base+32(FP), R9
	MOVQ         text_base+56(FP), R8
	MOVQ         text_len+64(FP), R10
	SUBQ         $const_plainKeyRoom, R10
	MOVQ         from_base+80(FP), SI
	MOVQ         from_len+88(FP), R11
	MOVL         $const_firstPlain, AX
	VMOVD        AX, X1
	VPBROADCASTB X1, Y1
	LEAQ         halves<>+64(SB), R12
	XORQ         AX, AX

cell:
	MOVL   (SI)(AX*8), BX
	MOVL   4(SI)(AX*8), CX
	CMPQ   BX, R10
	JGE    done
	LEAL   -1(CX), R13                  // the length after the tag
	CMPL   R13, $const_plainKeyRoom
	JAE    done
	LEAL   const_zeroTag(R13), R14
	CMPB   R14, (R8)(BX*1)
	JNE    null
	MOVQ   R12, R14
	SUBQ   R13, R14
	HALF(0, Y2)
	HALF(32, Y3)
	VPOR   Y2, Y3, Y2
	VPTEST Y2, Y2
	JNZ    done
	ADDQ   DX, R13
	MOVB   $const_terminator, (DI)(R13*1)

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
