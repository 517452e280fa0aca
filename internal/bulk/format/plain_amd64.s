#include "textflag.h"
#include "go_asm.h"

#define EIGHT(name, value) DATA name+0(SB)/8, $(value*0x100000001); DATA name+8(SB)/8, $(value*0x100000001); DATA name+16(SB)/8, $(value*0x100000001); DATA name+24(SB)/8, $(value*0x100000001); GLOBL name(SB), RODATA|NOPTR, $32

EIGHT(oneByte<>, 0xFF)
EIGHT(lineFeed<>, 0x0A)
EIGHT(lineReturn<>, 0x0D)
EIGHT(backslash<>, 0x5C)
EIGHT(zero<>, 0)
EIGHT(twoCapitals<>, 0xDFDF)
EIGHT(startOfNull<>, 0x554E) // NU
EIGHT(pastMarker<>, 7)       // a marker, a CR and a separator are shorter
EIGHT(pastSpace<>, 0x21)
EIGHT(odd<>, const_oddStop)
EIGHT(last<>, const_lineStop)
EIGHT(eightOn<>, 0x80000)

// MASK sets to a bit for each byte of the block, in Y0 and Y1, that equals those of y.
#define MASK(y, to) \
	VPCMPEQB  y, Y0, Y2 \
	VPCMPEQB  y, Y1, Y3 \
	VPMOVMSKB Y2, to    \
	VPMOVMSKB Y3, DX    \
	SHLQ      $32, DX   \
	ORQ       DX, to

// AFTER sets to the bits that follow those of mask. Carry has the last of the block before, and then this one's.
#define AFTER(mask, carry, to) LEAQ (carry)(mask*2), to; MOVQ mask, carry; SHRQ $63, carry

// LIST takes the lowest mark of CX. Without one it lists what will be overwritten.
#define LIST(i) \
	TZCNTQ CX, AX                                \
	BLSRQ  CX, CX                                \
	ADDQ   R12, AX                               \
	MOVL   -1(SI)(AX*1), DX                      \
	MOVW   AX, (plainCuts_places+2+2*i)(DI)(BX*2) \
	MOVL   DX, (plainCuts_around+4+4*i)(DI)(BX*4)

// func markPlain(cuts *plainCuts, text []byte, syntax *plainSyntax) (marks int)
TEXT ·markPlain(SB), NOSPLIT, $32-48
	MOVQ         cuts+0(FP), DI
	MOVQ         text_base+8(FP), SI
	MOVQ         text_len+16(FP), AX
	SUBQ         $(const_plainBlock+const_plainOverhang), AX
	MOVQ         AX, lastBlock-8(SP)
	MOVQ         syntax+32(FP), BX
	VPBROADCASTB plainSyntax_delimiter(BX), Y8
	VPBROADCASTB plainSyntax_quote(BX), Y9
	VPBROADCASTB plainSyntax_escape(BX), Y10
	VPBROADCASTB lineFeed<>(SB), Y11
	VPBROADCASTB lineReturn<>(SB), Y12
	MOVQ         plainSyntax_quotes(BX), AX
	MOVQ         AX, quotes-16(SP)
	MOVQ         plainSyntax_escapes(BX), AX
	MOVQ         AX, escapes-24(SP)
	MOVQ         plainSyntax_returns(BX), AX
	MOVQ         AX, returns-32(SP)
	VPCMPEQB     X7, X7, X7
	LEAQ         plainCuts_masks(DI), R8
	XORQ         R9, R9                        // every bit, if the block begins inside quotes
	MOVQ         $1, R10                       // the carry of separators
	XORQ         R11, R11                      // and that of closing quotes
	XORQ         R12, R12                      // the block's place

block:
	VMOVDQU (SI)(R12*1), Y0
	VMOVDQU 32(SI)(R12*1), Y1

	// A product with ones, without carries, has the bits from each opening quote up to its closing one.
	MASK(Y9, AX)
	ANDQ       quotes-16(SP), AX
	VMOVQ      AX, X2
	VPCLMULQDQ $0, X7, X2, X2
	VMOVQ      X2, BX
	XORQ       R9, BX
	MOVQ       BX, R9
	SARQ       $63, R9

	// CX has the separators, R14 the line feeds, and R13 what is odd. An opening quote that begins no field is.
	MASK(Y11, R14)
	MASK(Y8, CX)
	ORQ   R14, CX
	ANDNQ CX, BX, CX
	AFTER(CX, R10, R13)
	ANDNQ BX, R13, R13
	ANDQ  AX, R13

	// So is what follows a closing quote, and any CR, but for a separator and the CR of a CR LF.
	ANDNQ   AX, BX, AX
	AFTER(AX, R11, DX)
	ANDNQ   DX, CX, DX
	ORQ     DX, R13
	ANDQ    R14, BX
	MASK(Y12, AX)
	ORQ     AX, R13
	CMPB    const_plainBlock(SI)(R12*1), $0x0A
	SETEQ   DX
	SHRQ    $1, DX, R14
	ANDQ    R14, AX
	ANDQ    returns-32(SP), AX
	ANDNQ   R13, AX, R13
	ORQ     R13, CX
	ORQ     BX, CX
	CMPQ    escapes-24(SP), $0
	JEQ     keep
	MASK(Y10, AX)
	ORQ     AX, CX

