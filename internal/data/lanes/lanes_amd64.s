#include "textflag.h"

// LEAST and MOST fold v into acc, using t.
#define LEAST(v, acc, t) VPCMPGTQ v, acc, t; VPBLENDVB t, v, acc, acc
#define MOST(v, acc, t) VPCMPGTQ acc, v, t; VPBLENDVB t, v, acc, acc

// func boundsWide(values []int64) (least, most, differing int64)
TEXT ·boundsWide(SB), NOSPLIT, $0-48
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ (SI), Y0
	VMOVDQA      Y0, Y1
	VMOVDQA      Y0, Y2
	VMOVDQA      Y0, Y3
	VMOVDQA      Y0, Y4
	VPXOR        Y5, Y5, Y5

loop:
	VMOVDQU (SI), Y6
	VMOVDQU 32(SI), Y7
	LEAST(Y6, Y1, Y8)
	LEAST(Y7, Y2, Y9)
	MOST(Y6, Y3, Y10)
	MOST(Y7, Y4, Y11)
	VPXOR   Y0, Y6, Y6
	VPXOR   Y0, Y7, Y7
	VPOR    Y6, Y7, Y7
	VPOR    Y7, Y5, Y5
	ADDQ    $64, SI
	SUBQ    $8, CX
	JNZ     loop

	LEAST(Y2, Y1, Y8)
	MOST(Y4, Y3, Y8)
	VEXTRACTI128 $1, Y1, X2
	VEXTRACTI128 $1, Y3, X4
	VEXTRACTI128 $1, Y5, X6
	LEAST(X2, X1, X8)
	MOST(X4, X3, X8)
	VPOR         X6, X5, X5
	VPSHUFD      $0x4E, X1, X2
	VPSHUFD      $0x4E, X3, X4
	VPSHUFD      $0x4E, X5, X6
	LEAST(X2, X1, X8)
	MOST(X4, X3, X8)
	VPOR         X6, X5, X5
	VMOVQ        X1, least+24(FP)
	VMOVQ        X3, most+32(FP)
	VMOVQ        X5, differing+40(FP)
	VZEROUPPER
	RET

// func boundsAsDoubles(values []int64) (least, most, differing int64)
TEXT ·boundsAsDoubles(SB), NOSPLIT, $0-48
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ (SI), Y0
	VMOVDQA      Y0, Y1
	VMOVDQA      Y0, Y2
	VMOVDQA      Y0, Y3

	// Y2 has the bits of any value, and Y3 those of all.
loop:
	VMOVDQU -32(SI)(CX*8), Y4
	VMOVDQU -64(SI)(CX*8), Y5
	VMINPD  Y4, Y5, Y6
	VMAXPD  Y4, Y5, Y7
	VMINPD  Y6, Y0, Y0
	VMAXPD  Y7, Y1, Y1
	VPOR    Y4, Y5, Y6
	VPAND   Y4, Y5, Y7
	VPOR    Y6, Y2, Y2
	VPAND   Y7, Y3, Y3
	SUBQ    $8, CX
	JNZ     loop

#define FOLD(how, x, y) VEXTRACTI128 $1, y, X4; how X4, x, x; VPSHUFD $0x4E, x, X4; how X4, x, x
	FOLD(VMINPD, X0, Y0)
	FOLD(VMAXPD, X1, Y1)
	FOLD(VPOR, X2, Y2)
	FOLD(VPAND, X3, Y3)
	VPXOR X3, X2, X2
	VMOVQ X0, least+24(FP)
	VMOVQ X1, most+32(FP)
	VMOVQ X2, differing+40(FP)
	VZEROUPPER
	RET

// func packWide(words, values []int64, least int64, down, up uint)
TEXT ·packWide(SB), NOSPLIT, $0-72
	MOVQ         words_base+0(FP), DI
	MOVQ         values_base+24(FP), SI
	MOVQ         values_len+32(FP), CX
	VPBROADCASTQ least+48(FP), Y0
	VPBROADCASTQ down+56(FP), Y1
	VPBROADCASTQ up+64(FP), Y2

#define PACK(at, y) VMOVDQU at(SI), y; VPSUBQ Y0, y, y; VPSRLVQ Y1, y, y; VPSLLVQ Y2, y, y; VPOR at(DI), y, y; VMOVDQU y, at(DI)

loop:
	PACK(0, Y3)
	PACK(32, Y4)
	ADDQ $64, SI
	ADDQ $64, DI
	SUBQ $8, CX
	JNZ  loop
	VZEROUPPER
	RET

// func unpackWide(values, first, second []int64, at, down, shift uint, least int64)
TEXT ·unpackWide(SB), NOSPLIT, $0-104
	MOVQ         values_base+0(FP), DI
	MOVQ         values_len+8(FP), CX
	MOVQ         first_base+24(FP), SI
	MOVQ         second_base+48(FP), DX
	VPBROADCASTQ at+72(FP), Y0
	MOVQ         $64, AX
	SUBQ         at+72(FP), AX
	VMOVQ        AX, X1
	VPBROADCASTQ X1, Y1
	VPBROADCASTQ down+80(FP), Y2
	VPBROADCASTQ shift+88(FP), Y3
	VPBROADCASTQ least+96(FP), Y4
	XORQ         AX, AX
	CMPQ         SI, DX
	JNE          two

