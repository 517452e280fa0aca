#include "textflag.h"
#include "go_asm.h"

#define COUNT(at) DATA counting<>+at(SB)/8, $(0x0706050403020100+at*0x0101010101010101)

COUNT(0)
COUNT(8)
COUNT(16)
COUNT(24)
COUNT(32)
COUNT(40)
COUNT(48)
COUNT(56)
GLOBL counting<>(SB), RODATA|NOPTR, $64

// The two halves of sixteen cells, from their places and their lengths.
DATA paired<>+0(SB)/8, $0x1303120211011000
DATA paired<>+8(SB)/8, $0x1707160615051404
DATA paired<>+16(SB)/8, $0x1B0B1A0A19091808
DATA paired<>+24(SB)/8, $0x1F0F1E0E1D0D1C0C
GLOBL paired<>(SB), RODATA|NOPTR, $32

#define EACH(how, value, z) MOVL $value, AX; how AX, z

// AFTER sets to the bits that follow those of mask. Carry has the last of the block before, and then this one's.
#define AFTER(mask, carry, to) LEAQ (carry)(mask*2), to; MOVQ mask, carry; SHRQ $63, carry

// func cutPlain512(cuts *plainCuts, text []byte, origin uint32, syntax *plainSyntax) (stops int)
TEXT ·cutPlain512(SB), NOSPLIT, $8-56
	MOVQ         cuts+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), AX
	LEAQ         -const_plainBlock(SI)(AX*1), AX
	MOVQ         AX, last-8(SP)
	MOVQ         syntax+40(FP), BX
	VPBROADCASTB plainSyntax_delimiter(BX), Z16
	VPBROADCASTB plainSyntax_quote(BX), Z17
	VPBROADCASTB plainSyntax_escape(BX), Z18
	VPBROADCASTB plainSyntax_marker(BX), Z19
	KMOVQ        plainSyntax_quotes(BX), K5
	KMOVQ        plainSyntax_escapes(BX), K6
	KMOVQ        plainSyntax_returns(BX), K7
	EACH(VPBROADCASTB, 0x0A, Z20)
	EACH(VPBROADCASTB, 0x0D, Z21)
	EACH(VPBROADCASTB, 0x5C, Z22)
	EACH(VPBROADCASTB, const_endsLine, Z23)
	EACH(VPBROADCASTB, const_afterReturn, Z24)
	EACH(VPBROADCASTB, const_beforeQuote, Z25)
	EACH(VPBROADCASTB, const_notPlain, Z26)
	EACH(VPBROADCASTW, const_plainBlock, Z27)
	VMOVDQU64    counting<>(SB), Z28
	VPXORQ       Z29, Z29, Z29               // the block's place
	VPCMPEQB     X7, X7, X7
	XORQ         R8, R8                      // how many have been listed
	XORQ         R9, R9                      // every bit, if the block begins inside quotes
	MOVQ         $1, R10                     // the carries: of separators,
	XORQ         R11, R11                    // of closing quotes,
	XORQ         R12, R12                    // and of the CR of a CR LF

block:
	VMOVDQU64 (SI), Z0
	VMOVDQU64 1(SI), Z1

	// A product with ones, without carries, has the bits from each opening quote up to its closing one.
	VPCMPEQB   Z17, Z0, K5, K1
	KMOVQ      K1, AX
	VMOVQ      AX, X2
	VPCLMULQDQ $0, X7, X2, X2
	VMOVQ      X2, BX
	XORQ       R9, BX
	MOVQ       BX, R9
	SARQ       $63, R9

	// CX has the separators, and R13 what is odd. A line break inside quotes is, and an escape.
	VPCMPEQB Z20, Z0, K1
	VPCMPEQB Z16, Z0, K2
	VPCMPEQB Z18, Z0, K6, K3
	KMOVQ    K1, R13
	KMOVQ    K2, CX
	KMOVQ    K3, DX
	ORQ      R13, CX
	ANDNQ    CX, BX, CX
	ANDQ     BX, R13
	ORQ      DX, R13

	// So is an opening quote that begins no field, and a field that begins as NULL does.
	AFTER(CX, R10, DX)
	ANDNQ    AX, BX, R14
	ANDQ     BX, AX
	ANDNQ    AX, DX, AX
	ORQ      AX, R13
	VPCMPEQB Z22, Z0, K2
	VPCMPEQB Z19, Z0, K3
	KORQ     K2, K3, K2
	KMOVQ    K2, AX
	ANDQ     DX, AX
	ORQ      AX, R13

	// So is a CR that ends no line, and whatever else follows a closing quote.
	VPCMPEQB Z21, Z0, K2
	VPCMPEQB Z20, Z1, K7, K3
	KMOVQ    K2, AX
	KMOVQ    K3, BX
	ANDQ     AX, BX
	XORQ     BX, AX
	ORQ      AX, R13
	AFTER(R14, R11, DX)
	ANDNQ    DX, CX, DX
	ANDNQ    DX, BX, DX
	ORQ      DX, R13

	AFTER(BX, R12, DX)
	KMOVQ         DX, K2
	VPCMPEQB      Z17, Z1, K5, K3
	KMOVQ         R13, K4
	VMOVDQU8.Z    Z23, K1, Z2
	VPADDB        Z24, Z2, K2, Z2
	VPADDB        Z25, Z2, K3, Z2
	VPADDB        Z26, Z2, K4, Z2
	ORQ           R13, CX
	KMOVQ         CX, K1
	VPCOMPRESSB   Z2, K1, Z2
	VMOVDQA64     Z28, Z3
	VPCOMPRESSB   Z3, K1, Z3
	VMOVDQU64     Z2, (plainCuts_kinds+1)(DI)(R8*1)
	VPMOVZXBW     Y3, Z4
	VPADDW        Z29, Z4, Z4
	VMOVDQU64     Z4, (plainCuts_places+2)(DI)(R8*2)
	POPCNTQ       CX, CX
	CMPQ          CX, $32
	JBE           next
	VEXTRACTI64X4 $1, Z3, Y3
	VPMOVZXBW     Y3, Z4
	VPADDW        Z29, Z4, Z4
	VMOVDQU64     Z4, (plainCuts_places+66)(DI)(R8*2)

