package timerslack

/*
#cgo LDFLAGS: -Wl,--wrap=pthread_create
#include <pthread.h>
#include <sys/prctl.h>

int __real_pthread_create(pthread_t *, const pthread_attr_t *, void *(*)(void *), void *);

// A thread inherits its slack, and the monitor is the first that the runtime makes. A kernel that refuses costs only time.
int __wrap_pthread_create(pthread_t *thread, const pthread_attr_t *attr, void *(*start)(void *), void *arg) {
	static int made;
	if (made) {
		return __real_pthread_create(thread, attr, start, arg);
	}
	made = 1;
	prctl(PR_SET_TIMERSLACK, 2000000UL, 0UL, 0UL, 0UL);
	int failure = __real_pthread_create(thread, attr, start, arg);
	prctl(PR_SET_TIMERSLACK, 500000UL, 0UL, 0UL, 0UL);
	return failure;
}
*/
import "C"
