#include "textflag.h"

// func lines(addr, size uintptr)
TEXT ·lines(SB), NOSPLIT, $0-16
	MOVQ addr+0(FP), AX
	MOVQ size+8(FP), BX
	ADDQ AX, BX
	ANDQ $-64, AX

next:
	PREFETCHT1 (AX) // the second level takes more requests at once than the first
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         next
	RET