next:
	ADDQ   CX, R8
	VPADDW Z27, Z29, Z29
	ADDQ   $const_plainBlock, SI
	CMPQ   SI, last-8(SP)
	JB     block

	// The rest makes cells and stops of sixteen at a time.
	VPXOR        X0, X0, X0
	VMOVDQU      X0, (plainCuts_kinds+1)(DI)(R8*1)
	MOVQ         syntax+40(FP), BX
	VPBROADCASTD plainSyntax_empty(BX), Z16
	VPBROADCASTD plainSyntax_quotedEmpty(BX), Z17
	MOVL         origin+32(FP), AX
	VPBROADCASTD AX, Z18
	EACH(VPBROADCASTD, 1, Z19)
	EACH(VPBROADCASTD, const_afterReturn, Z20)
	EACH(VPBROADCASTD, const_beforeQuote, Z21)
	EACH(VPBROADCASTD, (const_endsLine+const_notPlain), Z22)
	EACH(VPBROADCASTD, const_oddStop, Z23)
	EACH(VPBROADCASTD, (16<<16), Z24)
	VPMOVZXBD    paired<>+0(SB), Z25
	VPMOVZXBD    paired<>+16(SB), Z26
	VPMOVZXBD    counting<>(SB), Z27
	VPSLLD       $16, Z27, Z27                       // the number of each, as a stop has it
	XORQ         CX, CX
	XORQ         DX, DX

sixteen:
	VPMOVSXWD     plainCuts_places(DI)(CX*2), Z0
	VPMOVSXWD     (plainCuts_places+2)(DI)(CX*2), Z1
	VPMOVZXBD     plainCuts_kinds(DI)(CX*1), Z2
	VPMOVZXBD     (plainCuts_kinds+1)(DI)(CX*1), Z3
	VPTESTMD      Z21, Z2, K1
	VPTESTMD      Z20, Z3, K2
	VPADDD        Z19, Z0, Z0
	VPADDD        Z19, Z0, K1, Z0
	VPSUBD        Z0, Z1, Z4
	VPSUBD        Z19, Z4, K1, Z4
	VPSUBD        Z19, Z4, K2, Z4
	VPADDD        Z18, Z0, Z0
	VPTESTNMD     Z4, Z4, K2
	VPBLENDMD     Z17, Z16, K1, Z5
	VMOVDQA32     Z5, K2, Z0
	VMOVDQA64     Z0, Z5
	VPERMT2D      Z4, Z25, Z0
	VPERMT2D      Z4, Z26, Z5
	VMOVDQU64     Z0, plainCuts_cells(DI)(CX*8)
	VMOVDQU64     Z5, (plainCuts_cells+64)(DI)(CX*8)
	VPTESTMD      Z22, Z3, K1
	VPSLLD        $8, Z3, Z3
	VPTERNLOGD    $0xF8, Z23, Z3, Z1
	VPORD         Z27, Z1, Z1
	VPCOMPRESSD   Z1, K1, Z1
	VMOVDQU64     Z1, plainCuts_stops(DI)(DX*4)
	KMOVW         K1, AX
	POPCNTL       AX, AX
	ADDQ          AX, DX
	VPADDD        Z24, Z27, Z27
	ADDQ          $16, CX
	CMPQ          CX, R8
	JB            sixteen

	MOVQ DX, stops+48(FP)
	VZEROUPPER
	RET

#define COLUMN ((const_BatchLen+8)*8)

// PAIR loads two cells of a row, and of the second, fourth and sixth after it.
#define PAIR(row, x, z) \
	VMOVDQU      (row), x              \
	VINSERTI64X2 $1, (row)(R9*2), z, z \
	VINSERTI64X2 $2, (row)(R9*4), z, z \
	VINSERTI64X2 $3, (row)(R10*2), z, z

// func transpose512(to []cellColumn, row int, cells []columns.Cell, n int)
TEXT ·transpose512(SB), NOSPLIT, $0-64
	MOVQ to_base+0(FP), R11
	MOVQ row+24(FP), AX
	LEAQ (R11)(AX*8), R11
	MOVQ cells_base+32(FP), R12
	MOVQ n+56(FP), DX
	MOVQ to_len+8(FP), R9
	SHLQ $3, R9               // the length of a row
	LEAQ (R9)(R9*2), R10

rows:
	MOVQ R11, DI
	MOVQ R12, SI
	LEAQ (SI)(R9*1), BX
	MOVQ to_len+8(FP), CX

columns:
	PAIR(SI, X0, Z0)
	PAIR(BX, X1, Z1)
	VPUNPCKLQDQ Z1, Z0, Z2
	VMOVDQU64   Z2, (DI)
	SUBQ        $2, CX
	JL          next
	VPUNPCKHQDQ Z1, Z0, Z2
	VMOVDQU64   Z2, COLUMN(DI)
	LEAQ        (2*COLUMN)(DI), DI
	LEAQ        16(SI), SI
	LEAQ        16(BX), BX
	JG          columns

next:
	ADDQ $64, R11
	LEAQ (R12)(R9*8), R12
	SUBQ $8, DX
	JG   rows
	VZEROUPPER
	RET
