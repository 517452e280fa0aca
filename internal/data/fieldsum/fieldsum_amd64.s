#include "textflag.h"
#include "go_asm.h"

// MIX_FIRST hashes a cell's first 16 bytes, in AX and DX, and its length, in CX, into AX.
#define MIX_FIRST \
	XORQ  R11, AX             \
	XORQ  R12, DX             \
	IMULQ lenFactor-8(SP), CX \
	ADDQ  CX, DX              \
	MULQ  DX                  \
	XORQ  DX, AX

// func addEnds(s sums, text []byte, cells []columns.Cell, a, b uint64) (done int)
TEXT ·addEnds(SB), NOSPLIT, $32-96
	MOVQ s_base+0(FP), DI
	MOVQ text_base+24(FP), R8
	MOVQ text_len+32(FP), R14
	SUBQ $16, R14
	MOVQ cells_base+48(FP), SI
	MOVQ a+72(FP), R11
	MOVQ b+80(FP), R12
	LEAQ ·firstMasks(SB), R10
	MOVQ $const_k0, AX
	MOVQ AX, lenFactor-8(SP)
	MOVQ $const_k1, AX
	XORQ R11, AX
	MOVQ AX, lastA-16(SP)
	MOVQ $const_k2, AX
	XORQ R12, AX
	MOVQ AX, lastB-24(SP)
	XORQ BX, BX
	JMP  more

cell:
	MOVL  (SI)(BX*8), R9
	MOVL  4(SI)(BX*8), CX
	LEAQ  (R9)(CX*1), R13
	CMPQ  R13, R14
	JG    done
	MOVQ  (R8)(R9*1), AX
	MOVQ  8(R8)(R9*1), DX
	CMPL  CX, $16
	JA    long
	MOVQ  CX, R13
	SHLQ  $4, R13
	JZ    next
	ANDQ  (R10)(R13*1), AX
	ANDQ  8(R10)(R13*1), DX
	MIX_FIRST

add:
	ADDQ AX, (DI)(BX*8)

next:
	INCQ BX

more:
	CMPQ BX, cells_len+56(FP)
	JB   cell

done:
	MOVQ BX, done+88(FP)
	RET

long:
	MIX_FIRST
	MOVQ  AX, CX
	MOVQ  -16(R8)(R13*1), AX
	MOVQ  -8(R8)(R13*1), DX
	XORQ  lastA-16(SP), AX
	XORQ  lastB-24(SP), DX
	MULQ  DX
	XORQ  DX, AX
	ADDQ  CX, AX
	JMP   add

// START loads the place of a cell, unless that is past R14. MIX_INTO adds the folded product of AX and DX to a word.
#define START MOVL (SI)(BX*8), R9; CMPQ R9, R14; JG done
#define MIX_INTO(word) MULQ DX; XORQ DX, AX; ADDQ AX, word
#define NEXT(loop) INCQ BX; JNZ loop; JMP done

// func addEndsAlike(s sums, text []byte, cells []columns.Cell, a, b uint64) (done int)
TEXT ·addEndsAlike(SB), NOSPLIT, $24-96
	MOVQ  cells_len+56(FP), BX
	MOVQ  s_base+0(FP), DI
	MOVQ  cells_base+48(FP), SI
	MOVL  4(SI), CX
	LEAQ  (DI)(BX*8), DI
	LEAQ  (SI)(BX*8), SI
	NEGQ  BX
	MOVQ  text_base+24(FP), R8
	MOVQ  text_len+32(FP), R14
	SUBQ  $16, R14
	SUBQ  CX, R14
	MOVQ  a+72(FP), R11
	MOVQ  b+80(FP), R12
	MOVQ  $const_k0, R13
	IMULQ CX, R13
	CMPQ  CX, $16
	JA    beginLong
	LEAQ  ·firstMasks(SB), R10
	SHLQ  $4, CX
	ADDQ  CX, R10
	MOVQ  8(R10), CX
	MOVQ  (R10), R10
	TESTQ CX, CX
	JNZ   twoWords
	ADDQ  R13, R12

oneWord:
	START
	MOVQ (R8)(R9*1), AX
	ANDQ R10, AX
	XORQ R11, AX
	MOVQ R12, DX
	MIX_INTO((DI)(BX*8))
	NEXT(oneWord)

twoWords:
	START
	MOVQ (R8)(R9*1), AX
	MOVQ 8(R8)(R9*1), DX
	ANDQ R10, AX
	ANDQ CX, DX
	XORQ R11, AX
	XORQ R12, DX
	ADDQ R13, DX
	MIX_INTO((DI)(BX*8))
	NEXT(twoWords)

beginLong:
	LEAQ -16(R8)(CX*1), R10
	MOVQ $const_k1, AX
	XORQ R11, AX
	MOVQ AX, lastA-16(SP)
	MOVQ $const_k2, AX
	XORQ R12, AX
	MOVQ AX, lastB-24(SP)

long:
	START
	MOVQ (R8)(R9*1), AX
	MOVQ 8(R8)(R9*1), DX
	XORQ R11, AX
	XORQ R12, DX
	ADDQ R13, DX
	MULQ DX
	XORQ DX, AX
	MOVQ AX, CX
	MOVQ (R10)(R9*1), AX
	MOVQ 8(R10)(R9*1), DX
	XORQ lastA-16(SP), AX
	XORQ lastB-24(SP), DX
	MULQ DX
	XORQ DX, AX
	ADDQ CX, AX
	ADDQ AX, (DI)(BX*8)
	NEXT(long)

done:
	ADDQ cells_len+56(FP), BX
	MOVQ BX, done+88(FP)
	RET

#define ADD(at) MOVQ at(SI)(BX*8), AX; XORQ R11, AX; MULQ R12; XORQ DX, AX; ADDQ AX, at(DI)(BX*8)

// func addFours(s sums, numbers []int64, a, b uint64) (done int)
TEXT ·addFours(SB), NOSPLIT, $0-72
	MOVQ s_base+0(FP), DI
	MOVQ s_len+8(FP), CX
	MOVQ numbers_base+24(FP), SI
	MOVQ a+48(FP), R11
	MOVQ b+56(FP), R12
	XORQ BX, BX
	ANDQ $-4, CX
	JZ   done

loop:
	ADD(0)
	ADD(8)
	ADD(16)
	ADD(24)
	ADDQ $4, BX
	CMPQ BX, CX
	JB   loop

done:
	MOVQ BX, done+64(FP)
	RET
