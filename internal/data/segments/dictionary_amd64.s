#include "textflag.h"
#include "go_asm.h"
#include "../lanes/avx512.h"

// func codeKnown(codes []int64, text []byte, cells []columns.Cell, slots []slot) (done int)
TEXT ·codeKnown(SB), NOSPLIT, $8-104
	MOVQ codes_base+0(FP), DI
	MOVQ text_base+24(FP), R8
	MOVQ text_len+32(FP), R14
	SUBQ $16, R14
	MOVQ cells_base+48(FP), SI
	MOVQ slots_base+72(FP), R9
	MOVQ slots_len+80(FP), R11
	DECQ R11
	LEAQ ·shortMasks(SB), R10
	MOVQ $const_mixer, AX
	MOVQ AX, mixer-8(SP)
	XORQ AX, AX
	CMPQ AX, cells_len+56(FP)
	JAE  done

cell:
	MOVL (SI)(AX*8), DX
	MOVL 4(SI)(AX*8), CX
	CMPL CX, $16
	JA   done
	CMPQ DX, R14
	JG   done

	// R12 and R13 are shortPrint, and DX its slot.
	LEAQ  (CX)(CX*1), BX
	MOVQ  (R8)(DX*1), R12
	MOVQ  8(R8)(DX*1), R13
	ANDQ  (R10)(BX*8), R12
	ANDQ  8(R10)(BX*8), R13
	MOVQ  R13, DX
	ROLQ  $const_turn, DX
	XORQ  R12, DX
	IMULQ mixer-8(SP), DX
	SHRQ  $const_slotShift, DX

probe:
	ANDQ  R11, DX
	LEAQ  (DX)(DX*2), BX
	CMPQ  R12, slot_a(R9)(BX*8)
	JNE   other
	CMPQ  R13, slot_b(R9)(BX*8)
	JNE   other
	CMPL  CX, slot_len(R9)(BX*8)
	JNE   other
	MOVL  slot_code(R9)(BX*8), BX
	TESTL BX, BX
	JZ    done
	MOVQ  BX, (DI)(AX*8)
	INCQ  AX
	CMPQ  AX, cells_len+56(FP)
	JB    cell

done:
	MOVQ AX, done+96(FP)
	RET

other:
	INCQ DX
	CMPL slot_code(R9)(BX*8), $const_none
	JNE  probe
	JMP  done

DATA counting<>+0(SB)/8, $0x0003000200010000
DATA counting<>+8(SB)/8, $0x0007000600050004
GLOBL counting<>(SB), RODATA|NOPTR, $16

// func codeFirst512(codes []int64, text []byte, cells []columns.Cell, slots []slot, missed *[512]uint16) (n int)
TEXT ·codeFirst512(SB), NOSPLIT, $64-112
	SCRATCH
	MOVQ         codes_base+0(FP), DI
	MOVQ         text_base+24(FP), R8
	MOVQ         text_len+32(FP), AX
	SUBQ         $16, AX
	VPBROADCASTQ AX, Z16
	MOVQ         cells_base+48(FP), SI
	MOVQ         slots_base+72(FP), R9
	LEAQ         8(R9), R10
	MOVQ         slots_len+80(FP), AX
	DECQ         AX
	VPBROADCASTQ AX, Z17
	MOVQ         missed+96(FP), R11
	EACH($0xFFFFFFFF, Z18)
	EACH($-1, Z19)
	EACH($16, Z20)
	EACH($const_mixer, Z21)
	EACH($slot__size, Z22)
	EACH($0x0008000800080008, Z9)
	VMOVDQU      counting<>(SB), X8
	XORQ         BX, BX
	XORQ         DX, DX

eight:
	VMOVDQU64 (SI)(BX*8), Z0
	VPSRLQ    $32, Z0, Z1
	VPANDQ    Z18, Z0, Z0
	VPCMPUQ   $2, Z16, Z0, K1
	VPCMPUQ   $2, Z20, Z1, K1, K1
	VPMINUQ   Z16, Z0, Z0
	WORDS(Z0, R8, Z2, Z3)
	CLIP(Z1, Z19, Z2, Z3)
	VPROLQ    $const_turn, Z3, Z0
	VPXORQ    Z2, Z0, Z0
	VPMULLQ   Z21, Z0, Z0
	VPSRLQ    $const_slotShift, Z0, Z0
	VPANDQ    Z17, Z0, Z0
	VPMULUDQ  Z22, Z0, Z0

	// The two windows on a slot overlap in its second word.
	WORDS(Z0, R9, Z4, Z5)
	WORDS(Z0, R10, Z6, Z7)
	VPSRLQ        $32, Z7, Z6
	VPANDQ        Z18, Z7, Z7
	VPCMPEQQ      Z2, Z4, K1, K1
	VPCMPEQQ      Z3, Z5, K1, K1
	VPCMPEQQ      Z1, Z7, K1, K1
	VPTESTMQ      Z6, Z6, K1, K1
	VMOVDQU64     Z6, (DI)(BX*8)
	KNOTB         K1, K1
	VPCOMPRESSW.Z X8, K1, X0
	VMOVDQU       X0, (R11)(DX*2)
	KMOVB         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPADDW        X9, X8, X8
	ADDQ          $8, BX
	CMPQ          BX, cells_len+56(FP)
	JB            eight

	MOVQ DX, n+104(FP)
	VZEROUPPER
	RET
