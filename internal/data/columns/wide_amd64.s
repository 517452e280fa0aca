#include "textflag.h"
#include "go_asm.h"

// SPREAD fills y, whose lower half is x, with a general register.
#define SPREAD(how, from, x, y) VMOVQ from, x; how x, y

// func lensWide(cells []Cell) (least, most, total uint32)
TEXT ·lensWide(SB), NOSPLIT, $0-36
	MOVQ     cells_base+0(FP), SI
	MOVQ     cells_len+8(FP), CX
	VPCMPEQD Y0, Y0, Y0
	VPXOR    Y1, Y1, Y1
	VPXOR    Y2, Y2, Y2

loop:
	VMOVDQU -32(SI)(CX*8), Y3
	VSHUFPS $0xDD, -64(SI)(CX*8), Y3, Y3
	VPMINUD Y3, Y0, Y0
	VPMAXUD Y3, Y1, Y1
	VPADDD  Y3, Y2, Y2
	SUBQ    $8, CX
	JNZ     loop

#define HALVE(how, order, x) VPSHUFD $order, x, X3; how X3, x, x
#define FOLD(how, x, y) VEXTRACTI128 $1, y, X3; how X3, x, x; HALVE(how, 0x4E, x); HALVE(how, 0xB1, x)
	FOLD(VPMINUD, X0, Y0)
	FOLD(VPMAXUD, X1, Y1)
	FOLD(VPADDD, X2, Y2)
	VMOVSS X0, least+24(FP)
	VMOVSS X1, most+28(FP)
	VMOVSS X2, total+32(FP)
	VZEROUPPER
	RET

// func readWide(a *Alphabet, raw []byte, cells []Cell, back, n uint64, values, marks []int64)
TEXT ·readWide(SB), NOSPLIT, $0-120
	MOVQ           a+0(FP), BX
	VBROADCASTI128 Alphabet_spelling(BX), Y0
	VPBROADCASTB   Alphabet_zero(BX), Y1
	VPBROADCASTB   Alphabet_spelling+9(BX), Y2
	VPSUBB         Y1, Y2, Y2                  // how far 9 lies from 0
	VPBROADCASTB   Alphabet_gap(BX), Y3
	VPBROADCASTQ   Alphabet_step(BX), Y4

	// The text has the highest digit first, so each step multiplies the first of a pair.
	MOVQ  Alphabet_radix(BX), AX
	LEAQ  0x100(AX), DX
	SPREAD(VPBROADCASTW, DX, X5, Y5)
	IMULQ AX, AX
	LEAQ  0x10000(AX), DX
	SPREAD(VPBROADCASTD, DX, X6, Y6)
	IMULQ AX, AX
	SPREAD(VPBROADCASTQ, AX, X7, Y7)

	MOVQ n+64(FP), CX
	MOVQ back+56(FP), AX
	LEAQ (AX)(CX*1), DX
	SPREAD(VPBROADCASTQ, DX, X8, Y8)   // the least length
	ADDQ $8, AX
	SPREAD(VPBROADCASTQ, AX, X9, Y9)   // from the word to the cell's end
	MOVQ raw_len+16(FP), AX
	SUBQ $8, AX
	MOVL AX, AX
	SPREAD(VPBROADCASTQ, AX, X10, Y10) // the last word's place
	SHLQ $3, CX
	NEGQ CX
	MOVQ $-1, AX
	SHLQ CX, AX
	SPREAD(VPBROADCASTQ, AX, X11, Y11) // the word's last n bytes

	MOVQ raw_base+8(FP), R8
	MOVQ cells_base+32(FP), SI
	MOVQ cells_len+40(FP), CX
	MOVQ values_base+72(FP), DI
	MOVQ marks_base+96(FP), R9
	XORQ AX, AX