#define FIRST(at, y) VMOVDQU at(SI)(AX*8), y; VPSLLVQ Y0, y, y
#define SECOND(at, y) VMOVDQU at(DX)(AX*8), Y7; VPSRLVQ Y1, Y7, Y7; VPOR Y7, y, y
#define FINISH(at, y) VPSRLVQ Y2, y, y; VPSLLVQ Y3, y, y; VPADDQ Y4, y, y; VMOVDQU y, at(DI)(AX*8)

one:
	FIRST(0, Y5)
	FIRST(32, Y6)
	FINISH(0, Y5)
	FINISH(32, Y6)
	ADDQ $8, AX
	CMPQ AX, CX
	JNE  one
	VZEROUPPER
	RET

two:
	FIRST(0, Y5)
	FIRST(32, Y6)
	SECOND(0, Y5)
	SECOND(32, Y6)
	FINISH(0, Y5)
	FINISH(32, Y6)
	ADDQ $8, AX
	CMPQ AX, CX
	JNE  two
	VZEROUPPER
	RET

// func prefetch(words []int64, stride int, items []uint64, mask uint64)
TEXT ·prefetch(SB), NOSPLIT, $0-64
	MOVQ  words_base+0(FP), DI
	MOVQ  stride+24(FP), BX
	MOVQ  items_base+32(FP), SI
	MOVQ  items_len+40(FP), CX
	MOVQ  mask+56(FP), DX
	SHLQ  $3, BX
	LEAQ  -8(DI)(BX*1), R8
	TESTQ CX, CX
	JZ    done

loop:
	MOVQ       (SI), AX
	ANDQ       DX, AX
	IMULQ      BX, AX
	PREFETCHT1 (DI)(AX*1)
	PREFETCHT1 (R8)(AX*1)
	ADDQ       $8, SI
	DECQ       CX
	JNZ        loop

done:
	RET

// func prefetchLines(from unsafe.Pointer, size int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ from+0(FP), SI
	MOVQ size+8(FP), CX

loop:
	PREFETCHT1 (SI)
	ADDQ       $64, SI
	SUBQ       $64, CX
	JG         loop
	RET

#define STORE(i) MOVL (4*i)(SI)(AX*4), BX; CMPQ BX, R8; JG done; MOVQ (8*i)(DX)(AX*8), R9; MOVQ R9, (DI)(BX*1)

// func storeWide(data []byte, at []uint32, words []int64) (done int)
TEXT ·storeWide(SB), NOSPLIT, $0-80
	MOVQ data_base+0(FP), DI
	MOVQ data_len+8(FP), R8
	SUBQ $8, R8
	MOVQ at_base+24(FP), SI
	MOVQ at_len+32(FP), CX
	MOVQ words_base+48(FP), DX
	XORQ AX, AX
	ANDQ $-4, CX
	JZ   done

loop:
	STORE(0)
	STORE(1)
	STORE(2)
	STORE(3)
	ADDQ $4, AX
	CMPQ AX, CX
	JB   loop

done:
	MOVQ AX, done+72(FP)
	RET

// func loadWide(words []int64, data []byte, stride int)
TEXT ·loadWide(SB), NOSPLIT, $0-56
	MOVQ words_base+0(FP), DI
	MOVQ words_len+8(FP), CX
	MOVQ data_base+24(FP), SI
	MOVQ stride+48(FP), BX
	LEAQ (BX)(BX*2), DX

loop:
	MOVQ   (SI), X0
	MOVHPS (SI)(BX*1), X0
	MOVQ   (SI)(BX*2), X1
	MOVHPS (SI)(DX*1), X1
	MOVOU  X0, (DI)
	MOVOU  X1, 16(DI)
	LEAQ   (SI)(BX*4), SI
	ADDQ   $32, DI
	SUBQ   $4, CX
	JNZ    loop
	RET

// func rebaseWide(values []int64, base int64, shift uint)
TEXT ·rebaseWide(SB), NOSPLIT, $0-40
	MOVQ         values_base+0(FP), SI
	MOVQ         values_len+8(FP), CX
	VPBROADCASTQ base+24(FP), Y0
	VPBROADCASTQ shift+32(FP), Y1

loop:
	VMOVDQU (SI), Y2
	VMOVDQU 32(SI), Y3
	VPSUBQ  Y0, Y2, Y2
	VPSUBQ  Y0, Y3, Y3
	VPSRLVQ Y1, Y2, Y2
	VPSRLVQ Y1, Y3, Y3
	VMOVDQU Y2, (SI)
	VMOVDQU Y3, 32(SI)
	ADDQ    $64, SI
	SUBQ    $8, CX
	JNZ     loop
	VZEROUPPER
	RET
