// Preloaded into a node, this sets its wall clock ahead by $SKEW_MS. Time namespaces cannot.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*true_time)(clockid_t, struct timespec *);
static long long ahead_ns;

__attribute__((constructor)) static void prepare(void) {
    const char *ms = getenv("SKEW_MS");
    ahead_ns = ms ? atoll(ms) * 1000000 : 0;
    true_time = dlsym(RTLD_NEXT, "clock_gettime");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    if (!true_time) prepare();
    int status = true_time(clock, time);
    if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        long long ns = time->tv_nsec + ahead_ns;
        time->tv_sec += ns / 1000000000;
        time->tv_nsec = ns % 1000000000;
    }
    return status;
}