keep:
	MOVQ CX, (R8)
	MOVQ BX, 8(R8)
	ADDQ $16, R8
	ADDQ $const_plainBlock, R12
	CMPQ R12, lastBlock-8(SP)
	JLE  block

	// The marks are listed in a loop of their own, in which a wrong guess of their number need not wait for all that.
	LEAQ plainCuts_masks(DI), R9
	XORQ R8, R8                  // how many have been listed
	XORQ R12, R12

list:
	MOVQ    (R9), CX
	MOVQ    8(R9), R14
	MOVQ    CX, R13
	MOVQ    R8, BX
	POPCNTQ CX, AX
	ADDQ    AX, R8
	LIST(0)
	LIST(1)
	LIST(2)
	LIST(3)

more:
	LIST(4)
	LIST(5)
	LIST(6)
	LIST(7)
	ADDQ  $4, BX
	TESTQ CX, CX
	JNZ   more

	// A line feed inside quotes is odd too, so it must not be listed as one.
	TESTQ R14, R14
	JNZ   quoted

next:
	ADDQ $16, R9
	ADDQ $const_plainBlock, R12
	CMPQ R12, lastBlock-8(SP)
	JLE  list

	MOVQ R8, marks+40(FP)
	VZEROUPPER
	RET

quoted:
	BLSIQ   R14, AX
	NEGQ    AX
	ANDQ    R13, AX
	POPCNTQ AX, AX
	NEGQ    AX
	ADDQ    R8, AX
	MOVL    $0x5C00, (plainCuts_around+4)(DI)(AX*4) // a backslash, which is no delimiter here
	BLSRQ   R14, R14
	JNZ     quoted
	JMP     next

// func cutMarked(cuts *plainCuts, marks int, origin uint32, syntax *plainSyntax) (stops int)
TEXT ·cutMarked(SB), NOSPLIT, $0-40
	MOVQ         cuts+0(FP), DI
	MOVQ         syntax+24(FP), BX
	VPBROADCASTD plainSyntax_delimiter(BX), Y8
	VPBROADCASTD plainSyntax_quote(BX), Y9
	VPBROADCASTD plainSyntax_marker(BX), Y10
	VMOVDQU      lineReturn<>(SB), Y11
	VPBROADCASTD plainSyntax_empty(BX), Y12
	VPBROADCASTD plainSyntax_quotedEmpty(BX), Y13
	MOVL         origin+16(FP), AX
	INCL         AX
	VMOVD        AX, X14
	VPBROADCASTD X14, Y14
	LEAQ         bulkhead∕internal∕data∕lanes·SetBits(SB), R8
	VPMOVZXBD    (8*0xFF)(R8), Y15
	VPSLLD       $16, Y15, Y15                     // the number of each, as a stop has it
	XORQ         CX, CX
	XORQ         DX, DX

