// A preloaded library that makes reads of the log's and the history's files fail with EIO.
// The file that $FAILING_READS names has one byte for each read that is still to fail.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <limits.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static int holds_data(int file) {
  char link[40], path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  const char *suffix = readlink(link, path, sizeof path - 1) > 0 ? strrchr(path, '.') : NULL;
  return suffix && (!strcmp(suffix, ".log") || !strcmp(suffix, ".pack"));
}

static int take_failure(void) {
  const char *path = getenv("FAILING_READS");
  struct stat left;
  return !stat(path, &left) && left.st_size > 0 && !truncate(path, left.st_size - 1);
}

ssize_t pread64(int file, void *buffer, size_t length, off64_t offset) {
  if (holds_data(file) && take_failure()) {
    errno = EIO;
    return -1;
  }
  ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
  return real(file, buffer, length, offset);
}
