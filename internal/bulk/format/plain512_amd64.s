#include "textflag.h"
#include "go_asm.h"

DATA counting<>+0(SB)/8, $0x0706050403020100
DATA counting<>+8(SB)/8, $0x0F0E0D0C0B0A0908
DATA counting<>+16(SB)/8, $0x1716151413121110
DATA counting<>+24(SB)/8, $0x1F1E1D1C1B1A1918
DATA counting<>+32(SB)/8, $0x2726252423222120
DATA counting<>+40(SB)/8, $0x2F2E2D2C2B2A2928
DATA counting<>+48(SB)/8, $0x3736353433323130
DATA counting<>+56(SB)/8, $0x3F3E3D3C3B3A3938
GLOBL counting<>(SB), RODATA|NOPTR, $64

#define EACH(how, value, z) MOVL value, AX; how AX, z

// MASK sets to a bit for each byte of the block that equals those of z.
#define MASK(z, to) VPCMPEQB z, Z0, K1; KMOVQ K1, to

#define AFTER(mask, carry, to) LEAQ (carry)(mask*2), to; MOVQ mask, carry; SHRQ $63, carry

// func markPlain512(cuts *plainCuts, text []byte, syntax *plainSyntax) (marks int)
TEXT ·markPlain512(SB), NOSPLIT, $32-48
	MOVQ         cuts+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), AX
	LEAQ         -(const_plainBlock+const_plainOverhang)(SI)(AX*1), AX
	MOVQ         AX, lastBlock-8(SP)
	MOVQ         syntax+32(FP), BX
	VPBROADCASTB plainSyntax_delimiter(BX), Z8
	VPBROADCASTB plainSyntax_quote(BX), Z9
	VPBROADCASTB plainSyntax_escape(BX), Z10
	MOVQ         plainSyntax_quotes(BX), AX
	MOVQ         AX, quotes-16(SP)
	MOVQ         plainSyntax_escapes(BX), AX
	MOVQ         AX, escapes-24(SP)
	MOVQ         plainSyntax_returns(BX), AX
	MOVQ         AX, returns-32(SP)
	EACH(VPBROADCASTB, $0x0A, Z11)
	EACH(VPBROADCASTB, $0x0D, Z12)
	EACH(VPBROADCASTD, $0x01010101, Z16)
	EACH(VPBROADCASTD, $0x03020100, Z17)
	EACH(VPBROADCASTD, $0x5C00, Z18)
	EACH(VPBROADCASTW, $const_plainBlock, Y19)
	VMOVDQU64    counting<>(SB), Z20
	VPXORQ       Y21, Y21, Y21                // the block's place
	VPCMPEQB     X7, X7, X7
	XORQ         R8, R8                       // how many marks have been listed
	XORQ         R9, R9
	MOVQ         $1, R10
	XORQ         R11, R11

	// The marks, in CX, and the line feeds inside quotes, in BX, are found as in markPlain.
block:
	VMOVDQU64  (SI), Z0
	MASK(Z9, AX)
	ANDQ       quotes-16(SP), AX
	VMOVQ      AX, X2
	VPCLMULQDQ $0, X7, X2, X2
	VMOVQ      X2, BX
	XORQ       R9, BX
	MOVQ       BX, R9
	SARQ       $63, R9

	MASK(Z11, R14)
	MASK(Z8, CX)
	ORQ   R14, CX
	ANDNQ CX, BX, CX
	AFTER(CX, R10, R13)
	ANDNQ BX, R13, R13
	ANDQ  AX, R13

	ANDNQ AX, BX, AX
	AFTER(AX, R11, DX)
	ANDNQ DX, CX, DX
	ORQ   DX, R13
	ANDQ  R14, BX
	MASK(Z12, AX)
	ORQ   AX, R13
	CMPB  const_plainBlock(SI), $0x0A
	SETEQ DX
	SHRQ  $1, DX, R14
	ANDQ  R14, AX
	ANDQ  returns-32(SP), AX
	ANDNQ R13, AX, R13
	ORQ   R13, CX
	ORQ   BX, CX
	MASK(Z10, AX)
	ANDQ  escapes-24(SP), AX
	ORQ   AX, CX

	// Z1 has the marks' places in the block. Z4 and Z5 have the text from the byte before it on.
	KMOVQ         CX, K1
	VPCOMPRESSB.Z Z20, K1, Z1
	PEXTQ         CX, BX, BX
	POPCNTQ       CX, CX
	MOVQ          R8, DX
	ADDQ          CX, R8
	VMOVDQU64     -1(SI), Z4
	VMOVD         (const_plainBlock-1)(SI), X5

sixteen:
	VPMOVZXBW X1, Y2
	VPADDW    Y21, Y2, Y2
	VMOVDQU   Y2, (plainCuts_places+2)(DI)(DX*2)
	VPMOVZXBD X1, Z2
	VPMULLD   Z16, Z2, Z2
	VPADDD    Z17, Z2, Z2
	VPERMI2B  Z5, Z4, Z2
	KMOVW     BX, K1
	VMOVDQA32 Z18, K1, Z2
	VMOVDQU32 Z2, (plainCuts_around+4)(DI)(DX*4)
	ADDQ      $16, DX
	CMPQ      DX, R8
	JB        more

	VPADDW Y19, Y21, Y21
	ADDQ   $const_plainBlock, SI
	CMPQ   SI, lastBlock-8(SP)
	JLE    block

	MOVQ R8, marks+40(FP)
	VZEROUPPER
	RET

more:
	VALIGNQ $2, Z1, Z1, Z1
	SHRQ    $16, BX
	JMP     sixteen