eight:
	// Y2 marks the fields that are quoted, and Y3 those that may be markers: they begin with the syntax's, a backslash
	// or a NUL, or begin as NULL does and are short or end in a space or a CR.
	VPMOVSXWD plainCuts_places(DI)(CX*2), Y0
	VPMOVSXWD (plainCuts_places+2)(DI)(CX*2), Y1
	VMOVDQU   (plainCuts_around+2)(DI)(CX*4), Y4
	VPAND     twoCapitals<>(SB), Y4, Y5
	VPCMPEQD  startOfNull<>(SB), Y5, Y5
	VPSUBD    Y0, Y1, Y6
	VPSUBD    pastMarker<>(SB), Y6, Y6
	VMOVDQU   (plainCuts_around+4)(DI)(CX*4), Y7
	VPAND     oneByte<>(SB), Y7, Y7
	VPSUBD    pastSpace<>(SB), Y7, Y7
	VPOR      Y7, Y6, Y6
	VPSRAD    $31, Y6, Y6
	VPAND     Y6, Y5, Y5
	VPAND     oneByte<>(SB), Y4, Y4
	VPCMPEQD  zero<>(SB), Y4, Y6
	VPOR      Y6, Y5, Y5
	VPCMPEQD  Y9, Y4, Y2
	VPCMPEQD  Y10, Y4, Y3
	VPOR      Y5, Y3, Y3
	VPCMPEQD  backslash<>(SB), Y4, Y4
	VPOR      Y4, Y3, Y3

	// Y5 marks those that end their lines, and Y6 those that end in CR LF.
	VMOVDQU  (plainCuts_around+4)(DI)(CX*4), Y4
	VPAND    oneByte<>(SB), Y4, Y6
	VPSRLD   $8, Y4, Y4
	VPAND    oneByte<>(SB), Y4, Y4
	VPCMPEQD lineFeed<>(SB), Y4, Y5
	VPCMPEQD Y8, Y4, Y4
	VPCMPEQD Y11, Y6, Y6
	VPAND    Y5, Y6, Y6

	// All but plain fields before delimiters are stops.
	VPOR      Y5, Y4, Y7
	VPANDN    Y7, Y3, Y7
	VPANDN    odd<>(SB), Y7, Y7
	VPAND     last<>(SB), Y5, Y5
	VPOR      Y5, Y7, Y7
	VPOR      Y15, Y1, Y5
	VPOR      Y5, Y7, Y7
	VPANDN    Y4, Y3, Y4
	VMOVMSKPS Y4, AX
	XORL      $0xFF, AX
	VPMOVZXBD (R8)(AX*8), Y4
	VPERMD    Y7, Y4, Y7
	VMOVDQU   Y7, plainCuts_stops(DI)(DX*4)
	POPCNTL   AX, AX
	ADDQ      AX, DX

	VPSUBD       Y2, Y0, Y0
	VPSUBD       Y0, Y1, Y1
	VPADDD       Y2, Y1, Y1
	VPADDD       Y6, Y1, Y1
	VPCMPEQD     Y3, Y3, Y3
	VPADDD       Y3, Y1, Y1
	VPADDD       Y14, Y0, Y0
	VPXOR        Y3, Y3, Y3
	VPCMPEQD     Y3, Y1, Y3
	VPBLENDVB    Y2, Y13, Y12, Y4
	VPBLENDVB    Y3, Y4, Y0, Y0
	VPUNPCKLDQ   Y1, Y0, Y2
	VPUNPCKHDQ   Y1, Y0, Y3
	VMOVDQU      X2, plainCuts_cells(DI)(CX*8)
	VMOVDQU      X3, (plainCuts_cells+16)(DI)(CX*8)
	VEXTRACTI128 $1, Y2, (plainCuts_cells+32)(DI)(CX*8)
	VEXTRACTI128 $1, Y3, (plainCuts_cells+48)(DI)(CX*8)
	VPADDD       eightOn<>(SB), Y15, Y15
	ADDQ         $8, CX
	CMPQ         CX, marks+8(FP)
	JB           eight

	MOVQ DX, stops+32(FP)
	VZEROUPPER
	RET

#define COLUMN ((const_BatchLen+8)*8)

// PAIR loads two cells of a row, and of the second after it.
#define PAIR(row, x, y) VMOVDQU (row), x; VINSERTI128 $1, (row)(R9*2), y, y

// func transpose(to []cellColumn, row int, cells []columns.Cell, n int)
TEXT ·transpose(SB), NOSPLIT, $0-64
	MOVQ to_base+0(FP), R11
	MOVQ row+24(FP), AX
	LEAQ (R11)(AX*8), R11
	MOVQ cells_base+32(FP), R12
	MOVQ n+56(FP), DX
	MOVQ to_len+8(FP), R9
	SHLQ $3, R9               // the length of a row

rows:
	MOVQ R11, DI
	MOVQ R12, SI
	LEAQ (SI)(R9*1), BX
	MOVQ to_len+8(FP), CX

columns:
	PAIR(SI, X0, Y0)
	PAIR(BX, X1, Y1)
	VPUNPCKLQDQ Y1, Y0, Y2
	VMOVDQU     Y2, (DI)
	SUBQ        $2, CX
	JL          next
	VPUNPCKHQDQ Y1, Y0, Y2
	VMOVDQU     Y2, COLUMN(DI)
	LEAQ        (2*COLUMN)(DI), DI
	LEAQ        16(SI), SI
	LEAQ        16(BX), BX
	JG          columns

next:
	ADDQ $32, R11
	LEAQ (R12)(R9*4), R12
	SUBQ $4, DX
	JG   rows
	VZEROUPPER
	RET
