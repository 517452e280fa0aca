#include "textflag.h"
#include "go_asm.h"
#include "../../data/lanes/avx512.h"

#define SIXTEEN(name, first, second) DATA name+0(SB)/8, $first; DATA name+8(SB)/8, $second; GLOBL name(SB), RODATA|NOPTR, $16

SIXTEEN(fromEnd<>, 0x08090A0B0C0D0E0F, 0x0001020304050607)

// BEGIN loads the arguments that both routines have, and EIGHT the next cells: their lengths into Z1, and their ends into Z2.
// K1 has those that hold text, and lie within it.
#define BEGIN \
	SCRATCH                        \
	MOVQ         ints_base+0(FP), DI  \
	MOVQ         text_base+24(FP), R8  \
	MOVQ         cells_base+48(FP), SI \
	VPBROADCASTQ text_len+32(FP), Z16 \
	EACH($16, Z17)                 \
	EACH($0xFFFFFFFF, Z18)         \
	MOVQ         $0x0706050403020100, R11 \
	MOVQ         $0x0808080808080808, R12 \
	XORQ         BX, BX            \
	XORQ         DX, DX

#define EIGHT \
	VMOVDQU64 (SI)(BX*8), Z0 \
	VPSRLQ    $32, Z0, Z1    \
	VPANDQ    Z18, Z0, Z0    \
	VPADDQ    Z0, Z1, Z2     \
	VPCMPUQ   $5, Z17, Z0, K1 \
	VPCMPUQ   $2, Z16, Z2, K1, K1

// KEEP stores the values in Z3, and lists at R10 the rows that are not in K1. R11 has the number of each in a byte.
#define KEEP \
	VMOVDQU64     Z3, (DI)(BX*8)              \
	KNOTB         K1, K1                      \
	VMOVQ         R11, X0                     \
	VPCOMPRESSB.Z X0, K1, X0                  \
	VMOVQ         X0, rowList_rows(R10)(DX*1) \
	KMOVB         K1, AX                      \
	POPCNTL       AX, AX                      \
	ADDQ          AX, DX                      \
	ADDQ          R12, R11                    \
	ADDQ          $8, BX

// DIGITS turns four windows into the values of their digits, four to a number. It sets a byte of faults for each wrong one.
#define DIGITS(z, lens, faults) \
	VPSHUFB    lens, Z1, faults    \
	VPCMPUB    $6, Z5, faults, K2  \
	VPSUBB.Z   Z6, z, K2, z        \
	VPSUBUSB   Z7, z, faults       \
	VPSHUFB    Z8, z, z            \
	VPMADDUBSW Z9, z, z            \
	VPMADDWD   Z10, z, z

// func scanNumerals512(ints []int64, text []byte, cells []columns.Cell, p *numeralPattern, left *rowList)
TEXT ·scanNumerals512(SB), NOSPLIT, $128-88
	BEGIN
	MOVQ            p+72(FP), R9
	MOVQ            left+80(FP), R10
	VBROADCASTI32X4 fromEnd<>(SB), Z5
	VBROADCASTI32X4 numeralPattern_zeros(R9), Z6
	VBROADCASTI32X4 numeralPattern_most(R9), Z7
	VBROADCASTI32X4 numeralPattern_digits(R9), Z8
	EACH($0x010A010A010A010A, Z9)
	EACH($0x0001006400010064, Z10)
	EACH($0x0001271000012710, Z11)
	EACH($100000000, Z12)
	VPXORQ          Z13, Z13, Z13              // picks an even cell's length
	EACH($0x0808080808080808, Z14)             // and an odd one's
	VPBROADCASTQ    numeralPattern_shortest(R9), Z19
	VPBROADCASTQ    numeralPattern_longest(R9), Z20
	VPBROADCASTQ    numeralPattern_least(R9), Z21
	VPBROADCASTQ    numeralPattern_spread(R9), Z22

