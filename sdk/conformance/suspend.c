/* A preloaded library that turns a pause into a system suspend. The monotonic clock omits the number of seconds that
   equals the size of the file $SUSPEND_FILE. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

int clock_gettime(clockid_t id, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, id, time);
    const char *path = getenv("SUSPEND_FILE");
    struct stat file;
    if ((id == CLOCK_MONOTONIC || id == CLOCK_MONOTONIC_COARSE) && path && stat(path, &file) == 0) {
        time->tv_sec -= file.st_size;
    }
    return result;
}
