#include "textflag.h"
#include "go_asm.h"

#define PAIRS(name, a, b) DATA name+0(SB)/8, $a; DATA name+8(SB)/8, $b; DATA name+16(SB)/8, $a; DATA name+24(SB)/8, $b; GLOBL name(SB), RODATA|NOPTR, $32
#define FOUR(name, value) PAIRS(name, value, value)

FOUR(low<>, 0xFFFFFFFF)
FOUR(slack<>, 16)
FOUR(tens<>, 0x010A010A010A010A)

// BEGIN loads the arguments that both routines have. R11 has the number of the next row in each byte.
#define BEGIN \
	MOVQ         ints_base+0(FP), DI   \
	MOVQ         text_base+24(FP), R8  \
	MOVQ         cells_base+48(FP), SI \
	VPBROADCASTQ text_len+32(FP), Y14  \
	LEAQ         bulkhead∕internal∕data∕lanes·SetBits(SB), R12 \
	XORQ         R11, R11              \
	XORQ         BX, BX                \
	XORQ         DX, DX

// CELLS loads four: their starts into Y0, their lengths into Y1, and the places of their last 16 bytes into Y2.
// Y15 marks those that are left, at first for holding no text or lying past its end.
#define CELLS \
	VMOVDQU  (SI)(BX*8), Y0     \
	VPSRLQ   $32, Y0, Y1        \
	VPAND    low<>(SB), Y0, Y0  \
	VPADDQ   Y0, Y1, Y2         \
	VPCMPGTQ Y14, Y2, Y15       \
	VPSUBQ   slack<>(SB), Y0, Y3 \
	VPOR     Y3, Y15, Y15       \
	VPSUBQ   slack<>(SB), Y2, Y2

// OUTSIDE marks the values that are below least or above most. Only a mark's sign counts.
#define OUTSIDE(values, least, most, t) VPSUBQ least, values, t; VPOR t, Y15, Y15; VPCMPGTQ most, values, t; VPOR t, Y15, Y15

// FAULTY marks the words that are not 0, given zeros.
#define FAULTY(words, zeros) VPCMPEQQ zeros, words, words; VPCMPEQQ zeros, words, words; VPOR words, Y15, Y15

// WINDOWS loads the 16 bytes at each of four places, or at 0 for a marked cell: the even ones into a, and the odd ones into b.
#define WINDOWS(places, xa, a, xb, b) \
	VPXOR       a, a, a               \
	VBLENDVPD   Y15, a, places, a     \
	VMOVDQU     a, (SP)               \
	MOVQ        (SP), AX              \
	VMOVDQU     (R8)(AX*1), xa        \
	MOVQ        8(SP), AX             \
	VMOVDQU     (R8)(AX*1), xb        \
	MOVQ        16(SP), AX            \
	VINSERTI128 $1, (R8)(AX*1), a, a  \
	MOVQ        24(SP), AX            \
	VINSERTI128 $1, (R8)(AX*1), b, b

// KEEP stores the values in Y3, and lists at R10 the rows that are marked.
#define KEEP \
	VMOVDQU   Y3, (DI)(BX*8)              \
	VMOVMSKPD Y15, AX                     \
	MOVL      (R12)(AX*8), CX             \
	ADDL      R11, CX                     \
	MOVL      CX, rowList_rows(R10)(DX*1) \
	POPCNTL   AX, AX                      \
	ADDQ      AX, DX                      \
	ADDL      $0x04040404, R11            \
	ADDQ      $4, BX

PAIRS(fromEnd<>, 0x08090A0B0C0D0E0F, 0x0001020304050607)
FOUR(oddLength<>, 0x0808080808080808)
FOUR(hundreds<>, 0x0001006400010064)
FOUR(myriads<>, 0x0001271000012710)
FOUR(eightDigits<>, 100000000)

// DIGITS turns two windows into the values of their digits, four to a number. It sets a byte of faults for each wrong one.
#define DIGITS(y, lens, faults) \
	VPSHUFB    lens, Y1, faults              \
	VPCMPGTB   fromEnd<>(SB), faults, faults \
	VPSUBB     Y6, y, y                      \
	VPAND      faults, y, y                  \
	VPSUBUSB   Y7, y, faults                 \
	VPSHUFB    Y8, y, y                      \
	VPMADDUBSW tens<>(SB), y, y              \
	VPMADDWD   hundreds<>(SB), y, y

