#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* Applies the faults of `kind` if `descriptor` is a file below DISK/node-N, and returns whether the call must fail.
   Each fault is active while its file exists: DISK.KIND fails every call, DISK.flaky-KIND fails a quarter of them,
   DISK.slow-KIND delays each by 100 ms, and DISK.hung-KIND blocks them. */
static int has_fault(const char *kind, int descriptor) {
    char path[600], link[64];
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    ssize_t length = readlink(link, path, 511);
    if (length < 0) return 0;
    path[length] = 0;
    char *end = strstr(path, "/node-");
    if (!end) return 0;
    sprintf(end, ".%s", kind);
    if (access(path, F_OK) == 0) return 1;
    sprintf(end, ".flaky-%s", kind);
    if (access(path, F_OK) == 0) return rand() % 4 == 0;
    sprintf(end, ".slow-%s", kind);
    if (access(path, F_OK) == 0) usleep(100000);
    sprintf(end, ".hung-%s", kind);
    while (access(path, F_OK) == 0) usleep(20000);
    return 0;
}

#define WRAP(result, name, kind, parameters, ...)                \
    result name parameters {                                     \
        result (*next) parameters = dlsym(RTLD_NEXT, #name);     \
        if (has_fault(kind, descriptor)) return errno = EIO, -1; \
        return next(__VA_ARGS__);                                \
    }

WRAP(ssize_t, pread64, "read", (int descriptor, void *data, size_t count, off64_t offset),
     descriptor, data, count, offset)
WRAP(ssize_t, pwrite64, "write", (int descriptor, const void *data, size_t count, off64_t offset),
     descriptor, data, count, offset)
WRAP(int, fdatasync, "write", (int descriptor), descriptor)
WRAP(int, fsync, "write", (int descriptor), descriptor)