loop:
	EIGHT
	VPCMPUQ   $5, Z19, Z1, K1, K1
	VPCMPUQ   $2, Z20, Z1, K1, K1
	VPSUBQ.Z  Z17, Z2, K1, Z2
	WINDOWS(Z2, R8)
	DIGITS(Z30, Z13, Z2)
	DIGITS(Z31, Z14, Z4)
	VPACKSSWB Z4, Z2, Z2
	VPTESTNMQ Z2, Z2, K1, K1
	VPACKUSDW Z31, Z30, Z3
	VPMADDWD  Z11, Z3, Z3
	VPSRLQ    $32, Z3, Z4
	VPMULUDQ  Z12, Z3, Z3
	VPADDQ    Z4, Z3, Z3
	VPSUBQ    Z21, Z3, Z4
	VPCMPUQ   $2, Z22, Z4, K1, K1
	KEEP
	CMPQ      BX, cells_len+56(FP)
	JB        loop

	MOVQ DX, rowList_n(R10)
	VZEROUPPER
	RET

// By month: its length in a common year, and above that its first day, from the first of March.
#define MONTH(n, length, first) DATA months<>+(4*n)(SB)/4, $(length+(first<<8))

MONTH(1, 31, 306)
MONTH(2, 28, 337)
MONTH(3, 31, 0)
MONTH(4, 30, 31)
MONTH(5, 31, 61)
MONTH(6, 30, 92)
MONTH(7, 31, 122)
MONTH(8, 31, 153)
MONTH(9, 30, 184)
MONTH(10, 31, 214)
MONTH(11, 30, 245)
MONTH(12, 31, 275)
GLOBL months<>(SB), RODATA|NOPTR, $64

#define CONSTANT(name, value) DATA name(SB)/8, $value; GLOBL name(SB), RODATA|NOPTR, $8

// What each byte of "YYYY-MM-", "DD hh:mm" and "hh:mm:ss" is at least, and by how much it may be above that.
CONSTANT(monthZeros<>, 0x2D30302D30303030)
CONSTANT(monthMost<>, 0x0009090009090909)
CONSTANT(dayZeros<>, 0x30303A3030203030)
CONSTANT(dayMost<>, 0x0909000909000909)
CONSTANT(clockZeros<>, 0x30303A30303A3030)
CONSTANT(clockMost<>, 0x0905000905000902)
SIXTEEN(dateDigits<>, 0x8080060503020100, 0x80800E0D0B0A0908)
SIXTEEN(clockDigits<>, 0x8080070604030100, 0x80800F0E0C0B0908)
CONSTANT(nineteen<>, 19)
CONSTANT(letterT<>, 0x0000000000340000)
CONSTANT(oneByte<>, 0xFF)
CONSTANT(one<>, 1)
CONSTANT(two<>, 2)
CONSTANT(twelve<>, 12)
CONSTANT(fourCenturies<>, 400)
CONSTANT(hundredth<>, 5243) // times 2 to the 19th
CONSTANT(yearDays<>, 365)
CONSTANT(epoch<>, 865566)
CONSTANT(daySeconds<>, 86400)
CONSTANT(million<>, 1000000)

// func scanDateTimes512(ints []int64, text []byte, cells []columns.Cell, least, most int64, left *rowList)
TEXT ·scanDateTimes512(SB), NOSPLIT, $128-96
	BEGIN
	MOVQ            left+88(FP), R10
	VPBROADCASTQ    monthZeros<>(SB), Z8
	VPBROADCASTQ    monthMost<>(SB), Z9
	VPBROADCASTQ    dayZeros<>(SB), Z10
	VPBROADCASTQ    dayMost<>(SB), Z11
	VPBROADCASTQ    clockZeros<>(SB), Z12
	VPBROADCASTQ    clockMost<>(SB), Z13
	VBROADCASTI32X4 dateDigits<>(SB), Z14
	VBROADCASTI32X4 clockDigits<>(SB), Z15
	EACH($0x010A010A010A010A, Z19)
	EACH($0x0000000100010064, Z20)       // the year, and the month
	EACH($0x00000001003C0E10, Z21)       // the hours and minutes as seconds, and the seconds
	VMOVDQU64       months<>(SB), Z22
	VPBROADCASTQ    least+72(FP), Z23
	VPBROADCASTQ    most+80(FP), Z24
	EACH($0x0000000000FF0000, Z25)