// func scanNumeralsWide(ints []int64, text []byte, cells []columns.Cell, p *numeralPattern, left *rowList)
TEXT ·scanNumeralsWide(SB), NOSPLIT, $32-88
	BEGIN
	MOVQ           p+72(FP), R9
	MOVQ           left+80(FP), R10
	VBROADCASTI128 numeralPattern_zeros(R9), Y6
	VBROADCASTI128 numeralPattern_above(R9), Y7
	VBROADCASTI128 numeralPattern_digits(R9), Y8
	VPBROADCASTQ   numeralPattern_shortest(R9), Y9
	VPBROADCASTQ   numeralPattern_longest(R9), Y10
	VPBROADCASTQ   numeralPattern_least(R9), Y11
	VPBROADCASTQ   numeralPattern_most(R9), Y12
	VPXOR          Y13, Y13, Y13

loop:
	CELLS
	OUTSIDE(Y1, Y9, Y10, Y3)
	WINDOWS(Y2, X4, Y4, X5, Y5)
	DIGITS(Y4, Y13, Y2)
	DIGITS(Y5, oddLength<>(SB), Y3)
	VPACKSSWB Y3, Y2, Y2
	FAULTY(Y2, Y13)
	VPACKUSDW Y5, Y4, Y3
	VPMADDWD  myriads<>(SB), Y3, Y3
	VPSRLQ    $32, Y3, Y4
	VPMULUDQ  eightDigits<>(SB), Y3, Y3
	VPADDQ    Y4, Y3, Y3
	OUTSIDE(Y3, Y11, Y12, Y4)
	KEEP
	CMPQ      BX, cells_len+56(FP)
	JB        loop

	MOVQ DX, rowList_n(R10)
	VZEROUPPER
	RET

// What each byte of "YYYY-MM-", "DD hh:mm" and "hh:mm:ss" is at least, and by how much it may be above that.
FOUR(monthZeros<>, 0x2D30302D30303030)
FOUR(monthAbove<>, 0x0009010009090909)
FOUR(dayZeros<>, 0x30303A3030203030)
FOUR(dayAbove<>, 0x0909000909000909)
FOUR(clockZeros<>, 0x30303A30303A3030)
FOUR(clockAbove<>, 0x0905000905000902)

// A T may stand for the space, and lies so far above it.
FOUR(letterT<>, 0x0000000000340000)
PAIRS(dateDigits<>, 0x8080060503020100, 0x80800E0D0B0A0908)
PAIRS(clockDigits<>, 0x8080070604030100, 0x80800F0E0C0B0908)
FOUR(yearAndMonth<>, 0x0000000100010064)
FOUR(toSeconds<>, 0x00000001003C0E10)

// The lengths of the months of a common year, from a month 0 on.
PAIRS(monthLengths<>, 0x1F1E1F1E1F1C1F00, 0x0000001F1E1F1E1F)
FOUR(oneByte<>, 0xFF)
FOUR(one<>, 1)
FOUR(two<>, 2)
FOUR(twelve<>, 12)
FOUR(nineteen<>, 19)
FOUR(yearBefore<>, 399)
FOUR(yearDays<>, 365)
FOUR(hundredth<>, 5243)       // times 2 to the 19th
FOUR(monthDays<>, 979)        // times 32
FOUR(beforeMarch<>, 2919)     // likewise
FOUR(epoch<>, 865566)
FOUR(lastSecond<>, 86399)
FOUR(million<>, 1000000)
FOUR(dayMicros<>, 10546875)   // over 2 to the 13th

// func scanDateTimesWide(ints []int64, text []byte, cells []columns.Cell, least, most int64, left *rowList)
TEXT ·scanDateTimesWide(SB), NOSPLIT, $32-96
	BEGIN
	MOVQ         left+88(FP), R10
	VPBROADCASTQ least+72(FP), Y11
	VPBROADCASTQ most+80(FP), Y12
	VMOVDQU      monthLengths<>(SB), Y10
	VPXOR        Y13, Y13, Y13

