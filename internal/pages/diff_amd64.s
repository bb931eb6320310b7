#include "textflag.h"

// EIGHT stores a byte with a bit for each 64-bit lane of two comparisons.
#define EIGHT(low, high, to) \
	VMOVMSKPD low, AX   \
	VMOVMSKPD high, BX  \
	SHLL      $4, BX    \
	ORL       BX, AX    \
	MOVB      AX, to

// func compareAVX2(from, to *[blockSize]byte, same, zero *wordSet)
TEXT ·compareAVX2(SB), NOSPLIT, $0-32
	MOVQ  from+0(FP), SI
	MOVQ  to+8(FP), DI
	MOVQ  same+16(FP), R8
	MOVQ  zero+24(FP), R9
	VPXOR Y0, Y0, Y0
	XORL  CX, CX

line:
	VMOVDQU  (DI), Y1
	VMOVDQU  32(DI), Y2
	VPCMPEQQ (SI), Y1, Y3
	VPCMPEQQ 32(SI), Y2, Y4
	VPCMPEQQ Y0, Y1, Y1
	VPCMPEQQ Y0, Y2, Y2
	EIGHT(Y3, Y4, (R8)(CX*1))
	EIGHT(Y1, Y2, (R9)(CX*1))
	ADDQ     $64, SI
	ADDQ     $64, DI
	INCL     CX
	CMPL     CX, $64
	JB       line
	VZEROUPPER
	RET

// LINE compares the nth cache line from SI and DI on.
#define LINE(n) \
	VMOVDQU64 (64*n)(DI), Z1      \
	VPCMPEQQ  (64*n)(SI), Z1, K1  \
	VPTESTNMQ Z1, Z1, K2          \
	KMOVB     K1, n(R8)           \
	KMOVB     K2, n(R9)

// func compareAVX512(from, to *[blockSize]byte, same, zero *wordSet)
TEXT ·compareAVX512(SB), NOSPLIT, $0-32
	MOVQ from+0(FP), SI
	MOVQ to+8(FP), DI
	MOVQ same+16(FP), R8
	MOVQ zero+24(FP), R9
	MOVL $16, CX

lines:
	LINE(0)
	LINE(1)
	LINE(2)
	LINE(3)
	ADDQ $256, SI
	ADDQ $256, DI
	ADDQ $4, R8
	ADDQ $4, R9
	DECL CX
	JNZ  lines
	VZEROUPPER
	RET

// DIFFERENT sets a bit of DX for each of 16 bytes that differ, and the zero flag if none does. It needs only SSE2.
#define DIFFERENT(a, b) \
	MOVOU    a, X0  \
	MOVOU    b, X1  \
	PCMPEQB  X0, X1 \
	PMOVMSKB X1, DX \
	XORL     $0xffff, DX

// func commonPrefix(a, b []byte) int
TEXT ·commonPrefix(SB), NOSPLIT, $0-56
	MOVQ    a_base+0(FP), SI
	MOVQ    b_base+24(FP), DI
	MOVQ    a_len+8(FP), CX
	MOVQ    b_len+32(FP), BX
	CMPQ    BX, CX
	CMOVQLT BX, CX
	XORL    AX, AX
	SUBQ    $16, CX
	JLT     short

next:
	DIFFERENT((SI)(AX*1), (DI)(AX*1))
	JNZ  found
	ADDQ $16, AX
	CMPQ AX, CX
	JLT  next

	// The last 16 overlap with some that are alike.
	MOVQ CX, AX
	DIFFERENT((SI)(AX*1), (DI)(AX*1))

found:
	ORL  $0x10000, DX
	BSFL DX, DX
	ADDQ DX, AX
	MOVQ AX, ret+48(FP)
	RET

short:
	JMP ·commonPrefixByWords(SB)

// func commonSuffix(a, b []byte) int
TEXT ·commonSuffix(SB), NOSPLIT, $0-56
	MOVQ    a_base+0(FP), SI
	MOVQ    b_base+24(FP), DI
	MOVQ    a_len+8(FP), CX
	MOVQ    b_len+32(FP), BX
	ADDQ    CX, SI
	ADDQ    BX, DI
	CMPQ    BX, CX
	CMOVQLT BX, CX
	CMPQ    CX, $16
	JLT     short

	// AX and CX count back from the ends.
	NEGQ CX
	MOVQ $-16, AX

next:
	DIFFERENT((SI)(AX*1), (DI)(AX*1))
	JNZ  found
	SUBQ $16, AX
	CMPQ AX, CX
	JGT  next
	MOVQ CX, AX
	DIFFERENT((SI)(AX*1), (DI)(AX*1))

found:
	LEAL 1(DX)(DX*1), DX
	BSRL DX, DX
	ADDQ DX, AX
	NEGQ AX
	MOVQ AX, ret+48(FP)
	RET

short:
	JMP ·commonSuffixByWords(SB)
