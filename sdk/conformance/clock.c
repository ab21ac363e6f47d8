/* A preloaded library that distorts the clocks. They run at the rate $CLOCK_RATE, as under NTP slewing. The monotonic
   clock also omits the number of seconds that equals the size of the file $SUSPEND_FILE, which turns a pause into a
   system suspend. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    const char *rate = getenv("CLOCK_RATE"), *path = getenv("SUSPEND_FILE");
    struct stat file;
    if (rate) {
        long long nanoseconds = (time->tv_sec * 1000000000LL + time->tv_nsec) * strtold(rate, NULL);
        *time = (struct timespec){nanoseconds / 1000000000, nanoseconds % 1000000000};
    }
    if ((id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE) && path && stat(path, &file) == 0) {
        time->tv_sec -= file.st_size;
    }
    return result;
}

int gettimeofday(struct timeval *time, void *zone) {
    struct timespec now;
    int result = clock_gettime(CLOCK_REALTIME, &now);
    *time = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return result;
}