loop:
	VMOVDQU    (SI)(AX*8), Y12
	VPSRLQ     $32, Y12, Y13
	VPADDD     Y13, Y12, Y12
	VPCMPGTQ   Y13, Y8, Y13           // the cells that are too short
	VPSUBD     Y9, Y12, Y12
	VPMINUD    Y10, Y12, Y12          // which also clears the lengths
	VEXTRACTI128 $1, Y12, X14         // four loads are faster than a gather
	VMOVQ      X12, BX
	VPEXTRQ    $1, X12, DX
	VMOVQ      X14, R10
	VPEXTRQ    $1, X14, R11
	VMOVQ      (R8)(BX*1), X15
	VMOVHPS    (R8)(DX*1), X15, X15
	VMOVQ      (R8)(R10*1), X14
	VMOVHPS    (R8)(R11*1), X14, X14
	VINSERTI128 $1, X14, Y15, Y15
	VPBLENDVB  Y11, Y15, Y1, Y15
	VPSUBB     Y1, Y15, Y12
	VPCMPGTB   Y2, Y12, Y14
	VPAND      Y3, Y14, Y14
	VPSUBB     Y14, Y12, Y12
	VPSRLVQ    Y4, Y12, Y12
	VPAND      nibbles<>(SB), Y12, Y12
	VPSHUFB    Y12, Y0, Y14
	VPCMPEQQ   Y15, Y14, Y14          // only digits are spelled again as they were
	VPANDN     Y14, Y13, Y13
	VPANDN     one<>(SB), Y13, Y13
	VPOR       (R9)(AX*8), Y13, Y13
	VMOVDQU    Y13, (R9)(AX*8)
	VPMADDUBSW Y5, Y12, Y12
	VPMADDWD   Y6, Y12, Y12
	VPSRLQ     $32, Y12, Y13
	VPMULUDQ   Y7, Y12, Y12
	VPADDQ     Y13, Y12, Y12
	VMOVDQU    Y12, (DI)(AX*8)
	ADDQ       $4, AX
	CMPQ       AX, CX
	JB         loop

	VZEROUPPER
	RET

// func writeWide(a *Alphabet, text []byte, stride, n uint64, values []int64)
TEXT ·writeWide(SB), NOSPLIT, $0-72
	MOVQ           a+0(FP), BX
	MOVQ           text_base+8(FP), DI
	MOVQ           stride+32(FP), R8
	LEAQ           (R8)(R8*2), R9
	MOVQ           $8, AX
	SUBQ           n+40(FP), AX
	SHLQ           $3, AX
	SPREAD(VPBROADCASTQ, AX, X10, Y10) // the bits of unwanted digits
	MOVQ           values_base+48(FP), SI
	MOVQ           values_len+56(FP), CX
	VBROADCASTI128 Alphabet_spelling(BX), Y0
	VPBROADCASTW   Alphabet_inverses+0(BX), Y1
	VPBROADCASTW   Alphabet_inverses+8(BX), Y2
	VPBROADCASTQ   Alphabet_inverses+16(BX), Y3
	MOVQ           Alphabet_radix(BX), AX
	SPREAD(VPBROADCASTW, AX, X4, Y4)
	IMULQ          AX, AX
	SPREAD(VPBROADCASTW, AX, X5, Y5)
	IMULQ          AX, AX
	SPREAD(VPBROADCASTQ, AX, X6, Y6)

loop:
	// Each step halves the parts of a word: the quotient goes first.
	VMOVDQU      (SI), Y7
	VPMULUDQ     Y3, Y7, Y8
	VPSRLQ       $40, Y8, Y8
	VPMULUDQ     Y6, Y8, Y9
	VPSUBQ       Y9, Y7, Y7
	VPSLLQ       $32, Y7, Y7
	VPOR         Y8, Y7, Y7
	VPMULHUW     Y2, Y7, Y8
	VPSRLW       $3, Y8, Y8
	VPMULLW      Y5, Y8, Y9
	VPSUBW       Y9, Y7, Y7
	VPSLLD       $16, Y7, Y7
	VPOR         Y8, Y7, Y7
	VPMULHUW     Y1, Y7, Y8
	VPMULLW      Y4, Y8, Y9
	VPSUBW       Y9, Y7, Y7
	VPSLLW       $8, Y7, Y7
	VPOR         Y8, Y7, Y7
	VPSHUFB      Y7, Y0, Y7
	VPSRLVQ      Y10, Y7, Y7
	VEXTRACTI128 $1, Y7, X8
	VMOVQ        X7, (DI)
	VMOVHPS      X7, (DI)(R8*1)
	VMOVQ        X8, (DI)(R8*2)
	VMOVHPS      X8, (DI)(R9*1)
	LEAQ         (DI)(R8*4), DI
	ADDQ         $32, SI
	SUBQ         $4, CX
	JNZ          loop

	VZEROUPPER
	RET

