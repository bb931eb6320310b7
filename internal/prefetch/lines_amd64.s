#include "textflag.h"

// func lines(addr, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ addr+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT0 (AX) // on an EPYC, a hint for the second level saves far less
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET

// func stream(addr, size uintptr)
TEXT ·stream(SB), NOSPLIT, $0-16
	MOVQ addr+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT1 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET
