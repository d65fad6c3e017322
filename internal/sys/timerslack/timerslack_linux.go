package timerslack

/*
#include <sys/prctl.h>

// Threads inherit their slack, and the monitor starts before any Go code does. A kernel that refuses costs only time.
__attribute__((constructor)) static void widen_timer_slack(void) { prctl(PR_SET_TIMERSLACK, 500000UL, 0UL, 0UL, 0UL); }
*/
import "C"