// func shiftWide(dst, cells []Cell, by Cell, atEnd bool)
TEXT ·shiftWide(SB), NOSPLIT, $0-57
	MOVQ         dst_base+0(FP), DI
	MOVQ         cells_base+24(FP), SI
	MOVQ         cells_len+32(FP), CX
	LEAQ         by+48(FP), AX
	VPBROADCASTQ (AX), Y0
	MOVBQZX      atEnd+56(FP), DX

loop:
	VMOVDQU -32(SI)(CX*8), Y1
	VMOVDQU -64(SI)(CX*8), Y2
	TESTQ   DX, DX
	JNZ     ends

add:
	VPADDD  Y0, Y1, Y1
	VPADDD  Y0, Y2, Y2
	VMOVDQU Y1, -32(DI)(CX*8)
	VMOVDQU Y2, -64(DI)(CX*8)
	SUBQ    $8, CX
	JNZ     loop
	VZEROUPPER
	RET

#define END(y) VPSLLQ $32, y, Y3; VPADDD Y3, y, y; VPSRLQ $32, y, y

ends:
	END(Y1)
	END(Y2)
	JMP add

// func putHeadsWide(text []byte, heads []Cell, at, stride, rest uint32) (done int)
TEXT ·putHeadsWide(SB), NOSPLIT, $0-72
	MOVQ text_base+0(FP), DI
	MOVQ text_len+8(FP), R8
	SUBQ $16, R8
	MOVQ heads_base+24(FP), SI
	MOVQ heads_len+32(FP), R9
	MOVL at+48(FP), DX
	MOVL stride+52(FP), R10
	MOVL rest+56(FP), R11
	XORQ AX, AX
	CMPQ R8, $0
	JL   done

	// The places only rise, so the first and the last bound them all.
	SUBQ  $16, DX
	JL    done
	MOVQ  R9, BX
	SUBQ  $1, BX
	JL    done
	IMULQ R10, BX
	ADDQ  DX, BX
	CMPQ  BX, R8
	JA    done

loop:
	MOVL  (SI)(AX*8), BX
	MOVL  4(SI)(AX*8), CX
	LEAQ  -16(BX)(CX*1), BX
	CMPQ  BX, R8
	JA    done
	CMPL  CX, $16
	JA    done
	MOVOU (DI)(BX*1), X0
	MOVOU X0, (DI)(DX*1)
	LEAL  16(DX), BX
	SUBL  CX, BX
	ADDL  R11, CX
	MOVL  BX, (SI)(AX*8)
	MOVL  CX, 4(SI)(AX*8)
	ADDQ  R10, DX
	INCQ  AX
	CMPQ  AX, R9
	JB    loop

done:
	MOVQ AX, done+64(FP)
	RET

// SAME clears the bytes of X1 in which a cell differs. Without its length, a cell is its place only if that length was right.
#define SAME(at) MOVQ at(SI)(AX*8), BX; XORQ R10, BX; CMPQ BX, R8; JA done; MOVOU (DI)(BX*1), X2; PCMPEQB X0, X2; PAND X2, X1

// func countEqualShort(text []byte, cells []Cell, word *[Slack]byte, size uint32) (done int)
TEXT ·countEqualShort(SB), NOSPLIT, $0-72
	MOVQ    text_base+0(FP), DI
	MOVQ    text_len+8(FP), R8
	SUBQ    $16, R8
	MOVL    R8, R8
	MOVQ    cells_base+24(FP), SI
	MOVQ    word+48(FP), AX
	MOVOU   (AX), X0
	PCMPEQB X1, X1
	MOVL    size+56(FP), CX
	MOVQ    CX, R10
	SHLQ    $32, R10
	MOVL    $-1, R11
	SHLL    CX, R11              // a bit for each byte past the word
	XORQ    AX, AX
	MOVQ    cells_len+32(FP), R9
	ANDQ    $-4, R9
	JZ      done

four:
	SAME(0)
	SAME(8)
	SAME(16)
	SAME(24)
	PMOVMSKB X1, BX
	ORL      R11, BX
	INCL     BX
	JNZ      done
	ADDQ     $4, AX
	CMPQ     AX, R9
	JB       four

done:
	MOVQ AX, done+64(FP)
	RET

