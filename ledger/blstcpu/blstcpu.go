//go:build cgo

// Package blstcpu says whether blst, as it was compiled, can run on this processor. It also lets a program start where blst cannot.
//
// On x86-64 blst's Go binding assumes ADX, unless the whole build has -D__BLST_PORTABLE__, which no module can set for another.
// And before main it squares a zero, on purpose to end the process if ADX is missing. That is its only call of blst_fp_sqr from
// outside blst's own object file, so the linker can send just that call to a function that does nothing.
package blstcpu

/*
#cgo linux,amd64 LDFLAGS: -Wl,--wrap=blst_fp_sqr

void __wrap_blst_fp_sqr(void *result, const void *operand) { (void)result, (void)operand; }

#if defined(__x86_64__) && !defined(__BLST_PORTABLE__)
# define ASSUMES_ADX 1
#else
# define ASSUMES_ADX 0
#endif
*/
import "C"

import "golang.org/x/sys/cpu"

// CanRun is false if any call of blst would end the process.
var CanRun = C.ASSUMES_ADX == 0 || cpu.X86.HasADX && cpu.X86.HasBMI2