loop:
	EIGHT
	VPCMPEQQ.BCST nineteen<>(SB), Z1, K1, K1
	VMOVDQA64.Z   Z0, K1, Z0
	VPSUBQ.Z      Z17, Z2, K1, Z2
	WORDS(Z0, R8, Z3, Z4)
	WORDS(Z2, R8, Z6, Z5)
	VPSUBB        Z8, Z3, Z3
	VPSUBB        Z10, Z4, Z4
	VPSUBB        Z12, Z5, Z5
	VPANDQ        Z25, Z4, Z0
	VPCMPEQQ.BCST letterT<>(SB), Z0, K2
	VPXORQ        Z0, Z4, K2, Z4
	VPSUBUSB      Z9, Z3, Z0
	VPSUBUSB      Z11, Z4, Z1
	VPSUBUSB      Z13, Z5, Z2
	VPTERNLOGQ    $0xFE, Z2, Z1, Z0
	VPTESTNMQ     Z0, Z0, K1, K1

	// Z3 becomes the year, Z2 the month, Z4 the day, and Z5 the second of the day.
	VPSHUFB      Z14, Z3, Z3
	VPSHUFB      Z15, Z5, Z5
	VPMADDUBSW   Z19, Z3, Z3
	VPMADDUBSW   Z19, Z4, Z4
	VPMADDUBSW   Z19, Z5, Z5
	VPMADDWD     Z20, Z3, Z3
	VPMADDWD     Z21, Z5, Z5
	VPSRLQ       $32, Z3, Z2
	VPANDQ       Z18, Z3, Z3
	VPANDQ.BCST  oneByte<>(SB), Z4, Z4
	VPSRLQ       $32, Z5, Z0
	VPANDQ       Z18, Z5, Z5
	VPADDQ       Z0, Z5, Z5
	VPCMPUQ.BCST $1, daySeconds<>(SB), Z5, K1, K1
	VPCMPUQ.BCST $2, twelve<>(SB), Z2, K1, K1
	VPERMD       Z22, Z2, Z0
	VPANDQ.BCST  oneByte<>(SB), Z0, Z1
	VPSUBQ.BCST  one<>(SB), Z4, Z6
	VPCMPUQ      $1, Z1, Z6, K1, K1

	// These are the steps of daysOf.
	VPSRLQ        $8, Z0, Z0
	VPADDQ        Z0, Z4, Z4
	VPCMPUQ.BCST  $2, two<>(SB), Z2, K2
	VPADDQ.BCST   fourCenturies<>(SB), Z3, Z3
	VPSUBQ.BCST   one<>(SB), Z3, K2, Z3
	VPMULUDQ.BCST yearDays<>(SB), Z3, Z0
	VPMULUDQ.BCST hundredth<>(SB), Z3, Z1
	VPSRLQ        $2, Z3, Z3
	VPSRLQ        $21, Z1, Z2
	VPSRLQ        $19, Z1, Z1
	VPADDQ        Z0, Z3, Z3
	VPSUBQ        Z1, Z2, Z2
	VPADDQ        Z4, Z3, Z3
	VPADDQ        Z2, Z3, Z3
	VPSUBQ.BCST   epoch<>(SB), Z3, Z3
	VPMULDQ.BCST  daySeconds<>(SB), Z3, Z3
	VPADDQ        Z5, Z3, Z3
	VPMULLQ.BCST  million<>(SB), Z3, Z3
	VPCMPQ        $5, Z23, Z3, K1, K1
	VPCMPQ        $2, Z24, Z3, K1, K1
	KEEP
	CMPQ          BX, cells_len+56(FP)
	JB            loop

	MOVQ DX, rowList_n(R10)
	VZEROUPPER
	RET
