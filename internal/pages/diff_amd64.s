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
