// Macros for the routines that take eight cells at a time. They may change AX and Z26 to Z31.
// The go command does not see that other packages include this file: after a change, build with -a.

// SCRATCH points R13 at 32 aligned bytes of a frame that has 64.
#define SCRATCH LEAQ 31(SP), R13; ANDQ $-32, R13

// SPILL puts eight places there, in 32 bits each. On Intel's cores a load from the upper half of a store of 64 bytes
// waits until that has reached the cache.
#define SPILL(places) VPMOVQD places, Y31; VMOVDQA64 Y31, (R13)

// EACH fills z with a constant of 64 bits.
#define EACH(value, z) MOVQ value, AX; VPBROADCASTQ AX, z

#define INSERT(cell, text, z) MOVL (4*cell)(R13), AX; VINSERTI64X2 $(cell/2), (text)(AX*1), z, z

// WINDOWS loads the 16 bytes at each of eight places in text: the even ones into Z30, and the odd ones into Z31.
// Eight loads are faster than a gather.
#define WINDOWS(places, text) \
	SPILL(places)               \
	MOVL      (R13), AX         \
	VMOVDQU64 (text)(AX*1), X30 \
	MOVL      4(R13), AX        \
	VMOVDQU64 (text)(AX*1), X31 \
	INSERT(2, text, Z30)        \
	INSERT(3, text, Z31)        \
	INSERT(4, text, Z30)        \
	INSERT(5, text, Z31)        \
	INSERT(6, text, Z30)        \
	INSERT(7, text, Z31)

// WORDS is WINDOWS, with each one's first word in a and its second in b.
#define WORDS(places, text, a, b) WINDOWS(places, text); VPUNPCKLQDQ Z31, Z30, a; VPUNPCKHQDQ Z31, Z30, b

// CLIP clears in the words of windows all but so many bytes, which are at most 16. Ones has every bit.
#define CLIP(lens, ones, a, b) \
	VPSLLQ   $3, lens, Z30  \
	VPSRLQ   $58, ones, Z31 \
	VPSUBQ   ones, Z31, Z31 \
	VPSUBUSW Z31, Z30, Z31  \
	VPSLLVQ  Z30, ones, Z30 \
	VPSLLVQ  Z31, ones, Z31 \
	VPANDNQ  a, Z30, a      \
	VPANDNQ  b, Z31, b

// FOLD sets a to the high half of its product with b, exclusive or the low half. Low has each word's lower 32 bits.
#define FOLD(a, b, low) \
	VPSRLQ     $32, a, Z26          \
	VPSRLQ     $32, b, Z27          \
	VPMULUDQ   a, b, Z28            \
	VPMULUDQ   Z26, b, Z29          \
	VPMULUDQ   a, Z27, a            \
	VPMULUDQ   Z26, Z27, Z26        \
	VPSRLQ     $32, Z28, Z27        \
	VPADDQ     Z27, Z29, Z29        \
	VPANDQ     low, Z29, Z27        \
	VPADDQ     Z27, a, a            \
	VPSRLQ     $32, Z29, Z29        \
	VPSRLQ     $32, a, Z27          \
	VPADDQ     Z29, Z26, Z26        \
	VPADDQ     Z27, Z26, Z26        \
	VPSLLQ     $32, a, a            \
	VPTERNLOGQ $0xF8, low, Z28, a   \
	VPXORQ     Z26, a, a

// REDUCE folds the eight words of z into each of them.
#define REDUCE(how, z) \
	VALIGNQ $4, z, z, Z31 \
	how     Z31, z, z     \
	VALIGNQ $2, z, z, Z31 \
	how     Z31, z, z     \
	VALIGNQ $1, z, z, Z31 \
	how     Z31, z, z