loop:
	CELLS
	OUTSIDE(Y1, nineteen<>(SB), nineteen<>(SB), Y3)
	WINDOWS(Y0, X6, Y6, X7, Y7)
	WINDOWS(Y2, X8, Y8, X9, Y9)
	VPUNPCKLQDQ Y7, Y6, Y3
	VPUNPCKHQDQ Y7, Y6, Y4
	VPUNPCKHQDQ Y9, Y8, Y5
	VPSUBB      monthZeros<>(SB), Y3, Y3
	VPSUBB      dayZeros<>(SB), Y4, Y4
	VPSUBB      clockZeros<>(SB), Y5, Y5
	VPCMPEQB    letterT<>(SB), Y4, Y0
	VPANDN      Y4, Y0, Y4
	VPSUBUSB    monthAbove<>(SB), Y3, Y0
	VPSUBUSB    dayAbove<>(SB), Y4, Y1
	VPSUBUSB    clockAbove<>(SB), Y5, Y2
	VPOR        Y1, Y0, Y0
	VPOR        Y2, Y0, Y0
	FAULTY(Y0, Y13)

	// Y3 becomes the year, Y2 the month, Y4 the day, and Y5 the second of the day.
	VPSHUFB    dateDigits<>(SB), Y3, Y3
	VPSHUFB    clockDigits<>(SB), Y5, Y5
	VPMADDUBSW tens<>(SB), Y3, Y3
	VPMADDUBSW tens<>(SB), Y4, Y4
	VPMADDUBSW tens<>(SB), Y5, Y5
	VPMADDWD   yearAndMonth<>(SB), Y3, Y3
	VPMADDWD   toSeconds<>(SB), Y5, Y5
	VPSRLQ     $32, Y3, Y2
	VPAND      low<>(SB), Y3, Y3
	VPAND      oneByte<>(SB), Y4, Y4
	VPSRLQ     $32, Y5, Y0
	VPAND      low<>(SB), Y5, Y5
	VPADDQ     Y0, Y5, Y5
	VPCMPGTQ   lastSecond<>(SB), Y5, Y0
	VPCMPGTQ   twelve<>(SB), Y2, Y1
	VPOR       Y0, Y15, Y15
	VPOR       Y1, Y15, Y15
	VPSHUFB    Y2, Y10, Y1
	OUTSIDE(Y4, one<>(SB), Y1, Y0)

	// These are the steps of daysOf.
	VPCMPGTQ two<>(SB), Y2, Y0
	VPADDQ   yearBefore<>(SB), Y3, Y3
	VPSUBQ   Y0, Y3, Y3
	VPANDN   twelve<>(SB), Y0, Y0
	VPADDQ   Y0, Y2, Y2
	VPMULUDQ monthDays<>(SB), Y2, Y2
	VPSUBQ   beforeMarch<>(SB), Y2, Y2
	VPSRLQ   $5, Y2, Y2
	VPADDQ   Y2, Y4, Y4
	VPMULUDQ yearDays<>(SB), Y3, Y0
	VPMULUDQ hundredth<>(SB), Y3, Y1
	VPSRLQ   $2, Y3, Y3
	VPSRLQ   $21, Y1, Y2
	VPSRLQ   $19, Y1, Y1
	VPADDQ   Y0, Y3, Y3
	VPSUBQ   Y1, Y2, Y2
	VPADDQ   Y4, Y3, Y3
	VPADDQ   Y2, Y3, Y3
	VPSUBQ   epoch<>(SB), Y3, Y3
	VPMULDQ  dayMicros<>(SB), Y3, Y3
	VPSLLQ   $13, Y3, Y3
	VPMULUDQ million<>(SB), Y5, Y5
	VPADDQ   Y5, Y3, Y3
	OUTSIDE(Y3, Y11, Y12, Y0)
	KEEP
	CMPQ     BX, cells_len+56(FP)
	JB       loop

	MOVQ DX, rowList_n(R10)
	VZEROUPPER
	RET
