#include "textflag.h"
#include "go_asm.h"
#include "avx512.h"

DATA counting<>+0(SB)/8, $0x0706050403020100
GLOBL counting<>(SB), RODATA|NOPTR, $8

#define PAIRS(a, b, c, d) VPUNPCKLQDQ b, a, c; VPUNPCKHQDQ b, a, d
#define QUARTERS(a, b, c, d) VSHUFI64X2 $0x88, b, a, c; VSHUFI64X2 $0xDD, b, a, d

// TRANSPOSE puts word k of each of Z0 to Z7 in the k'th of Z8 to Z15.
#define TRANSPOSE \
	PAIRS(Z0, Z1, Z8, Z9)       \
	PAIRS(Z2, Z3, Z10, Z11)     \
	PAIRS(Z4, Z5, Z12, Z13)     \
	PAIRS(Z6, Z7, Z14, Z15)     \
	QUARTERS(Z8, Z10, Z0, Z2)   \
	QUARTERS(Z9, Z11, Z1, Z3)   \
	QUARTERS(Z12, Z14, Z4, Z6)  \
	QUARTERS(Z13, Z15, Z5, Z7)  \
	QUARTERS(Z0, Z4, Z8, Z12)   \
	QUARTERS(Z1, Z5, Z9, Z13)   \
	QUARTERS(Z2, Z6, Z10, Z14)  \
	QUARTERS(Z3, Z7, Z11, Z15)

// BEGIN sets K1 to a tile's bytes, and Z17 to the last place at which one may lie. Its flags say whether there is one.
// If at is nil, the tile itself is read in its place, to be multiplied by a unit of 0.
#define BEGIN \
	SCRATCH                           \
	MOVQ         data_base+0(FP), DI  \
	MOVQ         t+24(FP), R8         \
	MOVQ         tile_at(R8), SI      \
	MOVQ         tile_size(R8), CX    \
	MOVQ         $-1, AX              \
	BZHIQ        CX, AX, AX           \
	KMOVQ        AX, K1               \
	VMOVDQU64    tile_dropped(R8), Z16 \
	VPBROADCASTQ tile_unit(R8), Z18   \
	MOVQ         $32, R9              \
	TESTQ        SI, SI               \
	CMOVQEQ      SI, R9               \
	CMOVQEQ      R8, SI               \
	VPBROADCASTQ tile_stride(R8), Z19 \
	VPMOVZXBQ    counting<>(SB), Z20  \
	VPMULUDQ     Z19, Z20, Z20        \
	VPSLLQ       $3, Z19, Z19         \
	XORQ         BX, BX               \
	MOVQ         data_len+8(FP), DX   \
	SUBQ         CX, DX               \
	VPBROADCASTQ DX, Z17

// PLACES puts those of the next eight in the scratch. Its flags say whether all lie within the data.
#define PLACES \
	VPMOVZXDQ   (SI), Z0           \
	ADDQ        R9, SI             \
	VPMULUDQ    Z18, Z0, Z0        \
	VPADDQ      Z20, Z0, Z0        \
	VPADDQ      Z19, Z20, Z20      \
	VMOVDQA64   Z0, (R13)          \
	VPCMPUQ     $2, Z17, Z0, K2    \
	KORTESTB    K2, K2

#define TAKE_WORDS(k, z) MOVQ (tile_words+8*k)(R8), AX; VMOVDQU64 (AX)(BX*8), z
#define PUT_WORDS(k, z) MOVQ (tile_words+8*k)(R8), AX; VMOVDQU64 z, (AX)(BX*8)
#define TAKE_RECORD(i, z) MOVQ (8*i)(R13), AX; VMOVDQU8.Z (DI)(AX*1), K1, z; VPSLLVQ Z16, z, z
#define PUT_RECORD(i, z) MOVQ (8*i)(R13), AX; VPSRLVQ Z16, z, z; VMOVDQU8 z, K1, (DI)(AX*1)

// func storeTiles512(data []byte, t *tile, n int) (done int)
TEXT ·storeTiles512(SB), NOSPLIT, $128-48
	BEGIN
	JL done

eight:
	PLACES
	JCC done
	TAKE_WORDS(0, Z0)
	TAKE_WORDS(1, Z1)
	TAKE_WORDS(2, Z2)
	TAKE_WORDS(3, Z3)
	TAKE_WORDS(4, Z4)
	TAKE_WORDS(5, Z5)
	TAKE_WORDS(6, Z6)
	TAKE_WORDS(7, Z7)
	TRANSPOSE
	PUT_RECORD(0, Z8)
	PUT_RECORD(1, Z9)
	PUT_RECORD(2, Z10)
	PUT_RECORD(3, Z11)
	PUT_RECORD(4, Z12)
	PUT_RECORD(5, Z13)
	PUT_RECORD(6, Z14)
	PUT_RECORD(7, Z15)
	ADDQ $8, BX
	CMPQ BX, n+32(FP)
	JB   eight

done:
	MOVQ BX, done+40(FP)
	VZEROUPPER
	RET

// func loadTiles512(data []byte, t *tile, n int) (done int)
TEXT ·loadTiles512(SB), NOSPLIT, $128-48
	BEGIN
	JL done

eight:
	PLACES
	JCC done
	TAKE_RECORD(0, Z0)
	TAKE_RECORD(1, Z1)
	TAKE_RECORD(2, Z2)
	TAKE_RECORD(3, Z3)
	TAKE_RECORD(4, Z4)
	TAKE_RECORD(5, Z5)
	TAKE_RECORD(6, Z6)
	TAKE_RECORD(7, Z7)
	TRANSPOSE

	// In this order a word overwrites those that it stands in for.
	PUT_WORDS(7, Z15)
	PUT_WORDS(6, Z14)
	PUT_WORDS(5, Z13)
	PUT_WORDS(4, Z12)
	PUT_WORDS(3, Z11)
	PUT_WORDS(2, Z10)
	PUT_WORDS(1, Z9)
	PUT_WORDS(0, Z8)
	ADDQ $8, BX
	CMPQ BX, n+32(FP)
	JB   eight

done:
	MOVQ BX, done+40(FP)
	VZEROUPPER
	RET