// func concatWide(dst []byte, at uint32, joined []Cell, strips []Strip, a *affixes) (done int)
TEXT ·concatWide(SB), NOSPLIT, $0-96
	MOVQ   dst_base+0(FP), DI
	MOVQ   dst_len+8(FP), R14
	SUBQ   $16, R14
	MOVL   at+24(FP), DX
	MOVQ   joined_base+32(FP), R8
	MOVQ   strips_len+64(FP), R9
	IMUL3Q $Strip__size, R9, R9
	ADDQ   strips_base+56(FP), R9
	MOVQ   a+80(FP), R13
	MOVOU  affixes_prefix(R13), X1
	MOVOU  affixes_suffix(R13), X2
	XORQ   AX, AX
	CMPQ   DX, R14
	JG     done
	CMPQ   strips_len+64(FP), $1
	JNE    more

	// The short cells of a lone strip need no loop, and all that is known of it fits the registers.
	MOVQ   strips_base+56(FP), BX
	MOVQ   Strip_Text(BX), R10
	MOVQ   Strip_Text+8(BX), R11
	SUBQ   $32, R11
	MOVQ   Strip_Cells(BX), BX
	MOVQ   affixes_prefixLen(R13), R9
	MOVQ   affixes_suffixLen(R13), R13
	ADDQ   R9, R13
	ADDQ   DI, R9
	SUBQ   $48, R14
	JMP    moreShort

short:
	MOVL   (BX)(AX*8), SI
	MOVL   4(BX)(AX*8), CX
	CMPL   CX, $32
	JA     general
	CMPQ   SI, R11
	JG     general
	CMPQ   DX, R14
	JG     general
	MOVOU  (R10)(SI*1), X0
	MOVOU  16(R10)(SI*1), X3
	LEAQ   (R9)(DX*1), R12
	MOVOU  X1, (DI)(DX*1)
	MOVOU  X0, (R12)
	MOVOU  X3, 16(R12)
	MOVOU  X2, (R12)(CX*1)
	ADDQ   R13, CX
	MOVL   DX, (R8)(AX*8)
	MOVL   CX, 4(R8)(AX*8)
	ADDQ   CX, DX
	INCQ   AX

moreShort:
	CMPQ AX, joined_len+40(FP)
	JB   short

general:
	MOVQ strips_base+56(FP), R9
	ADDQ $Strip__size, R9
	MOVQ a+80(FP), R13
	ADDQ $48, R14
	CMPQ DX, R14
	JG   done
	JMP  more

entry:
	MOVQ  strips_base+56(FP), BX
	MOVL  DX, R12
	MOVOU X1, (DI)(DX*1)
	ADDQ  affixes_prefixLen(R13), DX

cell:
	MOVQ  Strip_Cells(BX), CX
	MOVL  (CX)(AX*8), SI
	MOVL  4(CX)(AX*8), CX
	LEAQ  16(SI)(CX*1), R10
	CMPQ  R10, Strip_Text+8(BX)
	JA    done
	LEAQ  (DI)(DX*1), R11
	ADDQ  CX, DX
	CMPQ  DX, R14
	JG    done
	ADDQ  Strip_Text(BX), SI
	MOVOU (SI), X0
	MOVOU X0, (R11)
	SUBQ  $16, CX
	JG    long

next:
	ADDQ $Strip__size, BX
	CMPQ BX, R9
	JB   cell

	MOVOU X2, (DI)(DX*1)
	ADDQ  affixes_suffixLen(R13), DX
	CMPQ  DX, R14
	JG    done
	MOVQ  DX, R10
	SUBQ  R12, R10
	SHLQ  $32, R10
	ORQ   R12, R10
	MOVQ  R10, (R8)(AX*8)
	INCQ  AX

more:
	CMPQ AX, joined_len+40(FP)
	JB   entry

done:
	MOVQ AX, done+88(FP)
	RET

long:
	MOVOU (SI)(CX*1), X0
	MOVOU X0, (R11)(CX*1)
	SUBQ  $16, CX
	JG    long
	JMP   next

#define FOUR(name, v) DATA name+0(SB)/8, v; DATA name+8(SB)/8, v; DATA name+16(SB)/8, v; DATA name+24(SB)/8, v; GLOBL name(SB), RODATA|NOPTR, $32

FOUR(nibbles<>, $0x0F0F0F0F0F0F0F0F)
FOUR(one<>, $1)
